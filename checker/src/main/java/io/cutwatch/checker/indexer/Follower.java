package io.cutwatch.checker.indexer;

import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.BlockCursor;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.IndexedTimeline;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.index.Outline;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.io.UncheckedIOException;

/** A lane's request for a history's next events, which waits until there are some. */
final class Follower {
  /** A rare key must not keep the other lanes waiting. */
  private static final int MAX_EVENTS_SEARCHED = 8192;

  /** More than ever waits between two steps of an indexer that keeps up. */
  private static final int BACKLOG_BYTES = 16 << 10;

  private final Session session;
  private final long ticket;
  private final IndexedTimeline timeline;
  private final long needed;
  private final long after;
  private final Interest interest;
  private final int most;
  private final boolean eager;

  /** No event of interest lies between {@link #after} and this time. */
  private long searchedThrough;

  private long changesSeen = -1;
  private long deadlineNanos;

  Follower(LocalIndex run, Session session, Loader in) {
    this.session = session;
    ticket = in.nextLong();
    timeline = run.timeline(in.nextLong());
    after = in.nextLong();
    needed = after + in.nextLong();
    interest = session.interest(in.nextInt());
    most = in.nextInt();
    eager = in.nextBoolean();
    searchedThrough = after;
  }

  IndexedTimeline timeline() {
    return timeline;
  }

  void waitUntil(long nanos) {
    deadlineNanos = nanos;
  }

  /** Returns whether it is over. */
  boolean begin() {
    if (timeline.known() < needed || (timeline.known() == after && isCatchingUp())) {
      Item.LAGGING.begin(session.news()).put(ticket);
      return true;
    }
    boolean wantsProgress = needed > after || eager || session.isClosing();
    return answer(wantsProgress && timeline.known() > after, false);
  }

  /** The history has grown or been sighted. Returns whether it is over. */
  boolean wake() {
    boolean wantsProgress = eager || session.isClosing();
    return (wantsProgress || interest.changes(timeline) != changesSeen)
        && answer(wantsProgress, false);
  }

  /** Records of the history are overdue. Returns whether it is over. */
  boolean warn() {
    return !eager && interest.isSharedOut() && answer(true, true);
  }

  /** Returns whether it is over. */
  boolean expire(long nowNanos) {
    return session.hasEnded() || (nowNanos - deadlineNanos >= 0 && answer(true, false));
  }

  private boolean isCatchingUp() {
    return timeline.supply().unreadBytes() > BACKLOG_BYTES;
  }

  private boolean answer(boolean evenIfEmpty, boolean late) {
    if (session.hasEnded()) {
      return true;
    }
    Saver out = session.news();
    int size = out.size();
    try {
      if (writeEvents(Item.EVENTS.begin(out).put(ticket).put(timeline.number()).put(after))
          || evenIfEmpty) {
        out.put(searchedThrough - after);
        out.put(late || searchedThrough < timeline.known() || isCatchingUp());
        Outline.writeProgress(timeline, out);
        return true;
      }
      out.truncate(size);
      return false;
    } catch (UncheckedIOException e) {
      out.truncate(size);
      Item.LAGGING.begin(out).put(ticket);
      return true;
    }
  }

  /** Returns whether there were any, or too many others to search. */
  private boolean writeEvents(Saver out) {
    BlockCodec codec = new BlockCodec(after);
    int written = 0;
    if (interest.flags().isEmpty() || searchedThrough == timeline.known()) {
      searchedThrough = timeline.known();
    } else {
      EventCursor cursor = new BlockCursor(timeline, timeline.positionAt(searchedThrough));
      for (int left = MAX_EVENTS_SEARCHED; left > 0 && written < most && cursor.hasNext(); left--) {
        if (interest.covers(cursor)) {
          codec.writeEvent(cursor, out);
          written++;
        }
        cursor.skip();
      }
      searchedThrough = cursor.through();
    }
    codec.endEvents(out);
    changesSeen = interest.changes(timeline);
    return written > 0 || searchedThrough < timeline.known();
  }
}
