package io.cutwatch.grpc;

import io.grpc.Attributes;
import io.grpc.Grpc;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections, and those on which a service is known to open envelopes. A proxy may take
 * the next call to another server, so a connection counts only if both ends see the same addresses.
 * Thread-safe.
 */
final class Connections {
  static final long UNKNOWN = 0;

  private final PerConnection<Set<String>> services = new PerConnection<>();
  private final Map<String, Route> routes = new ConcurrentHashMap<>();

  Route routeTo(@Nullable String authority) {
    return routes.computeIfAbsent(String.valueOf(authority), Route::new);
  }

  static long idAtServer(Attributes transport) {
    return idOf(
        transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
        transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
  }

  private static long idAtClient(Attributes transport) {
    return idOf(
        transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
        transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
  }

  private static long idOf(@Nullable SocketAddress client, @Nullable SocketAddress server) {
    if (!(client instanceof InetSocketAddress from && server instanceof InetSocketAddress to)
        || from.isUnresolved()
        || to.isUnresolved()) {
      return UNKNOWN;
    }
    // Unlike hashCode, the text is the same on every JVM.
    String hosts = from.getAddress().getHostAddress() + " " + to.getAddress().getHostAddress();
    return (long) hosts.hashCode() << 32 | (long) from.getPort() << 16 | to.getPort();
  }

  void learn(Attributes transport, String service, long idAtServer) {
    if (idAtServer != UNKNOWN && idAtServer == idAtClient(transport)) {
      synchronized (this) {
        servicesOn(transport).add(service);
      }
    }
  }

  synchronized boolean opensEnvelopes(Attributes transport, String service) {
    return servicesOn(transport).contains(service);
  }

  private Set<String> servicesOn(Attributes transport) {
    return services.of(transport, HashSet::new);
  }
}
