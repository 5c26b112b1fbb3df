package io.cutwatch.checker.match;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one process that a share has yet to take, from when it first raised one of the
 * flags. While the share keeps up they come from the index's logs. Otherwise the feed scans the
 * history for those that follow, so that they wait on disk.
 */
final class Feed {
  private static final Comparator<Change> IN_ORDER = Comparator.comparingLong(Change::position);

  final int number;
  final Timeline timeline;

  /** While it scans, it is after the last change that was added. */
  final EventCursor cursor;

  boolean scanning = true;

  /** It is in one of its merger's heaps. */
  boolean queued;

  private final HeldChanges held;
  private int first = HeldChanges.NONE;
  private int last;
  private boolean unsorted;

  /** Changes up to this position have been added, or are of no interest. */
  private long position;

  private long lastAdded;

  Feed(int number, FirstRaise raise, HeldChanges held) {
    this.number = number;
    this.held = held;
    timeline = raise.timeline();
    cursor = EventCursor.after(timeline, raise.time() - 1);
  }

  /** Each log is in order, but a process's changes may be in several. Call {@link #sort} then. */
  void add(Change change) {
    unsorted |= change.position() < lastAdded;
    lastAdded = change.position();
    position = Math.max(position, lastAdded);
    last = held.add(first == HeldChanges.NONE ? HeldChanges.NONE : last, change);
    first = first == HeldChanges.NONE ? last : first;
  }

  void sort() {
    if (unsorted) {
      List<Change> changes = new ArrayList<>();
      for (; first != HeldChanges.NONE; removeHead()) {
        changes.add(held.get(first));
      }
      changes.sort(IN_ORDER);
      changes.forEach(this::add);
      unsorted = false;
    }
  }

  /** Scans from now on. No change after those it has, and before this position, is of interest. */
  void scanFrom(long firstOfInterest) {
    cursor.skipThrough(Math.max(position, firstOfInterest - 1));
    scanning = true;
  }

  /** Null if it has none at hand, though it may be scanning. */
  @Nullable Change head() {
    return first == HeldChanges.NONE ? null : held.get(first);
  }

  void removeHead() {
    first = held.remove(first);
  }

  /** Every change up to this time has been taken. */
  long through() {
    Change head = head();
    return head != null ? head.time() - 1 : scanning ? cursor.through() : timeline.known();
  }

  /** A cursor from which a scan would give all that it has yet to give. */
  EventCursor rest() {
    Change head = head();
    if (head != null) {
      return new EventCursor(timeline, head.position() - 1);
    }
    if (!scanning) {
      cursor.skipAll();
    }
    return cursor;
  }
}
