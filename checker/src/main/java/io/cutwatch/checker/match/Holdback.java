package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Puts a lane's changes in order. They come from many nodes, so a key's new holder can be heard of
 * a moment before the old one's release, and sorting that out takes many questions. Each change
 * therefore waits a little. No answer depends on it.
 */
final class Holdback {
  /** So many are drawn at a time. */
  static final int BATCH = 4096;

  /** This many mean a backlog, which comes in order. */
  private static final int MAX_HELD = 32_768;

  /** About how far apart the nodes hear of what hosts shipped at the same moment. */
  private static final long WAIT_NANOS = 4_000_000;

  private record Held(Change change, long sinceNanos) {}

  private final RunIndex run;
  private final Comparator<Held> order;
  private final Set<Key> keysDue = new HashSet<>();
  private final BitSet processesDue = new BitSet();
  private List<Held> held = new ArrayList<>();
  private long oldestNanos;
  private boolean restored;

  Holdback(RunIndex run, boolean byWall) {
    this.run = run;
    order = Comparator.comparingLong(each -> byWall ? each.change.wall() : each.change.time());
  }

  List<Change> held() {
    return new AbstractList<>() {
      @Override
      public Change get(int index) {
        return held.get(index).change;
      }

      @Override
      public int size() {
        return held.size();
      }
    };
  }

  /** Takes the changes, and gives them out again at the next exchange. */
  void takeBack(List<Change> changes) {
    add(changes, 0);
    restored = true;
  }

  /** Replaces changes that have just come with those that are due. */
  void exchange(List<Change> changes, long nowNanos, boolean hurry) {
    add(changes, nowNanos);
    boolean all = hurry || restored || held.size() >= MAX_HELD;
    restored = false;
    if (!held.isEmpty()) {
      long dueNanos = all ? nowNanos : run.catchUp(oldestNanos + WAIT_NANOS) - WAIT_NANOS;
      if (all || dueNanos - oldestNanos >= 0) {
        oldestNanos = nowNanos;
        release(changes, dueNanos, all);
      }
    }
  }

  private void add(List<Change> changes, long nowNanos) {
    oldestNanos = held.isEmpty() ? nowNanos : oldestNanos;
    changes.forEach(change -> held.add(new Held(change, nowNanos)));
    changes.clear();
  }

  /** A change that is due takes along the earlier ones of its process and of its key. */
  private void release(List<Change> due, long dueNanos, boolean all) {
    held.sort(order);
    keysDue.clear();
    processesDue.clear();
    List<Held> kept = new ArrayList<>();
    for (int i = held.size() - 1; i >= 0; i--) {
      Held each = held.get(i);
      int process = each.change.process().number();
      if (all
          || dueNanos - each.sinceNanos >= 0
          || processesDue.get(process)
          || keysDue.contains(each.change.key())) {
        processesDue.set(process);
        keysDue.add(each.change.key());
        due.add(each.change);
      } else {
        kept.add(each);
        oldestNanos = each.sinceNanos - oldestNanos < 0 ? each.sinceNanos : oldestNanos;
      }
    }
    Collections.reverse(due);
    Collections.reverse(kept);
    held = kept;
  }
}
