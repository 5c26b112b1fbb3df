package io.cutwatch.agent.tcp;

import io.cutwatch.agent.tcp.Inbox.Heard;
import io.cutwatch.agent.tcp.Notice.Kind;
import io.cutwatch.probe.Probe;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * This end of a TCP connection. It counts the bytes each way, and changes none. The JDK and Netty
 * let only one thread at a time read a socket, and one write it.
 */
final class Connection {
  /** What all connections of a process share. */
  record Shared(Probe probe, News news, Budget budget) {}

  private final Shared shared;
  private final Mailbox mailbox;
  private final Flow outgoing;
  private final Inbox inbox;
  private final long id = ThreadLocalRandom.current().nextLong();

  /** Where notices go until the peer's agent has sent one. */
  private final List<InetSocketAddress> likelyAgents;

  private long written;
  private long announcedUntil;
  private long read;
  private long toldEdition;
  private boolean hasHeardEnd;

  Connection(
      Shared shared,
      Mailbox mailbox,
      InetSocketAddress local,
      InetSocketAddress remote,
      boolean isClient) {
    this.shared = shared;
    this.mailbox = mailbox;
    outgoing = Flow.of(local, remote);
    // In this order, since the peer's first notice takes its greeting away.
    likelyAgents = isClient ? List.of(remote) : mailbox.greetersAt(remote.getAddress());
    inbox = mailbox.claim(Flow.of(remote, local));
  }

  void beforeWrite(long length) {
    boolean hasNews = shared.news.edition() != toldEdition;
    if (hasNews && written < announcedUntil) {
      // A short write's notice still covers these bytes, so the loss of this one would not show.
      shared.probe.sendLost();
    }
    if (hasNews
        || announcedUntil == 0
        || (hasAudience() && shared.budget.spend(System.nanoTime()))) {
      announce(Kind.BYTES, length);
      announcedUntil = Math.max(announcedUntil, written + length);
    }
  }

  void wrote(long count) {
    written += count;
  }

  /** Tells the server's agent where this one is, if no write has done so. */
  void introduce() {
    announce(Kind.BYTES, 0);
  }

  void beforeShutdownOutput() {
    announce(Kind.SHUTDOWN, 0);
  }

  void beforeClose() {
    announce(Kind.CLOSE, 0);
    abandon();
  }

  void abandon() {
    mailbox.close(inbox);
  }

  private boolean hasAudience() {
    return inbox.agent() != null || !likelyAgents.isEmpty();
  }

  private void announce(Kind kind, long length) {
    long edition = shared.news.edition(); // Before the stamp, which then has all its news.
    if (hasAudience()) {
      int hops = Math.max(0, shared.news.hopsSince(toldEdition) - 1);
      var notice =
          new Notice(kind, outgoing, id, hops, written, written + length, shared.probe.stamp());
      SocketAddress agent = inbox.agent();
      if (agent != null) {
        mailbox.send(notice, agent);
      } else {
        likelyAgents.forEach(each -> mailbox.send(notice, each));
      }
    }
    if (kind == Kind.BYTES && length > 0) {
      toldEdition = edition;
    }
  }

  void read(long count) {
    read += count;
    record(mailbox.hearUpTo(inbox, read));
  }

  void readEnd() {
    if (!hasHeardEnd) {
      hasHeardEnd = true;
      record(mailbox.hearEnd(inbox, false));
    }
  }

  void failed() {
    record(mailbox.hearEnd(inbox, true));
  }

  private void record(Heard heard) {
    if (heard.stamp() != null) {
      shared.probe.accept(heard.stamp());
    }
    if (!heard.isWhole()) {
      shared.probe.acceptLost();
    }
    if (heard.hops() > 0) {
      shared.news.add(heard.hops());
    }
  }
}
