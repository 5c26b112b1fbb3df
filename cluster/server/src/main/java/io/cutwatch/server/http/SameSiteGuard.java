package io.cutwatch.server.http;

import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Header;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Keeps other sites' pages, in a user's browser, away from the API. A page can send requests to
 * loopback; and by pointing its own name at loopback, it could read the answers too.
 */
final class SameSiteGuard implements Routes {
  private static final Set<String> LOOPBACK_NAMES = Set.of("localhost", Address.LOOPBACK, "[::1]");

  private final List<Address> own;
  private final boolean tls;

  SameSiteGuard(List<Address> own, boolean tls) {
    this.own = own;
    this.tls = tls;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.before(this::check);
  }

  private void check(Context request) {
    request.header("X-Content-Type-Options", "nosniff").header("Cache-Control", "no-store");
    String name = request.req().getServerName().toLowerCase(Locale.ROOT);
    if (!tls
        && !LOOPBACK_NAMES.contains(name)
        && own.stream().map(Address::host).noneMatch(name::equalsIgnoreCase)) {
      throw new ForbiddenResponse("this node answers only to its own name or a loopback name");
    }
    // Javalin would obey it, and so let a GET change something.
    if (request.header(Header.X_HTTP_METHOD_OVERRIDE) != null) {
      throw new BadRequestResponse("send the method itself, not " + Header.X_HTTP_METHOD_OVERRIDE);
    }
    String origin = request.header("Origin");
    if (origin != null && !origin.equalsIgnoreCase(request.scheme() + "://" + request.host())) {
      throw new ForbiddenResponse("this node takes no requests from other sites' pages");
    }
  }
}
