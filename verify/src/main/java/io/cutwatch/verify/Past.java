package io.cutwatch.verify;

import static io.cutwatch.history.HistoryDecoder.HEARD;
import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.SKIP;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The causal past of some points, as a Lamport time for each history. Each history is read once,
 * from its start up to that time, and whatever it had heard by then raises the others.
 */
final class Past {
  private final Map<Long, Long> reached = new HashMap<>();
  private final Map<Long, Long> damagedAt = new HashMap<>();
  private long hiddenUpTo;

  /**
   * @param points a Lamport time for each of some histories
   * @param transitive false to read only those histories, which is enough for vector stamps
   */
  Past(StoredRun run, Map<Long, Long> points, boolean transitive) {
    reached.putAll(points);
    Map<Long, Cursor> cursors = new HashMap<>();
    Set<Long> behind = new LinkedHashSet<>(points.keySet());
    while (!behind.isEmpty()) {
      long history = behind.iterator().next();
      behind.remove(history);
      long upTo = transitive ? reached(history) : points.getOrDefault(history, 0L);
      Cursor cursor =
          transitive
              ? cursors.computeIfAbsent(history, id -> new Cursor(run, id))
              : new Cursor(run, history);
      read(history, cursor, upTo, transitive ? behind : new HashSet<>());
    }
  }

  private void read(long history, Cursor cursor, long upTo, Set<Long> raised) {
    for (; cursor.hasRecord(); cursor.next()) {
      int type = cursor.type();
      long time = type == HEARD ? cursor.record.heardAt() : cursor.record.time();
      if (type == SKIP && cursor.timeBefore() < upTo) {
        missing(history, Math.min(time, upTo));
      }
      if (time > upTo) {
        return;
      }
      if (type == DAMAGE) {
        damagedAt.put(history, time);
      } else if (type == HEARD && cursor.record.sentAt() > reached(cursor.peer())) {
        reached.put(cursor.peer(), cursor.record.sentAt());
        raised.add(cursor.peer());
      }
    }
    if (cursor.record.time() < upTo) {
      missing(history, upTo);
    }
  }

  /** A missing record has heard only what is older than itself, and it may be a DAMAGE. */
  private void missing(long history, long upTo) {
    hiddenUpTo = Math.max(hiddenUpTo, upTo - 1);
    damagedAt.put(history, upTo);
  }

  /** The latest time of the history that is known to be in this past. */
  long reached(long history) {
    return reached.getOrDefault(history, 0L);
  }

  /** With direct stamps, missing records may bring any history up to this time into this past. */
  long hiddenUpTo() {
    return hiddenUpTo;
  }

  /** Whether this past has every event of the other that is, or may be, an unreadable stamp. */
  boolean hasAllDamageOf(Past other) {
    return other.damagedAt.entrySet().stream()
        .allMatch(damage -> reached(damage.getKey()) >= damage.getValue());
  }
}
