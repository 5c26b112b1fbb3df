package io.cutwatch.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.cutwatch.probe.Probe;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a response's headers until its body begins to leave, so that they can carry its {@link
 * BodyStamp}. Thread-safe.
 */
final class HeldHeaders {
  /** The server itself keeps a chunk until it is this large. */
  private static final int CHUNK_BYTES = 4096;

  /** Since JDK 23 it keeps the headers, and any body until it is this large. */
  private static final int BUFFER_BYTES = 8192;

  /** Null if the server has that buffer. If not, a client may be waiting for the headers. */
  static final @Nullable Executor AFTER_A_WHILE =
      Runtime.version().feature() < 23
          ? CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run)
          : null;

  /**
   * @param length as for {@code sendResponseHeaders}: 0 for a chunked body
   */
  private record Response(int status, long length, Headers headers, ByteArrayOutputStream kept) {}

  private final Probe probe;
  private final HttpExchange exchange;
  private final @Nullable Executor afterAWhile;
  private final OutputStream body;
  private @Nullable Response held;
  private @Nullable IOException failure;

  HeldHeaders(Probe probe, HttpExchange exchange, @Nullable Executor afterAWhile) {
    this.afterAWhile = afterAWhile;
    this.probe = probe;
    this.exchange = exchange;
    this.body = exchange.getResponseBody();
  }

  synchronized void send(int status, long length) throws IOException {
    release(false);
    exchange.getResponseHeaders().set(Probe.STAMP_HEADER, probe.stampText());
    exchange.getResponseHeaders().remove(BodyStamp.HEADER); // A proxy may have copied another's.
    if (exchange.getResponseCode() != -1 || !hasBody(status, length)) {
      exchange.sendResponseHeaders(status, length);
      return;
    }
    Headers asSent = new Headers();
    exchange.getResponseHeaders().forEach((name, all) -> asSent.put(name, new ArrayList<>(all)));
    held = new Response(status, length, asSent, new ByteArrayOutputStream());
    if (afterAWhile != null) {
      afterAWhile.execute(() -> releaseQuietly(false));
    }
  }

  private boolean hasBody(int status, long length) {
    return length >= 0
        && status >= 200
        && status != 204
        && status != 304
        && !exchange.getRequestMethod().equalsIgnoreCase("HEAD");
  }

  synchronized int status() {
    return held == null ? exchange.getResponseCode() : held.status();
  }

  /** A failure is kept for the handler's next use of the body. */
  synchronized void releaseQuietly(boolean bodyIsWhole) {
    try {
      release(bodyIsWhole);
    } catch (IOException e) {
      failure = e;
    }
  }

  private synchronized void release(boolean bodyIsWhole) throws IOException {
    if (failure != null) {
      throw failure;
    }
    Response response = held;
    if (response == null) {
      return;
    }
    held = null;
    Headers headers = exchange.getResponseHeaders();
    headers.clear();
    headers.putAll(response.headers());
    boolean allIsKept = response.length() > 0 && response.length() == response.kept().size();
    String ofBody = probe.stampText();
    // A server that keeps the headers itself would not have sent them any earlier.
    String ofHeaders =
        afterAWhile == null ? ofBody : Objects.requireNonNull(headers.getFirst(Probe.STAMP_HEADER));
    new BodyStamp(ofHeaders, ofBody, bodyIsWhole || allIsKept).putIn(headers::set);
    exchange.sendResponseHeaders(response.status(), response.length());
    if (response.kept().size() > 0) {
      response.kept().writeTo(body);
    }
  }

  /** Returns false, having sent the headers, if the bytes must go to the server now. */
  private synchronized boolean keep(byte[] bytes, int offset, int count) throws IOException {
    if (held != null && serverWouldKeep(held.length(), (long) held.kept().size() + count)) {
      held.kept().write(bytes, offset, count);
      return true;
    }
    release(held != null && held.length() == count);
    return false;
  }

  private boolean serverWouldKeep(long length, long written) {
    if (afterAWhile != null) {
      return length == 0 && written < CHUNK_BYTES;
    }
    return written < BUFFER_BYTES && (length == 0 || written <= length);
  }

  OutputStream responseBody() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        if (!keep(bytes, offset, count)) {
          body.write(bytes, offset, count);
        }
      }

      @Override
      public void flush() throws IOException {
        release(false);
        body.flush();
      }

      @Override
      public void close() throws IOException {
        release(true);
        body.close();
      }
    };
  }
}
