package io.cutwatch.agent.notices;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Sorts the notices that come to one UDP port by their connections. Not thread-safe. */
final class Inboxes {
  static final int MAX_UNCLAIMED = 4096;

  private final Map<Flow, Inbox> claimed = new HashMap<>();

  /** The oldest first: of connections that the program has not yet accepted, or has closed. */
  private final Map<Flow, Inbox> unclaimed = new LinkedHashMap<>();

  private final AtomicInteger waiting = new AtomicInteger();

  void file(Flow flow, Notice notice, Contact agent) {
    inboxOf(flow, notice, agent).add(notice);
  }

  private Inbox inboxOf(Flow flow, Notice notice, Contact agent) {
    long sender = notice.sender();
    Inbox live = claimed.get(flow);
    if (live != null && live.isFrom(sender)) {
      return live;
    }
    Inbox other = unclaimed.get(flow);
    // A connection may be closed before any of its notices has come.
    boolean isLate =
        other != null
            && other.isClosed()
            && (other.agent() == null ? notice.sequence() > 0 : other.isFrom(sender));
    if (!isLate && live != null && live.couldBeOwn.test(agent) && live.adopt(sender, agent)) {
      return live;
    }
    if (other != null && (isLate || other.isFrom(sender))) {
      return other;
    }
    Inbox inbox =
        other != null && other.agent() == null ? other : setAside(new Inbox(flow, waiting));
    inbox.adopt(sender, agent);
    return inbox;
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
    if (dropped != null) {
      dropped.close();
    }
  }

  Inbox claim(Flow flow, Predicate<Contact> couldBeOwn) {
    Inbox reset = claimed.get(flow);
    if (reset != null) {
      close(reset);
    }
    Inbox early = unclaimed.get(flow);
    Contact agent = early == null || early.isClosed() ? null : early.agent();
    // Without its opening, it may be of a connection that an earlier life had accepted.
    if (early != null && agent != null && (!couldBeOwn.test(agent) || !early.hasOpening())) {
      drop(flow);
    }
    Inbox inbox = early == null || early.isClosed() ? new Inbox(flow, waiting) : early;
    inbox.couldBeOwn = couldBeOwn;
    unclaimed.remove(flow, inbox);
    claimed.put(flow, inbox);
    return inbox;
  }

  /** No connection that has told of itself so far will be claimed. */
  void closeUnclaimed() {
    unclaimed.values().forEach(Inbox::close);
  }

  /** It is kept for a while, so that its late notices cannot pass for a new connection's. */
  void close(Inbox inbox) {
    inbox.close();
    if (claimed.remove(inbox.flow, inbox)) {
      Inbox other = unclaimed.get(inbox.flow);
      if (other == null || other.isClosed()) {
        setAside(inbox);
      } else if (inbox.agent() == null) {
        other.close(); // It may be this connection's, and have come too late to be taken for it.
      }
    }
  }
}
