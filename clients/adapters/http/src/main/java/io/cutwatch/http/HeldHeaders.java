package io.cutwatch.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.cutwatch.http.internal.Incoming;
import io.cutwatch.http.internal.Outgoing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A response's body, which keeps the headers until it begins to leave, so that their stamp can
 * cover it. Since JDK 23 the server would keep them as long. Thread-safe, and with no monitor,
 * which would pin a virtual thread while it writes.
 */
final class HeldHeaders extends OutputStream {
  /** The server itself keeps a chunk until it is this large. */
  private static final int CHUNK_BYTES = 4096;

  /** Since JDK 23 it keeps the headers, and any body until it is this large. */
  private static final int BUFFER_BYTES = 8192;

  /** Null if the server has that buffer. If not, a client may be waiting for the headers. */
  static final @Nullable Executor AFTER_A_WHILE =
      Runtime.version().feature() < 23 ? OwnThreads.afterMillis(10) : null;

  /** The length is 0 for a chunked body. */
  private record Response(int status, long length, Headers headers, ByteArrayOutputStream kept) {}

  private final HttpExchange exchange;
  private final Incoming request;
  private final Outgoing stamps;
  private final @Nullable Executor afterAWhile;
  private final OutputStream body;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable Response held;
  private volatile @Nullable IOException failure;

  HeldHeaders(
      HttpExchange exchange, Incoming request, Outgoing stamps, @Nullable Executor afterAWhile) {
    this.exchange = exchange;
    this.request = request;
    this.stamps = stamps;
    this.afterAWhile = afterAWhile;
    this.body = exchange.getResponseBody();
  }

  void send(int status, long length) throws IOException {
    release(false);
    boolean hasBody =
        length >= 0
            && status >= 200
            && status != 204
            && status != 304
            && !exchange.getRequestMethod().equalsIgnoreCase("HEAD");
    if (exchange.getResponseCode() != -1 || !hasBody) {
      stamps.stampHeaders(exchange.getResponseHeaders()::set, !hasBody);
      request.drain(() -> exchange.sendResponseHeaders(status, length));
      return;
    }
    Headers asSent = new Headers();
    exchange.getResponseHeaders().forEach((name, all) -> asSent.put(name, new ArrayList<>(all)));
    held = new Response(status, length, asSent, new ByteArrayOutputStream());
    if (afterAWhile != null) {
      afterAWhile.execute(
          () -> {
            if (held != null) {
              OwnThreads.FOR_WRITES.execute(() -> releaseQuietly(false));
            }
          });
    }
  }

  int status() {
    Response response = held;
    return response == null ? exchange.getResponseCode() : response.status();
  }

  /** A failure is kept for the handler's next use of the body. */
  void releaseQuietly(boolean bodyIsWhole) {
    try {
      release(bodyIsWhole);
    } catch (IOException e) {
      failure = e;
    }
  }

  /** Comes before whatever the server is to send next. */
  private void release(boolean bodyIsWhole) throws IOException {
    lock.lock();
    try {
      stamps.post();
      Response response = held;
      if (failure != null) {
        throw failure;
      } else if (response != null) {
        Headers headers = exchange.getResponseHeaders();
        headers.clear();
        headers.putAll(response.headers());
        boolean allIsKept = response.length() > 0 && response.length() == response.kept().size();
        stamps.stampHeaders(headers::set, bodyIsWhole || allIsKept);
        request.answer(() -> exchange.sendResponseHeaders(response.status(), response.length()));
        if (response.kept().size() > 0) {
          request.answer(() -> response.kept().writeTo(body));
        }
      }
    } finally {
      held = null;
      lock.unlock();
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    lock.lock();
    try {
      Response response = held;
      if (response != null && serverWouldKeep(response, count)) {
        response.kept().write(bytes, offset, count);
        return;
      }
      release(response != null && response.length() == count);
    } finally {
      lock.unlock();
    }
    request.answer(() -> body.write(bytes, offset, count));
  }

  private boolean serverWouldKeep(Response response, int moreBytes) {
    long written = (long) response.kept().size() + moreBytes;
    boolean isChunked = response.length() == 0;
    return afterAWhile == null
        ? written < BUFFER_BYTES && (isChunked || written <= response.length())
        : isChunked && written < CHUNK_BYTES;
  }

  @Override
  public void flush() throws IOException {
    release(false);
    request.answer(body::flush);
  }

  @Override
  public void close() throws IOException {
    release(true);
    request.drain(body::close);
  }
}
