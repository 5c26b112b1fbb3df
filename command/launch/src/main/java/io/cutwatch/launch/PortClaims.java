package io.cutwatch.launch;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Tells other choosers of ports, in any process, which addresses this one has chosen. A node's TCP
 * ports look free while it starts or is down, so the claim is the UDP port of the same number.
 */
final class PortClaims {
  /** Bounds the handles of a process that starts many clusters. */
  static final int MOST_HELD = 128;

  private static final Deque<DatagramSocket> HELD = new ArrayDeque<>();

  private PortClaims() {}

  /** Claims all or none. A claim ends with this process, or once it is among the oldest. */
  static synchronized boolean claim(List<Address> nodes) {
    List<DatagramSocket> claims = new ArrayList<>();
    try {
      for (Address node : nodes) {
        claims.add(new DatagramSocket(node.resolve()));
      }
    } catch (IOException e) {
      claims.forEach(DatagramSocket::close);
      return false;
    }
    HELD.addAll(claims);
    while (HELD.size() > MOST_HELD) {
      HELD.remove().close();
    }
    return true;
  }
}
