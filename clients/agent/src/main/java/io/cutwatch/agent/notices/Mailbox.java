package io.cutwatch.agent.notices;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends and sorts the datagrams of one UDP port. Each has the run's id, a version and a {@link
 * Contact#time}, and then a {@link Flow} and a {@link Notice}. One with neither is a
 * <b>greeting</b>: its sender is about to connect, and does not yet know from which port.
 */
final class Mailbox {
  /** Another layout must have another version, which makes each end a stranger to the other. */
  private static final byte VERSION = 2;

  private static final int HEAD_BYTES = 2 * Long.BYTES + 1;
  private static final int MAX_BYTES = 65_000;

  /** So that a flood cannot keep a thread of the program here. */
  private static final int MAX_AT_ONCE = 4096;

  private static final int MAX_GREETERS = 64;
  private static final long GREETING_LASTS_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Post post;
  private final long run;
  private final LongSupplier nanos;
  private final ReentrantLock lock = new ReentrantLock();
  private final ByteBuffer incoming = ByteBuffer.allocateDirect(MAX_BYTES);
  private final Inboxes inboxes = new Inboxes();

  /** The last of each, with the earliest first. */
  private final Map<InetSocketAddress, Greeting> greeters = new LinkedHashMap<>();

  private record Greeting(Contact from, long cameAt) {}

  Mailbox(long run, Post post, LongSupplier nanos) {
    this.run = run;
    this.post = post;
    this.nanos = nanos;
  }

  void greet(Contact to) {
    post.send(datagram(to, 0).flip(), to.address());
  }

  void send(Flow flow, Notice notice, Contact to) {
    int size = Flow.BYTES + notice.size();
    if (HEAD_BYTES + size <= MAX_BYTES) {
      post.send(notice.write(flow.write(datagram(to, size))).flip(), to.address());
    }
  }

  private ByteBuffer datagram(Contact to, int size) {
    return ByteBuffer.allocate(HEAD_BYTES + size).putLong(run).put(VERSION).putLong(to.time());
  }

  Inbox claim(Flow flow, Predicate<Contact> couldBeOwn) {
    return withAllMail(() -> inboxes.claim(flow, couldBeOwn));
  }

  /** The agents on that host that may have made a connection which has had no notice yet. */
  List<Contact> greetersAt(InetAddress host) {
    return withAllMail(
        () -> {
          long now = nanos.getAsLong();
          greeters.values().removeIf(each -> now - each.cameAt > GREETING_LASTS_NANOS);
          return greeters.isEmpty()
              ? List.of()
              : greeters.values().stream()
                  .map(Greeting::from)
                  .filter(each -> each.address().getAddress().equals(host))
                  .toList();
        });
  }

  void close(Inbox inbox) {
    withAllMail(() -> inboxes.close(inbox));
  }

  void closeUnclaimed() {
    withAllMail(inboxes::closeUnclaimed);
  }

  /** Files all that has come. A thread with the lock may have taken some, and not yet filed it. */
  void collect() {
    if (post.hasMail() || lock.isLocked()) {
      withAllMail(() -> this);
    }
  }

  private void withAllMail(Runnable work) {
    withAllMail(
        () -> {
          work.run();
          return this;
        });
  }

  private <T> T withAllMail(Supplier<T> work) {
    lock.lock();
    try {
      for (int taken = 0; taken < MAX_AT_ONCE && post.hasMail(); taken++) {
        InetSocketAddress agent = post.receive(incoming.clear());
        if (agent == null) {
          break;
        }
        file(incoming.flip(), agent);
      }
      return work.get();
    } finally {
      lock.unlock();
    }
  }

  private void file(ByteBuffer datagram, InetSocketAddress agent) {
    if (datagram.remaining() < HEAD_BYTES
        || datagram.getLong() != run
        || datagram.get() != VERSION) {
      return;
    }
    var contact = new Contact(agent, datagram.getLong());
    if (datagram.remaining() >= Flow.BYTES) {
      Flow flow = Flow.read(datagram);
      Notice notice = Notice.read(datagram);
      if (notice != null) {
        inboxes.file(flow, notice, contact);
      }
    } else {
      if (greeters.remove(agent) == null && greeters.size() == MAX_GREETERS) {
        greeters.remove(greeters.keySet().iterator().next());
      }
      greeters.put(agent, new Greeting(contact, nanos.getAsLong()));
    }
  }
}
