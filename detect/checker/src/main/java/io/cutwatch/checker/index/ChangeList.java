package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * A page's events, sorted by flag and then by bucket of keys. Those that change no flag are under
 * {@link FlagNames#NONE}. A <em>run</em> has one flag and bucket, and each process's events in
 * their order.
 *
 * <pre>
 * run:    flag and bucket, the words of its keys' texts, how many entries; the latest time;
 *         then the entries
 * entry:  the timeline, the key's route but for its bucket, how far before the entry its event lies
 * </pre>
 */
final class ChangeList {
  private static final int LATEST_TIME = 1;
  private static final int HEADER_WORDS = 2;

  private final long[] words;
  private final int end;

  /** The {@link PageRing place} of the array's first word. */
  private final long origin;

  private int at;

  /** Starts at the first run of the list that has so many words from this place on. */
  ChangeList(PageRing ring, long place, int length) {
    words = ring.frame(place);
    at = PageRing.offset(place);
    end = at + length;
    origin = PageRing.place(place, -at, 0);
  }

  /** Sorts the events of one page. */
  static final class Writer {
    private final RadixSort sort = new RadixSort();

    // For each event, its run's key; and its entry, but with its offset for its distance.
    private long[] keys = {};
    private long[] entries = {};
    private int count;

    /** {@code route} is 0 for an event with no key. */
    void add(int timeline, int offset, int flag, int route) {
      if (count == keys.length) {
        keys = Arrays.copyOf(keys, 2 * count + 2);
        entries = Arrays.copyOf(entries, keys.length);
      }
      keys[count] = (long) flag * ChangeLogs.BUCKETS + route % ChangeLogs.BUCKETS;
      long rest = route / ChangeLogs.BUCKETS;
      entries[count++] = PackedPoint.of(timeline, rest << Character.SIZE | offset);
    }

    /** Adds the list to the draft that has the events. */
    void write(Draft draft) {
      sort.reset(count);
      sort.sortBy(keys);
      int first = draft.extend((HEADER_WORDS + 1) * count);
      draft.size = writeRuns(draft.words, first);
      count = 0;
    }

    /** Returns where they end. */
    private int writeRuns(long[] out, int first) {
      int at = first;
      for (int next = 0; next < count; ) {
        long key = keys[sort.indexAt(next)];
        int header = at;
        int last = Math.min(count, next + PageRing.MAX_COUNT);
        long latest = 0;
        long textWords = 0;
        for (at += HEADER_WORDS; next < last && keys[sort.indexAt(next)] == key; next++, at++) {
          long entry = entries[sort.indexAt(next)];
          int offset = (char) entry;
          out[at] = entry - offset + (at - offset);
          long lead = latest - EventRow.timeIn(out[offset]);
          latest -= lead & (lead >> (Long.SIZE - 1));
          textWords += EventRow.textWordsAt(out, offset);
        }
        out[header] = key << Integer.SIZE | textWords << Byte.SIZE | (at - header - HEADER_WORDS);
        out[header + LATEST_TIME] = latest;
      }
      return at;
    }
  }

  /** The bits of a {@link Key#route} that best tell keys of one bucket apart. */
  static int print(int route) {
    return (char) (route / ChangeLogs.BUCKETS);
  }

  static int timelineAt(long[] words, int entry) {
    return PackedPoint.timeline(words[entry]);
  }

  /** The key's {@link Key#route}, divided by the number of buckets. */
  static int restOfRouteAt(long[] words, int entry) {
    return (int) (PackedPoint.time(words[entry]) >>> Character.SIZE);
  }

  /** Only its getters are of use. */
  static EventRow eventAt(long[] words, int entry) {
    return new EventRow(words, entry - (char) words[entry], entry);
  }

  boolean hasRun() {
    return at < end;
  }

  void nextRun() {
    at = entry(count());
  }

  private int key() {
    return (int) (words[at] >>> Integer.SIZE);
  }

  int flag() {
    return key() / ChangeLogs.BUCKETS;
  }

  int bucket() {
    return key() % ChangeLogs.BUCKETS;
  }

  int count() {
    return (int) words[at] & PageRing.MAX_COUNT;
  }

  long latestTime() {
    return words[at + LATEST_TIME];
  }

  int textWords() {
    return (int) words[at] >>> Byte.SIZE;
  }

  private int entry(int index) {
    return at + HEADER_WORDS + index;
  }

  /** Of so many of the run's entries, from this one on. */
  long place(int index, int count) {
    return PageRing.place(origin, entry(index), count);
  }

  int timeline(int index) {
    return timelineAt(words, entry(index));
  }

  int printOf(int index) {
    return (char) restOfRouteAt(words, entry(index));
  }

  EventRow event(int index) {
    return eventAt(words, entry(index));
  }
}
