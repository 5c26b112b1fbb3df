package io.cutwatch.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.cutwatch.probe.Probe;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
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

  /**
   * Later servers keep the headers for the body too. On these, a client may be waiting for them.
   */
  private static final boolean SERVER_SENDS_AT_ONCE = Runtime.version().feature() < 23;

  static final Executor AFTER_A_WHILE =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  /**
   * @param length as for {@code sendResponseHeaders}: 0 for a chunked body
   */
  private record Response(int status, long length, Headers headers, ByteArrayOutputStream chunk) {}

  private final Probe probe;
  private final HttpExchange exchange;
  private final Executor afterAWhile;
  private final OutputStream body;
  private @Nullable Response held;
  private @Nullable IOException failure;

  HeldHeaders(Probe probe, HttpExchange exchange, Executor afterAWhile) {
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
    if (SERVER_SENDS_AT_ONCE) {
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
    headers.set(BodyStamp.HEADER, BodyStamp.now(probe, bodyIsWhole));
    exchange.sendResponseHeaders(response.status(), response.length());
    if (response.chunk().size() > 0) {
      response.chunk().writeTo(body);
    }
  }

  /** Returns false, having sent the headers, if the bytes must go to the server now. */
  private synchronized boolean keep(byte[] bytes, int offset, int count) throws IOException {
    if (held != null && held.length() == 0 && count < CHUNK_BYTES - held.chunk().size()) {
      held.chunk().write(bytes, offset, count);
      return true;
    }
    release(held != null && held.length() == count);
    return false;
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
