package io.cutwatch.agent.tcp;

import io.cutwatch.probe.Probe;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * This end of a TCP connection. The JDK and Netty let only one thread at a time read a socket, and
 * one write it.
 */
final class Connection {
  /** What all connections of a process share. */
  record Shared(Probe probe, News news, Budget budget, AtomicBoolean mayFrame) {}

  final Shared shared;
  final JdkStream stream;
  final Mailbox mailbox;
  final Inbox inbox;
  final Inflow in;
  final Outflow out;
  private final Flow outgoing;
  private final long id = ThreadLocalRandom.current().nextLong();

  /** Where notices go until the peer's agent has sent one. */
  private final List<InetSocketAddress> likelyAgents;

  Connection(
      Shared shared,
      JdkStream stream,
      Mailbox mailbox,
      InetSocketAddress local,
      InetSocketAddress remote,
      boolean isClient) {
    this.shared = shared;
    this.stream = stream;
    this.mailbox = mailbox;
    outgoing = Flow.of(local, remote);
    // In this order, since the peer's first notice takes its greeting away.
    likelyAgents = isClient ? List.of(remote) : mailbox.greetersAt(remote.getAddress());
    inbox = mailbox.claim(Flow.of(remote, local));
    in = new Inflow(this);
    out = new Outflow(this);
  }

  boolean hasAudience() {
    return inbox.agent() != null || !likelyAgents.isEmpty();
  }

  void send(Notice.Kind kind, int hops, long start, long end, byte[] content) {
    var notice = new Notice(kind, outgoing, id, hops, start, end, content);
    SocketAddress agent = inbox.agent();
    if (agent != null) {
      mailbox.send(notice, agent);
    } else {
      likelyAgents.forEach(each -> mailbox.send(notice, each));
    }
  }

  void beforeClose() {
    out.announce(Notice.Kind.CLOSE, 0);
    abandon();
  }

  void abandon() {
    in.close();
    mailbox.close(inbox);
  }
}
