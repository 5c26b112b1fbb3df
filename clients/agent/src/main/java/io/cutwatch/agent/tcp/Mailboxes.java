package io.cutwatch.agent.tcp;

import io.cutwatch.agent.weaving.Console;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A process's UDP sockets: one beside each TCP port that it serves, and one for all the connections
 * that it makes.
 */
final class Mailboxes {
  private static final long COLLECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final long run;
  private final List<Mailbox> all = new CopyOnWriteArrayList<>();
  private @Nullable Mailbox ofClients;
  private @Nullable Thread collector;
  private boolean hasWarned;

  Mailboxes(long run) {
    this.run = run;
  }

  synchronized @Nullable Mailbox forConnecting() {
    if (!all.contains(ofClients)) {
      ofClients = open(new InetSocketAddress(0));
    }
    return ofClients;
  }

  @Nullable Mailbox serving(InetSocketAddress local) {
    return all.stream().filter(mailbox -> overlap(mailbox.address, local)).findFirst().orElse(null);
  }

  void serve(InetSocketAddress local) {
    if (!isOpeningItsOwn()) {
      synchronized (this) {
        if (serving(local) == null) {
          open(local);
        }
      }
    }
  }

  /** The program's own use of a UDP port comes first. */
  void giveWay(InetSocketAddress wanted) {
    for (Mailbox mailbox : List.copyOf(all)) {
      if (!isOpeningItsOwn() && overlap(mailbox.address, wanted) && all.remove(mailbox)) {
        mailbox.close();
      }
    }
  }

  /** The agent's own sockets pass through the hooks too. */
  private boolean isOpeningItsOwn() {
    return Thread.holdsLock(this);
  }

  private static boolean overlap(InetSocketAddress one, InetSocketAddress other) {
    return one.getPort() == other.getPort()
        && (one.getAddress().isAnyLocalAddress()
            || other.getAddress().isAnyLocalAddress()
            || one.getAddress().equals(other.getAddress()));
  }

  private @Nullable Mailbox open(InetSocketAddress address) {
    try {
      var mailbox = new Mailbox(run, address);
      all.add(mailbox);
      if (collector == null) {
        collector = new Thread(null, this::collect, "cutwatch-agent", 0, false);
        collector.setContextClassLoader(null);
        collector.setDaemon(true);
        collector.start();
      }
      return mailbox;
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        Console.warn(
            "UDP " + address + " is not free, so its TCP has no stamps: " + e.getMessage());
      }
      return null;
    }
  }

  /** Keeps the notices of a program that is slow to read. */
  private void collect() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(COLLECTION_NANOS);
      all.forEach(Mailbox::collect);
    }
  }
}
