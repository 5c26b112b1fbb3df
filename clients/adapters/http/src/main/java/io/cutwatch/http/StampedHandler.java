package io.cutwatch.http;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.cutwatch.http.internal.Incoming;
import io.cutwatch.http.internal.Outgoing;
import io.cutwatch.probe.Probe;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Accepts a request's stamp, and gives the application's handler a {@link StampedExchange}. */
final class StampedHandler implements HttpHandler {
  private final Probe probe;
  private final HttpHandler handler;
  private final @Nullable Executor afterAWhile;

  StampedHandler(Probe probe, HttpHandler handler, @Nullable Executor afterAWhile) {
    this.probe = probe;
    this.handler = handler;
    this.afterAWhile = afterAWhile;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Incoming request = Incoming.request(probe, exchange.getRequestHeaders()::getFirst);
    exchange.setStreams(new AcceptingInput(exchange.getRequestBody(), request), null);
    HeldHeaders headers = new HeldHeaders(exchange, request, new Outgoing(probe), afterAWhile);
    StampedExchange stamped = new StampedExchange(exchange, request, headers);
    try {
      handler.handle(
          exchange instanceof HttpsExchange secure
              ? new StampedSecureExchange(stamped, secure.getSSLSession())
              : stamped);
    } catch (IOException | RuntimeException | Error e) {
      headers.releaseQuietly(false); // The server will close the connection.
      throw e;
    }
    // Another thread may go on with the body, but a filter or an outer handler may close it.
    if (!isCalledByTheServerItself(exchange.getHttpContext())) {
      headers.releaseQuietly(false);
    }
  }

  private boolean isCalledByTheServerItself(HttpContext context) {
    return context != null && equals(context.getHandler()) && context.getFilters().isEmpty();
  }

  private static final class AcceptingInput extends FilterInputStream {
    private final Incoming request;

    AcceptingInput(InputStream body, Incoming request) {
      super(body);
      this.request = request;
    }

    @Override
    public int read() throws IOException {
      return request.read(in::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return request.read(() -> in.read(bytes, offset, length));
    }

    @Override
    public long skip(long count) throws IOException {
      return request.read(() -> in.skip(count));
    }

    @Override
    public int available() throws IOException {
      return request.read(in::available);
    }

    @Override
    public void close() throws IOException {
      request.drain(in::close);
    }
  }
}
