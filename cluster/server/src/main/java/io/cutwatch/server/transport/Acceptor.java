package io.cutwatch.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.LocalCallers;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers calls, with a thread for each connection. With a credential it speaks only TLS, and only
 * to holders of the same. Without one, it speaks only to its own user.
 */
public final class Acceptor implements AutoCloseable {
  /** A machine that lost power closes no connection. */
  static final Duration IDLE = Duration.ofSeconds(60);

  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final Duration HANDSHAKE = Duration.ofSeconds(10);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);
  private static final int BACKLOG = 1024;
  private static final int MAX_CONNECTIONS = 4096;

  private final ServerSocket listener = new ServerSocket();
  private final @Nullable Credential credential;
  private final Handler handler;
  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private final Thread accepting = Daemons.named("ledger-accept").newThread(this::acceptAll);

  /** Gives the answer's body. It may block. The caller is told what it throws. */
  public interface Handler {
    byte[] answer(Frame request) throws IOException, InterruptedException;
  }

  public Acceptor(Address address, @Nullable Credential credential, Handler handler)
      throws IOException {
    this.credential = credential;
    this.handler = handler;
    try {
      listener.bind(address.resolve(), BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    accepting.start();
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (open.size() < MAX_CONNECTIONS) {
          open.add(socket);
          Daemons.start("ledger-answer", () -> serve(socket));
        } else {
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("Cannot accept a connection", e);
        LockSupport.parkNanos(listener.isClosed() ? 0 : PAUSE_AFTER_FAILURE.toNanos());
      }
    }
  }

  private void serve(Socket plain) {
    try (plain) {
      plain.setTcpNoDelay(true);
      if (credential == null) {
        LocalCallers.requireTrusted(plain);
      }
      Socket socket = credential == null ? plain : secure(plain, credential);
      plain.setSoTimeout(Math.toIntExact(IDLE.toMillis()));
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      OutputStream out = socket.getOutputStream();
      while (!listener.isClosed()) {
        answer(Frame.readFrom(in)).writeTo(out::write);
      }
    } catch (IOException e) {
      LOG.debug("A connection has ended", e);
    } finally {
      open.remove(plain);
    }
  }

  private static Socket secure(Socket plain, Credential credential) throws IOException {
    plain.setSoTimeout(Math.toIntExact(HANDSHAKE.toMillis()));
    var tls =
        (SSLSocket) credential.sslContext().getSocketFactory().createSocket(plain, null, true);
    tls.setNeedClientAuth(true);
    tls.setEnabledProtocols(new String[] {Credential.PROTOCOL});
    tls.startHandshake();
    return tls;
  }

  private Frame answer(Frame request) {
    try {
      return new Frame(Frame.Kind.ANSWER, handler.answer(request));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return new Frame(Frame.Kind.FAILURE, e.toString().getBytes(UTF_8));
    }
  }

  static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a socket", e);
    }
  }

  /**
   * The port is free when this returns. Handlers are not interrupted: they may be writing files.
   */
  @Override
  public void close() {
    closeQuietly(listener);
    try {
      accepting.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    open.forEach(Acceptor::closeQuietly);
  }
}
