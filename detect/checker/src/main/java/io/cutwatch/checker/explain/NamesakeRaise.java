package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Seeks the moment at which another process of the same name ended an outage, or may have. */
final class NamesakeRaise {
  static final long NONE = Long.MAX_VALUE;

  private final RunIndex run;
  private final Part part;
  private final long heldUntil;
  private final Deque<Timeline> namesakes = new ArrayDeque<>();
  private @Nullable EventCursor cursor;
  private long eventsLeft;
  private long first = NONE;

  /** The outage is known to have lasted until the wall time {@code heldUntil}. */
  NamesakeRaise(RunIndex run, Timeline own, Part part, long heldUntil, long maxEvents) {
    this.run = run;
    this.part = part;
    this.heldUntil = heldUntil;
    eventsLeft = maxEvents;
    run.named(own.process()).stream().filter(other -> other != own).forEach(namesakes::add);
  }

  /** Looks at one event. False once {@link #micros} is known. */
  boolean advance() {
    Timeline other = namesakes.peek();
    if (other == null) {
      return false;
    }
    if (--eventsLeft < 0 || other.lossCause() != null || part.hasComparisons()) {
      first = heldUntil;
      namesakes.clear();
      return false;
    }
    cursor = cursor == null ? new EventCursor(other, 0) : cursor;
    if (cursor.hasNext() && other.lastAliveWall() >= heldUntil) {
      long wall = other.wallAt(cursor.time());
      if (wall < heldUntil || !mayEndIt(cursor)) {
        cursor.skip();
        return true;
      }
      first = Math.min(first, wall);
    }
    namesakes.remove();
    cursor = null;
    return true;
  }

  private boolean mayEndIt(EventCursor event) {
    return event.splits()
        ? event.opensGap()
        : part.isEndedBy(event, run.flagNames()) || part.mayBeEndedBy(event, run.flagNames());
  }

  long micros() {
    return first;
  }
}
