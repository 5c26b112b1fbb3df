package io.cutwatch.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.concurrent.Executor;

/**
 * Stamps requests and responses for the JDK's HTTP client and server. For servlets, see {@link
 * io.cutwatch.http.servlet.StampFilter}.
 *
 * <pre>{@code
 * HttpClient client = HttpStamps.client(probe, HttpClient.newHttpClient());
 * server.createContext("/", HttpStamps.handler(probe, handler));
 * }</pre>
 *
 * <p>Stamps are headers, so they cover what the sender did until its body began to leave, and not
 * what it does between one piece of the body and the next.
 */
public final class HttpStamps {
  private HttpStamps() {}

  public static HttpClient client(Probe probe, HttpClient client) {
    return probe.isEnabled() ? new StampedClient(probe, client) : client;
  }

  /** A handler and not a filter, because the JDK's authenticators refuse a wrapped exchange. */
  public static HttpHandler handler(Probe probe, HttpHandler handler) {
    return handler(probe, handler, HeldHeaders.AFTER_A_WHILE);
  }

  static HttpHandler handler(Probe probe, HttpHandler handler, Executor afterAWhile) {
    if (!probe.isEnabled()) {
      return handler;
    }
    return exchange -> {
      probe.acceptText(exchange.getRequestHeaders().getFirst(Probe.STAMP_HEADER));
      StampedExchange stamped = new StampedExchange(probe, exchange, afterAWhile);
      try {
        handler.handle(
            exchange instanceof HttpsExchange secure
                ? new StampedSecureExchange(stamped, secure.getSSLSession())
                : stamped);
      } catch (IOException | RuntimeException | Error e) {
        stamped.handlerEnded(true);
        throw e;
      }
      stamped.handlerEnded(false);
    };
  }
}
