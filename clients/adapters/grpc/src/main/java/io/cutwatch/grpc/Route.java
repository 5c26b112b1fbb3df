package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.Grpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * The connections that a client has had to one authority. A new one may be news that a server has
 * closed the last or refused another, which gRPC tells no call. So it is a doubt. Thread-safe.
 */
final class Route {
  private final String host;

  /** How many doubts the route had once each connection was known. */
  private final PerConnection<Integer> doubtsAt = new PerConnection<>();

  private boolean hasConnected;
  private volatile int doubts;

  Route(String authority) {
    host = authority.replaceFirst(":\\d+$", "");
  }

  /** A stamp that is taken after this call covers that many of the route's doubts. */
  int doubts() {
    return doubts;
  }

  /**
   * Returns how many of the route's doubts a stamp on this connection must cover.
   *
   * @param outlastsRefusals whether the call would have waited, had its server refused it
   */
  synchronized int use(Probe probe, Attributes connection, boolean outlastsRefusals) {
    return doubtsAt.of(
        connection,
        () -> {
          if (hasConnected || outlastsRefusals || !isOnlyChoice(connection)) {
            probe.acceptLost();
            doubts = doubts() + 1;
          }
          hasConnected = true;
          return doubts;
        });
  }

  /** A name may stand for several servers, of which the channel has tried some in vain. */
  private boolean isOnlyChoice(Attributes connection) {
    return !(connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress server)
        || host.matches("[0-9.]+|\\[.*]")
        // That is the first of the addresses that this name may have.
        || (host.equals("localhost")
            && InetAddress.getLoopbackAddress().equals(server.getAddress()));
  }
}
