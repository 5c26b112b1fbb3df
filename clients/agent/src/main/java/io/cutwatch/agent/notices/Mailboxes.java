package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A process's UDP sockets: one beside each TCP port that it serves, and one for all the connections
 * that it makes.
 */
final class Mailboxes {
  private final Function<InetSocketAddress, Mailbox> opener;
  private final List<Mailbox> all = new CopyOnWriteArrayList<>();
  private @Nullable Mailbox ofClients;

  Mailboxes(Function<InetSocketAddress, Mailbox> opener) {
    this.opener = opener;
  }

  synchronized Mailbox forConnecting() {
    if (ofClients == null || !all.contains(ofClients)) {
      ofClients = open(new InetSocketAddress(0));
    }
    return ofClients;
  }

  synchronized Mailbox serving(InetSocketAddress local) {
    return all.stream()
        .filter(mailbox -> overlap(mailbox.post.address(), local))
        .findFirst()
        .orElseGet(() -> open(local));
  }

  private Mailbox open(InetSocketAddress address) {
    Mailbox mailbox = opener.apply(address);
    all.add(mailbox);
    return mailbox;
  }

  /** The program's own use of a UDP port comes first. The agent's passes through the hooks too. */
  void giveWay(InetSocketAddress wanted) {
    for (Mailbox mailbox : List.copyOf(all)) {
      if (!Thread.holdsLock(this) && overlap(mailbox.post.address(), wanted)) {
        all.remove(mailbox);
        mailbox.post.close();
      }
    }
  }

  static boolean overlap(InetSocketAddress one, InetSocketAddress other) {
    return one.getPort() == other.getPort()
        && (one.getAddress().isAnyLocalAddress()
            || other.getAddress().isAnyLocalAddress()
            || one.getAddress().equals(other.getAddress()));
  }

  void collect() {
    all.forEach(Mailbox::collect);
  }
}
