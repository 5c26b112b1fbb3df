package io.cutwatch.server.http;

import io.cutwatch.api.Problem;
import io.cutwatch.api.UnderWayException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** One of a node's HTTP servers. */
public final class HttpServer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HttpServer.class.getName());
  static final int MAX_BODY_BYTES = 8 << 20;

  /** Room for two names of the greatest length, with every byte escaped. */
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private final Javalin javalin;

  /**
   * With a credential, it speaks only TLS, and the first of the routes must be an {@link
   * AccessGuard}.
   */
  public static HttpServer forMembers(
      Address self, Address listen, @Nullable Credential credential, List<Routes> routes) {
    List<Routes> guards = new ArrayList<>();
    guards.add(new SameSiteGuard(List.of(self, listen), credential != null));
    SslContextFactory.Server tls = null;
    if (credential == null) {
      guards.add(new OwnerGuard());
    } else {
      tls = new SslContextFactory.Server();
      tls.setSslContext(credential.sslContextForIssuedClients());
      tls.setNeedClientAuth(true);
    }
    guards.add(new PeerNameGuard(self));
    return new HttpServer(listen, tls, guards, routes);
  }

  /**
   * The server has threads of its own, so viewers cannot use up those that serve the other nodes.
   */
  public static HttpServer forViewers(String host, ViewerAccess access, List<Routes> routes) {
    var tls = new SslContextFactory.Server();
    tls.setSslContext(access.tls());
    List<Routes> guards = List.of(new SameSiteGuard(List.of(), /* tls= */ true), access);
    return new HttpServer(new Address(host, access.port()), tls, guards, routes);
  }

  /** Plain HTTP that anybody may ask whether the node runs, and whether it is ready. */
  public static HttpServer forHealth(Address listen, BooleanSupplier isReady) {
    return new HttpServer(listen, null, List.of(), List.of(new HealthRoutes(isReady)));
  }

  private HttpServer(
      Address listen,
      SslContextFactory.@Nullable Server tls,
      List<Routes> guards,
      List<Routes> routes) {
    javalin =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.http.maxRequestSize = MAX_BODY_BYTES;
              config.http.compressionStrategy = CompressionStrategy.NONE;
              config.jetty.addConnector((server, http) -> connector(server, http, listen, tls));
              guards.forEach(guard -> guard.addTo(config.routes));
              routes.forEach(group -> group.addTo(config.routes));
              explainFailures(config.routes);
            });
    try {
      javalin.start();
    } catch (JavalinException e) {
      throw new BadInputException("cannot listen on " + listen + ": " + e.getMessage());
    }
  }

  private static ServerConnector connector(
      Server server,
      HttpConfiguration http,
      Address listen,
      SslContextFactory.@Nullable Server tls) {
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    if (tls != null) {
      tls.setIncludeProtocols(Credential.PROTOCOL);
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    var connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
    connector.setHost(listen.host());
    connector.setPort(listen.port());
    return connector;
  }

  private static void explainFailures(RoutesConfig routes) {
    routes.exception(
        BadInputException.class, (e, r) -> refuse(r, HttpStatus.BAD_REQUEST.getCode(), e));
    routes.exception(
        UnderWayException.class, (e, r) -> refuse(r, HttpStatus.CONFLICT.getCode(), e));
    routes.exception(HttpResponseException.class, (e, r) -> refuse(r, e.getStatus(), e));
    routes.exception(
        UnavailableException.class,
        (e, r) -> refuse(r, HttpStatus.SERVICE_UNAVAILABLE.getCode(), e));
    routes.exception(
        UncheckedIOException.class,
        (e, r) -> refuse(r, HttpStatus.SERVICE_UNAVAILABLE.getCode(), e));
    routes.exception(
        IOException.class, (e, r) -> refuse(r, HttpStatus.SERVICE_UNAVAILABLE.getCode(), e));
    routes.exception(
        Exception.class,
        (e, r) -> {
          LOG.log(Level.ERROR, "Failed to serve " + r.path(), e);
          refuse(r, HttpStatus.INTERNAL_SERVER_ERROR.getCode(), e);
        });
  }

  private static void refuse(Context request, int status, Exception cause) {
    if (request.res().isCommitted()) {
      return; // The answer breaks off, which its reader sees.
    }
    request.res().resetBuffer();
    Routes.answer(
        request.status(status),
        new Problem(Objects.requireNonNullElseGet(cause.getMessage(), cause::toString)));
  }

  int port() {
    return javalin.port();
  }

  @Override
  public void close() {
    javalin.stop();
  }
}
