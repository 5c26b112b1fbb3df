package io.cutwatch.server.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.HttpStatus;
import java.util.function.BooleanSupplier;

/** For a service manager, which has no credential. So the answers have a status and no body. */
record HealthRoutes(BooleanSupplier isReady) implements Routes {
  @Override
  public void addTo(RoutesConfig routes) {
    routes.get("/health", request -> request.status(HttpStatus.OK));
    routes.get(
        "/ready",
        request ->
            request.status(
                isReady.getAsBoolean() ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE));
  }
}
