package io.cutwatch.server.transport;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** The calling end of a socket, for one call at a time. Any thread may close it. */
final class Connection implements AutoCloseable {
  /** A channel's socket, unlike a plain one, lets go of a thread that is interrupted. */
  private final Socket plain = SocketChannel.open().socket();

  private final Address address;
  private final @Nullable Credential credential;
  private @Nullable Streams streams;
  private long lastUsedNanos;

  private record Streams(DataInputStream in, OutputStream out) {}

  /** The socket is opened at the first call. */
  Connection(Address address, @Nullable Credential credential) throws IOException {
    this.address = address;
    this.credential = credential;
  }

  /** After a failure it is of no further use. */
  Frame call(Frame request, Duration silence) throws IOException {
    int millis = Math.toIntExact(silence.toMillis());
    plain.setSoTimeout(millis);
    Streams open = streams == null ? connect(millis) : streams;
    streams = open;
    request.writeTo(
        (bytes, offset, length) -> {
          if (request.body().length <= Frame.SMALL_BYTES) {
            open.out.write(bytes, offset, length);
          } else {
            writeWithin(millis, open.out, bytes, offset, length);
          }
        });
    Frame answer = Frame.readFrom(open.in);
    lastUsedNanos = System.nanoTime();
    return answer;
  }

  private Streams connect(int millis) throws IOException {
    plain.setTcpNoDelay(true);
    plain.connect(address.resolve(), millis);
    Socket socket = plain;
    if (credential != null) {
      var tls =
          (SSLSocket)
              credential
                  .sslContext()
                  .getSocketFactory()
                  .createSocket(plain, address.host(), address.port(), true);
      tls.startHandshake();
      socket = tls;
    }
    return new Streams(
        new DataInputStream(new BufferedInputStream(socket.getInputStream())),
        socket.getOutputStream());
  }

  /** A socket's timeout covers only reading, and a paused peer would block a write for good. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing fails the write.
  private void writeWithin(int millis, OutputStream out, byte[] bytes, int offset, int length)
      throws IOException {
    var written = new CompletableFuture<Void>();
    written
        .orTimeout(millis, TimeUnit.MILLISECONDS)
        .exceptionally(
            timeout -> {
              close();
              return null;
            });
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      throw written.isDone() ? new SocketTimeoutException("Write timed out") : e;
    } finally {
      written.complete(null);
    }
  }

  long idleNanos() {
    return System.nanoTime() - lastUsedNanos;
  }

  @Override
  public void close() {
    Acceptor.closeQuietly(plain);
  }
}
