package io.cutwatch.http;

import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.probe.Probe;
import java.net.http.HttpClient;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Stamps requests and responses for the JDK's HTTP client and server. For servlets, see {@link
 * io.cutwatch.http.servlet.StampFilter}.
 *
 * <pre>{@code
 * HttpClient client = HttpStamps.client(probe, HttpClient.newHttpClient());
 * server.createContext("/", HttpStamps.handler(probe, handler));
 * }</pre>
 */
public final class HttpStamps {
  private HttpStamps() {}

  public static HttpClient client(Probe probe, HttpClient client) {
    probe.board(); // Its file is made now, and not during a request.
    return probe.isEnabled() ? new StampedClient(probe, client) : client;
  }

  /** A handler and not a filter, because the JDK's authenticators refuse a wrapped exchange. */
  public static HttpHandler handler(Probe probe, HttpHandler handler) {
    return handler(probe, handler, HeldHeaders.AFTER_A_WHILE);
  }

  static HttpHandler handler(Probe probe, HttpHandler handler, @Nullable Executor afterAWhile) {
    probe.board();
    return probe.isEnabled() ? new StampedHandler(probe, handler, afterAWhile) : handler;
  }
}
