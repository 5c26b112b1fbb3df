package io.cutwatch.cli;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.Security;
import java.util.List;

/** What this process expects of the names of machines. */
final class HostNames {
  private HostNames() {}

  /** A pod returns at a new address, and the JVM would go on dialling the old one for 30 s. */
  static void rememberOnlyBriefly() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** A name or an address may come late in a boot, so a service manager should try again. */
  static void requireOfThisMachine(Address listen) {
    try {
      new ServerSocket(0, 1, InetAddress.getByName(listen.host())).close();
    } catch (IOException e) {
      throw new DebuggerException("cannot listen on " + listen + ": " + e.getMessage(), e);
    }
  }

  static void requireReachableFrom(List<Address> peers, Address listen) {
    if (listen.isLoopback() && peers.stream().anyMatch(HostNames::isElsewhere)) {
      throw new BadInputException(
          "%s is the loopback address %s here, which its peers cannot reach. Give --listen 0.0.0.0:%d, and this node's name in --advertise"
              .formatted(
                  listen.host(), listen.resolve().getAddress().getHostAddress(), listen.port()));
    }
  }

  private static boolean isElsewhere(Address peer) {
    return !peer.resolve().isUnresolved() && !peer.isLoopback();
  }
}
