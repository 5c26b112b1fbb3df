package io.cutwatch.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.cutwatch.probe.Probe;
import java.net.http.HttpClient;

/**
 * Stamps requests and responses for the JDK's HTTP client and server. For servlets, see {@link
 * io.cutwatch.http.servlet.StampFilter}.
 *
 * <pre>{@code
 * HttpClient client = HttpStamps.client(probe, HttpClient.newHttpClient());
 * server.createContext("/", HttpStamps.handler(probe, handler));
 * }</pre>
 *
 * <p>The stamp is a header, so it covers what the sender did until the headers left. It does not
 * cover what the sender does while a body is still being written.
 */
public final class HttpStamps {
  private HttpStamps() {}

  /** The result only forwards to the given client. To shut down, close that one. */
  public static HttpClient client(Probe probe, HttpClient client) {
    return probe.isEnabled() ? new StampedClient(probe, client) : client;
  }

  /** A handler and not a filter, because the JDK's authenticators refuse a wrapped exchange. */
  public static HttpHandler handler(Probe probe, HttpHandler handler) {
    if (!probe.isEnabled()) {
      return handler;
    }
    return exchange -> {
      probe.acceptText(exchange.getRequestHeaders().getFirst(Probe.STAMP_HEADER));
      StampedExchange stamped = new StampedExchange(probe, exchange);
      handler.handle(
          exchange instanceof HttpsExchange secure
              ? new StampedSecureExchange(stamped, secure.getSSLSession())
              : stamped);
    };
  }
}
