package io.cutwatch.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import io.cutwatch.http.internal.Incoming;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Gives the handler a response that is stamped. */
final class StampedExchange extends HttpExchange {
  private final HttpExchange exchange;
  private final Incoming request;
  private final HeldHeaders headers;
  private volatile OutputStream body;

  StampedExchange(HttpExchange exchange, Incoming request, HeldHeaders headers) {
    this.exchange = exchange;
    this.request = request;
    this.headers = headers;
    this.body = headers;
  }

  @Override
  public void sendResponseHeaders(int status, long length) throws IOException {
    headers.send(status, length);
  }

  @Override
  public Headers getRequestHeaders() {
    return exchange.getRequestHeaders();
  }

  @Override
  public Headers getResponseHeaders() {
    return exchange.getResponseHeaders();
  }

  @Override
  public URI getRequestURI() {
    return exchange.getRequestURI();
  }

  @Override
  public String getRequestMethod() {
    return exchange.getRequestMethod();
  }

  @Override
  public HttpContext getHttpContext() {
    return exchange.getHttpContext();
  }

  @Override
  public void close() {
    // The server has yet to close a stream of the handler's own, which may do anything.
    headers.releaseQuietly(headers.equals(body));
    exchange.close();
    request.pieceArrived(); // The server has waited for the rest of it.
  }

  @Override
  public InputStream getRequestBody() {
    return exchange.getRequestBody();
  }

  @Override
  public OutputStream getResponseBody() {
    return body;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return exchange.getRemoteAddress();
  }

  @Override
  public int getResponseCode() {
    return headers.status();
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return exchange.getLocalAddress();
  }

  @Override
  public String getProtocol() {
    return exchange.getProtocol();
  }

  @Override
  public Object getAttribute(String name) {
    return exchange.getAttribute(name);
  }

  @Override
  public void setAttribute(String name, Object value) {
    exchange.setAttribute(name, value);
  }

  @Override
  public void setStreams(InputStream request, @Nullable OutputStream response) {
    exchange.setStreams(request, response);
    if (response != null) {
      body = response; // It must wrap the stream that it replaces.
    }
  }

  @Override
  public HttpPrincipal getPrincipal() {
    return exchange.getPrincipal();
  }
}
