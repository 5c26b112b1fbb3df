package io.cutwatch.launch;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback addresses for nodes, each of which needs three ports in a row. */
public final class FreePorts {
  private static final int PORTS_PER_NODE = 3;
  private static final int ATTEMPTS = 100;

  // Below the ports of outgoing connections, which could take those of a node that is down.
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 32_000;

  private FreePorts() {}

  public static List<Address> forNodes(int count) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count * PORTS_PER_NODE);
      List<Address> nodes = from(first, count);
      if (nodes.stream().allMatch(FreePorts::areFreeFor)) {
        return nodes;
      }
    }
    throw new DebuggerException("found no free ports for " + count + " nodes");
  }

  /** The addresses of nodes that take all the ports from {@code firstPort} up, free or not. */
  public static List<Address> from(int firstPort, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            node -> Address.parse(Address.LOOPBACK + ":" + (firstPort + node * PORTS_PER_NODE)))
        .toList();
  }

  static boolean areFreeFor(Address node) {
    return isFree(node) && isFree(node.store()) && isFree(node.ledger());
  }

  private static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.resolve());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
