package io.cutwatch.http;

import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Stamps each request as it is sent, and accepts a response's stamp before its body handler. */
@SuppressWarnings({"MissingOverride", "EffectivelyPrivate"})
final class StampedClient extends HttpClient {
  private final Probe probe;
  private final HttpClient client;
  private final Shutdown shutdown;

  StampedClient(Probe probe, HttpClient client) {
    this.probe = probe;
    this.client = client;
    this.shutdown = new Shutdown(client);
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    return acceptRedirects(client.send(stamped(request), accepting(handler)));
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler) {
    return sendAsync(request, handler, null);
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, @Nullable PushPromiseHandler<T> pushes) {
    // Cancelling a future that is derived from the JDK's also cancels the exchange.
    return client
        .sendAsync(stamped(request), accepting(handler), pushes == null ? null : accepting(pushes))
        .thenApply(this::acceptRedirects);
  }

  private HttpRequest stamped(HttpRequest request) {
    return HttpRequest.newBuilder(request, (name, value) -> true)
        .setHeader(Probe.STAMP_HEADER, probe.stampText())
        .build();
  }

  private <T> BodyHandler<T> accepting(BodyHandler<T> handler) {
    return response -> {
      BodyStamp split = BodyStamp.in(response.headers());
      if (split == null) {
        accept(response.headers());
        return handler.apply(response);
      }
      probe.acceptText(split.ofHeaders());
      return split.acceptingBefore(handler.apply(response), probe);
    };
  }

  private <T> PushPromiseHandler<T> accepting(PushPromiseHandler<T> pushes) {
    return (request, promise, acceptor) ->
        pushes.applyPushPromise(request, promise, handler -> acceptor.apply(accepting(handler)));
  }

  /** The client follows redirects by itself, and shows those responses to no body handler. */
  private <T> HttpResponse<T> acceptRedirects(HttpResponse<T> response) {
    response.previousResponse().ifPresent(earlier -> accept(acceptRedirects(earlier).headers()));
    return response;
  }

  private void accept(HttpHeaders headers) {
    probe.acceptText(headers.firstValue(Probe.STAMP_HEADER).orElse(null));
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return client.cookieHandler();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return client.connectTimeout();
  }

  @Override
  public Redirect followRedirects() {
    return client.followRedirects();
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return client.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return client.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return client.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return client.authenticator();
  }

  @Override
  public Version version() {
    return client.version();
  }

  @Override
  public Optional<Executor> executor() {
    return client.executor();
  }

  @Override
  public WebSocket.Builder newWebSocketBuilder() {
    return client.newWebSocketBuilder();
  }

  // Since JDK 21 these five override methods that would otherwise do nothing.

  public void close() {
    shutdown.run("close");
  }

  public void shutdown() {
    shutdown.run("shutdown");
  }

  public void shutdownNow() {
    shutdown.run("shutdownNow");
  }

  public boolean awaitTermination(Duration limit) throws InterruptedException {
    return shutdown.awaitTermination(limit);
  }

  public boolean isTerminated() {
    return shutdown.isTerminated();
  }
}
