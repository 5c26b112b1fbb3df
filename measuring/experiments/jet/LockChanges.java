package io.cutwatch.benchmarks.checker;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The changes of the flag {@code lock} in a recording, with the vector clocks that its messages
 * would have carried. A clock has an entry for each process that locks, which counts its changes.
 */
final class LockChanges {
  /**
   * @param micros how far into the run it was made, and never before its causes
   * @param clock null for a fall
   */
  record Change(long micros, long key, int holder, int interval, int count, int[] clock) {}

  /** How many of its latest clocks a process keeps for messages that are still on their way. */
  private static final int KEPT = 1 << 14;

  final List<String> holders = new ArrayList<>();

  /** In an order in which they could have happened. */
  final List<Change> changes = new ArrayList<>();

  private final Recording recording;
  private final Map<Long, Reader> readers = new HashMap<>();
  private final List<List<Change>> byHolder = new ArrayList<>();

  LockChanges(Recording recording, List<byte[]> histories) {
    this.recording = recording;
    for (int place = 0; place < histories.size(); place++) {
      readers.put(recording.histories().get(place).id(), new Reader(place, histories.get(place)));
    }
    var byTime = new PriorityQueue<Reader>(Comparator.comparingLong(each -> each.records.time()));
    for (Reader reader : readers.values()) {
      reader.remember(new int[holders.size()]);
      if (reader.advance()) {
        byTime.add(reader);
      }
    }
    for (Reader next = byTime.poll(); next != null; next = byTime.poll()) {
      next.apply();
      if (next.advance()) {
        byTime.add(next);
      }
    }
    changes.sort(Comparator.comparingLong(Change::micros));
    readers.clear();
  }

  private final class Reader {
    final HistoryDecoder records = new HistoryDecoder();
    private final int place;
    private final List<Reader> peers = new ArrayList<>();
    private final List<String> flags = new ArrayList<>();
    private final Map<Long, Integer> intervals = new HashMap<>();
    private final long[] times = new long[KEPT];
    private final int[][] clocks = new int[KEPT][];
    private int remembered;
    private int holder = -1;
    private int type;
    private long micros;

    Reader(int place, byte[] history) {
      this.place = place;
      records.feed(history, 0, history.length);
      while (holder < 0 && advance()) {
        if (type != HistoryDecoder.HEARD) {
          holder = holders.size();
          holders.add(recording.histories().get(place).process());
          byHolder.add(new ArrayList<>());
        }
      }
      peers.clear();
      flags.clear();
      records.reset();
      records.feed(history, 0, history.length);
    }

    /** Moves to the next receive or change of a lock. */
    boolean advance() {
      while ((type = records.next()) != HistoryDecoder.INCOMPLETE) {
        boolean isKeyed = type == HistoryFormat.RAISE_KEY || type == HistoryFormat.LOWER_KEY;
        if (type == HistoryFormat.PEER) {
          peers.add(readers.get(records.id()));
        } else if (type == HistoryFormat.FLAG) {
          flags.add(records.text());
        } else if (type == HistoryDecoder.HEARD
            || (isKeyed && flags.get((int) records.argument()).equals("lock"))) {
          return true;
        }
      }
      return false;
    }

    void apply() {
      int[] clock = clocks[(remembered - 1) % KEPT].clone();
      if (type == HistoryDecoder.HEARD) {
        int[] heard = peers.get((int) records.argument()).clockAt(records.sentAt());
        Arrays.setAll(clock, i -> Math.max(clock[i], heard[i]));
      } else {
        change(clock);
      }
      remember(clock);
    }

    private void change(int[] clock) {
      while (recording.lengthAfter(place, micros) < records.offset()) {
        micros += recording.shipmentMicros();
      }
      for (int other = 0; other < clock.length; other++) {
        if (clock[other] > 0) {
          micros = Math.max(micros, byHolder.get(other).get(clock[other] - 1).micros());
        }
      }
      boolean rises = type == HistoryFormat.RAISE_KEY;
      long key = records.keyNumber();
      int interval = intervals.merge(key, rises ? 1 : 0, Integer::sum);
      var change = new Change(micros, key, holder, interval, ++clock[holder], rises ? clock : null);
      changes.add(change);
      byHolder.get(holder).add(change);
    }

    void remember(int[] clock) {
      times[remembered % KEPT] = records.time();
      clocks[remembered++ % KEPT] = clock;
    }

    private int[] clockAt(long time) {
      int low = Math.max(0, remembered - KEPT);
      if (times[low % KEPT] > time) {
        throw new IllegalStateException("a message was on its way for too long");
      }
      for (int high = remembered; high - low > 1; ) {
        int middle = (low + high) >>> 1;
        if (times[middle % KEPT] <= time) {
          low = middle;
        } else {
          high = middle;
        }
      }
      return clocks[low % KEPT];
    }
  }
}
