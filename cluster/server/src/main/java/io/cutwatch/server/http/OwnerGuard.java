package io.cutwatch.server.http;

import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.wire.LocalCallers;
import io.cutwatch.wire.LocalCallers.Identity;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.ConnectionMetaData;

/** Keeps the machine's other users away from a server that has no credential. */
final class OwnerGuard implements Routes {
  private static final String IDENTITY = Identity.class.getName();

  @Override
  public void addTo(RoutesConfig routes) {
    routes.before(
        request -> {
          if (callerOf(request) != Identity.TRUSTED) {
            throw new ForbiddenResponse(LocalCallers.REFUSAL);
          }
        });
  }

  private static Identity callerOf(Context request) {
    ConnectionMetaData connection =
        ServletContextRequest.getServletContextRequest(request.req()).getConnectionMetaData();
    if (connection.getAttribute(IDENTITY) instanceof Identity known) {
      return known;
    }
    Identity caller =
        LocalCallers.identify(
                connection.getLocalSocketAddress(), connection.getRemoteSocketAddress())
            .join();
    if (caller == Identity.UNKNOWN) {
      throw new UnavailableException("it cannot tell which user is asking");
    }
    connection.setAttribute(IDENTITY, caller);
    return caller;
  }
}
