package io.cutwatch.http;

import io.cutwatch.http.internal.Incoming;
import io.cutwatch.http.internal.Outgoing;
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
import java.net.http.HttpTimeoutException;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Stamps each request as it is sent, and accepts a response's stamp before its body handler. */
@SuppressWarnings({"MissingOverride", "EffectivelyPrivate"})
final class StampedClient extends HttpClient {
  /** The JDK's publishers whose bytes are settled before the request is sent. */
  private static final Pattern SETTLED =
      Pattern.compile("jdk\\..*\\$(ByteArray|String|File|Empty)Publisher");

  private final Set<String> stampingServers = ConcurrentHashMap.newKeySet();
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
    try {
      HttpResponse<T> response = client.send(stamped(request), accepting(request, handler));
      return UnstampedResponse.of(acceptRedirects(response), request);
    } catch (IOException e) {
      acceptFailure(e);
      throw e;
    }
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
        .sendAsync(
            stamped(request),
            accepting(request, handler),
            pushes == null ? null : accepting(request, pushes))
        .whenComplete(
            (response, e) -> acceptFailure(e instanceof CompletionException ? e.getCause() : e))
        .thenApply(response -> UnstampedResponse.of(acceptRedirects(response), request));
  }

  private HttpRequest stamped(HttpRequest request) {
    boolean isSettled =
        request.bodyPublisher().stream()
            .allMatch(b -> SETTLED.matcher(b.getClass().getName()).matches());
    HttpRequest.Builder stamped =
        HttpRequest.newBuilder(
            request, (name, value) -> !name.equalsIgnoreCase(Incoming.TARGET_HEADER));
    boolean mayBeRepeated = followRedirects() != Redirect.NEVER || authenticator().isPresent();
    Outgoing.stampRequest(probe, stamped::setHeader, isSettled, mayBeRepeated);
    if (mayBeRepeated) {
      stamped.setHeader(Incoming.TARGET_HEADER, serverOf(request));
    }
    return stamped.build();
  }

  private <T> BodyHandler<T> accepting(HttpRequest request, BodyHandler<T> handler) {
    return response -> {
      Incoming incoming = accept(request, response.statusCode(), response.headers());
      return new AcceptingSubscriber<>(handler.apply(response), incoming);
    };
  }

  private <T> PushPromiseHandler<T> accepting(HttpRequest request, PushPromiseHandler<T> pushes) {
    return (stamped, promise, acceptor) ->
        pushes.applyPushPromise(
            request, promise, handler -> acceptor.apply(accepting(promise, handler)));
  }

  /** The client follows redirects by itself, and shows those responses to no body handler. */
  private <T> HttpResponse<T> acceptRedirects(HttpResponse<T> response) {
    response
        .previousResponse()
        .map(this::acceptRedirects)
        .ifPresent(earlier -> accept(earlier.request(), earlier.statusCode(), earlier.headers()));
    return response;
  }

  /** A container can answer past the adapter. With a 500 it may do so at the first request. */
  private Incoming accept(HttpRequest request, int status, HttpHeaders headers) {
    if (headers.firstValue(Probe.STAMP_HEADER).isPresent()) {
      stampingServers.add(serverOf(request));
    } else if (status == 500 || stampingServers.contains(serverOf(request))) {
      probe.acceptLost();
    }
    Incoming incoming = Incoming.response(probe, name -> headers.firstValue(name).orElse(null));
    incoming.pieceArrived(); // A container may send the headers long after it has fixed them.
    return incoming;
  }

  /** A refused or closed connection is the server's doing. A timeout is not. */
  private void acceptFailure(@Nullable Throwable failure) {
    if (failure instanceof IOException && !(failure instanceof HttpTimeoutException)) {
      probe.acceptLost();
    }
  }

  private static String serverOf(HttpRequest request) {
    return request.uri().getHost()
        + (request.uri().getPort() < 0 ? "" : ":" + request.uri().getPort());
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
    return Boolean.TRUE.equals(shutdown.run("isTerminated"));
  }
}
