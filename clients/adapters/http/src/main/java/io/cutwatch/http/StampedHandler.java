package io.cutwatch.http;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.cutwatch.probe.Probe;
import java.io.IOException;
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
    probe.acceptText(exchange.getRequestHeaders().getFirst(Probe.STAMP_HEADER));
    StampedExchange stamped = new StampedExchange(probe, exchange, afterAWhile);
    try {
      handler.handle(
          exchange instanceof HttpsExchange secure
              ? new StampedSecureExchange(stamped, secure.getSSLSession())
              : stamped);
    } catch (IOException | RuntimeException | Error e) {
      stamped.releaseHeaders(true); // The server will close the connection.
      throw e;
    }
    // Another thread may go on with the body, but a filter or an outer handler may close it.
    if (!isCalledByTheServerItself(exchange.getHttpContext())) {
      stamped.releaseHeaders(false);
    }
  }

  private boolean isCalledByTheServerItself(HttpContext context) {
    return context != null && equals(context.getHandler()) && context.getFilters().isEmpty();
  }
}
