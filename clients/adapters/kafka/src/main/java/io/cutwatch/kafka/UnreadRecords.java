package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that a process has taken out of their batches, and may not have read. To be handed a
 * record can itself be the news, so they are accepted before the process next changes a flag or
 * stamps. But a thread that takes several from one consumer and then goes back to read one was only
 * copying them: each is then accepted as it is read. Thread-safe.
 */
final class UnreadRecords {
  private static final int BETWEEN_SWEEPS = 10_000;

  /** A copy can outlive its consumer, so each probe has one of these, and keeps it alive. */
  private static final Map<Probe, WeakReference<UnreadRecords>> OF_PROBE = new WeakHashMap<>();

  /** One taking of a record. It keeps the stamp, and not the record's key and value. */
  static final class Taken {
    private final WeakReference<Object> record;
    private final RecordStamp stamp;
    private final long thread;
    private final long consumer;
    private final long turn;
    private volatile boolean copied;

    private Taken(Object record, RecordStamp stamp, long thread, long consumer, long turn) {
      this.record = new WeakReference<>(record);
      this.stamp = stamp;
      this.thread = thread;
      this.consumer = consumer;
      this.turn = turn;
    }

    boolean wasOnlyCopied() {
      return copied;
    }
  }

  private final NavigableSet<Taken> inHand =
      new TreeSet<>(
          Comparator.<Taken>comparingLong(taken -> taken.thread)
              .thenComparingLong(taken -> taken.consumer)
              .thenComparingLong(taken -> taken.turn));
  private long consumers;
  private long turns;
  private int sweepAt = BETWEEN_SWEEPS;
  private volatile boolean any;

  private UnreadRecords() {}

  static UnreadRecords of(Probe probe) {
    synchronized (OF_PROBE) {
      WeakReference<UnreadRecords> known = OF_PROBE.get(probe);
      UnreadRecords unread = known == null ? null : known.get();
      if (unread == null) {
        unread = new UnreadRecords();
        probe.beforeEachUse(unread::acceptAll);
        OF_PROBE.put(probe, new WeakReference<>(unread));
      }
      return unread;
    }
  }

  /** A number that tells one consumer's records from another's. */
  synchronized long newConsumer() {
    return consumers++;
  }

  /**
   * @param earlier the same record's last taking, which this one replaces
   */
  synchronized Taken take(
      Object record, RecordStamp stamp, long consumer, @Nullable Taken earlier) {
    if (earlier != null) {
      inHand.remove(earlier);
    }
    if (inHand.size() >= sweepAt) {
      acceptDiscarded();
    }
    Taken taken = new Taken(record, stamp, Thread.currentThread().getId(), consumer, turns++);
    inHand.add(taken);
    any = true;
    return taken;
  }

  /** Call this once the record has been accepted for its first reading. */
  synchronized void read(Taken taken) {
    inHand.remove(taken);
    if (taken.thread == Thread.currentThread().getId()) {
      for (Taken later = inHand.higher(taken);
          later != null && later.thread == taken.thread && later.consumer == taken.consumer;
          later = inHand.higher(taken)) {
        later.copied = true;
        inHand.remove(later);
      }
    }
    any = !inHand.isEmpty();
  }

  /** Nobody can read these any more, and a process that only skips records must not fill up. */
  private void acceptDiscarded() {
    for (Iterator<Taken> all = inHand.iterator(); all.hasNext(); ) {
      Taken taken = all.next();
      if (taken.record.refersTo(null)) {
        taken.stamp.accept();
        all.remove();
      }
    }
    sweepAt = inHand.size() + BETWEEN_SWEEPS;
  }

  private void acceptAll() {
    if (any) {
      synchronized (this) {
        inHand.forEach(taken -> taken.stamp.accept());
        inHand.clear();
        sweepAt = BETWEEN_SWEEPS;
        any = false;
      }
    }
  }
}
