package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.HistoryWriter.UNNUMBERED;

import java.util.Arrays;

/**
 * A vector clock: for each history that has had an event, the Lamport time of the latest one heard
 * of. It remembers when each entry last rose, so that the history and each channel can be told only
 * what is new to them (Singhal and Kshemkalyani). Not thread-safe.
 */
final class VectorClock {
  private final long ownId;
  private final HistorySink sink;
  private final PeerTable entries = new PeerTable();
  private long[] roseAt = new long[8];
  private long version;
  private long latestTime;
  private int ownIndex = PeerTable.ABSENT;

  /** The entries that rose since they were last recorded, each listed once. */
  private int[] unrecorded = new int[8];

  private boolean[] isUnrecorded = new boolean[8];
  private int unrecordedCount;

  /** Read without the lock. */
  private volatile int size;

  VectorClock(long ownId, HistorySink sink) {
    this.ownId = ownId;
    this.sink = sink;
  }

  int size() {
    return size;
  }

  /** Rises whenever an entry does. */
  long version() {
    return version;
  }

  /** The greatest entry. */
  long latestTime() {
    return latestTime;
  }

  long id(int index) {
    return entries.id(index);
  }

  long time(int index) {
    return entries.time(index);
  }

  boolean roseSince(int index, long oldVersion) {
    return roseAt[index] > oldVersion;
  }

  /** Finds or adds an entry. It is absent if the clock is full, or for an own event yet to come. */
  int indexFor(long id) {
    int index = entries.indexOf(id);
    if (index != PeerTable.ABSENT || id == ownId) {
      return index;
    }
    int keptForOwnEntry = ownIndex == PeerTable.ABSENT ? 1 : 0;
    return entries.size() + keptForOwnEntry < PeerTable.CAPACITY ? add(id) : PeerTable.ABSENT;
  }

  /** Takes in one entry of a stamp. Returns false if no true stamp could hold it. */
  boolean merge(int index, long time) {
    if (time <= entries.time(index)) {
      return true;
    }
    if (index == ownIndex) {
      return false;
    }
    raise(index, time);
    if (!isUnrecorded[index]) {
      isUnrecorded[index] = true;
      unrecorded[unrecordedCount++] = index;
    }
    return true;
  }

  void setOwnTime(long time) {
    if (ownIndex == PeerTable.ABSENT) {
      ownIndex = add(ownId);
    }
    raise(ownIndex, time);
  }

  /** Writes a HEARD for each entry that rose. Those that a gap swallows wait for the next time. */
  void record(HistoryWriter writer) {
    while (unrecordedCount > 0) {
      int index = unrecorded[unrecordedCount - 1];
      if (entries.number(index) == UNNUMBERED) {
        entries.setNumber(index, writer.writePeer(entries.id(index)));
      }
      if (!writer.heard(entries.number(index), entries.time(index), 0)) {
        writer.heard(UNNUMBERED, latestTime, 0); // The next event must still follow them all.
        return;
      }
      isUnrecorded[index] = false;
      unrecordedCount--;
    }
  }

  /** Has every entry recorded again. */
  void forgetWhatIsRecorded() {
    size = entries.size();
    unrecordedCount = 0;
    for (int index = 0; index < size; index++) {
      isUnrecorded[index] = entries.id(index) != ownId && entries.time(index) > 0;
      if (isUnrecorded[index]) {
        unrecorded[unrecordedCount++] = index;
      }
      raise(index, entries.time(index));
    }
  }

  private void raise(int index, long time) {
    entries.setTime(index, time);
    roseAt[index] = ++version;
    latestTime = Math.max(latestTime, time);
    sink.saveEntry(index, entries.id(index), time);
  }

  private int add(long id) {
    if (entries.size() == roseAt.length) {
      int capacity = 2 * roseAt.length;
      unrecorded = Arrays.copyOf(unrecorded, capacity);
      isUnrecorded = Arrays.copyOf(isUnrecorded, capacity);
      roseAt = Arrays.copyOf(roseAt, capacity);
    }
    int index = entries.add(id, UNNUMBERED);
    size = entries.size();
    return index;
  }
}
