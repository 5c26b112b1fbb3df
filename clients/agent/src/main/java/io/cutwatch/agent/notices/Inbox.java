package io.cutwatch.agent.notices;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams of one connection whose signals the program has not yet had. Any may have been
 * lost, so each covers only the signals that it names.
 */
final class Inbox implements Notices {
  static final int MAX_WAITING = 8192;

  /** In all inboxes of a mailbox. A notice takes about 200 bytes. */
  static final int MAX_WAITING_IN_ALL = 32_768;

  final Flow flow;
  private final AtomicInteger waitingInAll;
  private final ArrayDeque<Notice> waiting = new ArrayDeque<>(2);

  /** Whether a notice that comes now could be the first of this connection. */
  Predicate<Contact> couldBeOwn = agent -> true;

  private long sender;
  private long nextSequence;
  private long coveredUntil;
  private boolean hasClose;
  private boolean isClosed;
  private volatile @Nullable Contact agent;

  Inbox(Flow flow, AtomicInteger waitingInAll) {
    this.flow = flow;
    this.waitingInAll = waitingInAll;
  }

  /** Where the sender's agent takes notices, once one has come. */
  @Nullable Contact agent() {
    return agent;
  }

  synchronized boolean isFrom(long someSender) {
    return agent != null && sender == someSender;
  }

  /**
   * Until it has been heard, its notices may be of an earlier connection with the same ends.
   * Returns whether it has now taken this sender in that one's place.
   */
  synchronized boolean adopt(long newSender, Contact itsAgent) {
    if (coveredUntil > 0) {
      return false;
    }
    empty();
    nextSequence = 0;
    hasClose = false;
    sender = newSender;
    agent = itsAgent;
    return true;
  }

  synchronized boolean hasOpening() {
    return !waiting.isEmpty() && waiting.element().sequence() == 0;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void close() {
    isClosed = true;
    empty();
  }

  private void empty() {
    waitingInAll.addAndGet(-waiting.size());
    waiting.clear();
  }

  /** A notice that has no room, or was overtaken, is as one that was lost. */
  synchronized void add(Notice notice) {
    boolean hasRoom = waiting.size() < MAX_WAITING && waitingInAll.get() < MAX_WAITING_IN_ALL;
    if (notice.end() == Notice.WITHDRAWN) {
      close();
    } else if (hasRoom && !isClosed && notice.sequence() >= nextSequence) {
      nextSequence = notice.sequence() + 1;
      hasClose = notice.end() == Notice.CLOSED;
      waiting.add(notice);
      waitingInAll.incrementAndGet();
    }
  }

  @Override
  public synchronized @Nullable Notice takeBefore(long position) {
    if (waiting.isEmpty() || waiting.element().start() >= position) {
      return null;
    }
    waitingInAll.decrementAndGet();
    coveredUntil = waiting.element().end();
    return waiting.remove();
  }

  @Override
  public synchronized boolean cover(long position) {
    return position <= coveredUntil;
  }

  @Override
  public synchronized boolean haveClose() {
    return hasClose;
  }
}
