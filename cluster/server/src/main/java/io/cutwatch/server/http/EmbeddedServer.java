package io.cutwatch.server.http;

import io.cutwatch.model.BadInputException;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.javalin.http.HandlerType;
import java.util.List;

/** Serves an embedded node's page and API, on loopback. */
public final class EmbeddedServer implements AutoCloseable {
  private final HttpServer server;

  /** With a port of 0, it takes any that is free. */
  public EmbeddedServer(EmbeddedNode node, int port, boolean readOnly) {
    var listen = new Address(Address.LOOPBACK, port);
    var memory = new RequestMemory();
    var api = new ApiRoutes(node, memory, () -> true);
    server =
        HttpServer.forMembers(
            listen,
            listen,
            null,
            List.of(
                ProjectGuard::ignoreProjects,
                EmbeddedServer::refuseNewRuns,
                readOnly ? api.withoutChanges() : api,
                new DetectionStream(node, memory, () -> true),
                new LivePage(EmbeddedNode.SELF, readOnly)));
  }

  private static void refuseNewRuns(RoutesConfig routes) {
    routes.before(
        "/api/runs",
        request -> {
          if (request.method().equals(HandlerType.POST)) {
            throw new BadInputException("this node has one run, and another needs a cluster");
          }
        });
  }

  public Address address() {
    return new Address(Address.LOOPBACK, server.port());
  }

  @Override
  public void close() {
    server.close();
  }
}
