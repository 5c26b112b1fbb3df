package io.cutwatch.agent.tcp;

import io.cutwatch.agent.tcp.Inbox.Heard;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sorts the notices that come to one UDP port by their connections. Not thread-safe. */
final class Inboxes {
  /** A notice takes about 250 bytes. */
  static final int MAX_WAITING = 32_768;

  static final int MAX_UNCLAIMED = 4096;
  private static final int MAX_GREETINGS = 64;

  private final Map<Flow, Inbox> claimed = new HashMap<>();

  /** The oldest first: of connections that the program has not yet used, or has closed. */
  private final Map<Flow, Inbox> unclaimed = new LinkedHashMap<>();

  /** An agent for each connection that has been announced, and has had no notice yet. */
  private final ArrayDeque<InetSocketAddress> greetings = new ArrayDeque<>();

  private int waiting;

  void file(Notice notice, InetSocketAddress agent) {
    if (notice.kind() == Notice.Kind.GREETING) {
      if (greetings.size() == MAX_GREETINGS) {
        greetings.remove();
      }
      greetings.add(agent);
      return;
    }
    Inbox inbox = inboxOf(notice);
    waiting -= inbox.size();
    if (!inbox.isFrom(notice.sender())) {
      inbox.changeSender(notice.sender(), agent);
      greetings.remove(agent);
    }
    inbox.add(notice, waiting + inbox.size() < MAX_WAITING);
    waiting += inbox.size();
  }

  private Inbox inboxOf(Notice notice) {
    Inbox live = claimed.get(notice.flow());
    if (live != null && live.isFrom(notice.sender())) {
      return live;
    }
    Inbox other = unclaimed.get(notice.flow());
    if (other != null && other.isFrom(notice.sender())) {
      return other;
    }
    return live != null && live.canChangeSender() ? live : setAside(new Inbox(notice.flow()));
  }

  private Inbox setAside(Inbox inbox) {
    drop(inbox.flow);
    if (unclaimed.size() == MAX_UNCLAIMED) {
      drop(unclaimed.keySet().iterator().next());
    }
    unclaimed.put(inbox.flow, inbox);
    return inbox;
  }

  private void drop(Flow flow) {
    Inbox dropped = unclaimed.remove(flow);
    waiting -= dropped == null ? 0 : dropped.size();
  }

  Inbox claim(Flow flow) {
    Inbox early = unclaimed.get(flow);
    Inbox inbox = early == null || early.isClosed() ? new Inbox(flow) : early;
    unclaimed.remove(flow, inbox);
    claimed.put(flow, inbox);
    return inbox;
  }

  /** The agents on this host that may have made a connection which has had no notice yet. */
  List<InetSocketAddress> greetersAt(InetAddress host) {
    return greetings.stream().filter(agent -> agent.getAddress().equals(host)).distinct().toList();
  }

  Heard hearUpTo(Inbox inbox, long offset) {
    waiting -= inbox.size();
    Heard heard = inbox.hearUpTo(offset);
    waiting += inbox.size();
    return heard;
  }

  /** It is kept for a while, so that its late notices cannot pass for a new connection's. */
  void close(Inbox inbox) {
    waiting -= inbox.size();
    inbox.close();
    if (claimed.remove(inbox.flow, inbox)) {
      Inbox other = unclaimed.get(inbox.flow);
      if (other == null || other.isClosed()) {
        setAside(inbox);
      }
    }
  }
}
