package io.cutwatch.launch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback addresses for nodes, each of which needs three ports in a row. */
public final class FreePorts {
  private static final int PORTS_PER_NODE = 3;
  private static final int ATTEMPTS = 100;

  private static final Range CANDIDATES = new Range(10_000, 65_535);
  private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final Range USUAL_OUTGOING = new Range(32_768, 65_535);

  /** Ports, with both ends included. */
  record Range(int lowest, int highest) {}

  private FreePorts() {}

  public static List<Address> forNodes(int count) {
    return forNodes(count, firstPorts(count * PORTS_PER_NODE, outgoing()));
  }

  static List<Address> forNodes(int count, int... firstPorts) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = firstPorts[ThreadLocalRandom.current().nextInt(firstPorts.length)];
      List<Address> nodes = from(first, count);
      if (nodes.stream().allMatch(FreePorts::areFreeFor) && PortClaims.claim(nodes)) {
        return nodes;
      }
    }
    throw new DebuggerException("found no free ports for " + count + " nodes");
  }

  /**
   * Where so many ports in a row may begin. They avoid the range of outgoing connections, any of
   * which could take the port of a node that is starting or down, unless that range leaves no room.
   * They are a node apart, so that two nodes share all their ports or none.
   */
  static int[] firstPorts(int ports, Range outgoing) {
    int[] all =
        IntStream.rangeClosed(CANDIDATES.lowest(), CANDIDATES.highest() - ports + 1)
            .filter(first -> (first - CANDIDATES.lowest()) % PORTS_PER_NODE == 0)
            .toArray();
    int[] safe =
        IntStream.of(all)
            .filter(first -> first + ports <= outgoing.lowest() || first > outgoing.highest())
            .toArray();
    return safe.length > 0 ? safe : all;
  }

  /** The range from which this system gives ports to outgoing connections. Only Linux tells. */
  static Range outgoing() {
    try (Scanner ends = new Scanner(OUTGOING_RANGE, US_ASCII)) {
      return new Range(ends.nextInt(), ends.nextInt());
    } catch (IOException e) {
      return USUAL_OUTGOING;
    }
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
