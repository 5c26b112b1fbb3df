package io.cutwatch.server.http;

import io.cutwatch.api.HttpNode;
import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;

/**
 * Answers another node only under this one's exact name. Another member's name may lead here too,
 * and this node's store would then count as that member's as well.
 */
final class PeerNameGuard implements Routes {
  private final Address self;

  PeerNameGuard(Address self) {
    this.self = self;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.before("/peer/*", this::check);
  }

  private void check(Context request) {
    String called = request.header(HttpNode.CALLED_NAME);
    if (called != null && !called.equals(self.toString())) {
      throw new ForbiddenResponse("this node is " + self + ", not " + called);
    }
  }
}
