package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * The flags that one history has declared, and how often each has changed. Its size depends on that
 * history alone, and not on the names that the rest of the run uses.
 */
final class DeclaredFlags {
  /** A name is raised and lowered, without a key and with one. */
  private static final int COUNTERS_PER_NAME = 4;

  private static final int UNDECLARED = -1;

  /** A {@link RunIndex.FirstRaise}, and as much again for the copies that a snapshot makes. */
  static final long BYTES_PER_FIRST_RAISE = 80;

  /** A snapshot packs a number and its counters into about 6 bytes, and has several buffers. */
  private static final long SNAPSHOT_BYTES_PER_NUMBER = 24;

  /** By plain flag. A restart declares a name again, and both numbers then have one place. */
  private final Int2IntHashMap places = new Int2IntHashMap(UNDECLARED);

  private int[] placeByNumber = {};
  private int[] flagByPlace = {};
  private long[] changes = {};
  private int count;
  private boolean hasFallBeforeRaise;

  int count() {
    return count;
  }

  long heapBytes() {
    long ints = 2L * places.capacity() + placeByNumber.length + flagByPlace.length;
    return Integer.BYTES * ints
        + (long) Long.BYTES * changes.length
        + SNAPSHOT_BYTES_PER_NUMBER * count;
  }

  /** How many of its flags, plain or keyed, have been raised. */
  long raisedFlags() {
    return IntStream.range(0, changes.length / 2).filter(pair -> changes[2 * pair] > 0).count();
  }

  void add(int flag) {
    int place = places.get(flag);
    if (place == UNDECLARED) {
      place = places.size();
      places.put(flag, place);
      if (place == flagByPlace.length) {
        flagByPlace = Arrays.copyOf(flagByPlace, place + place / 4 + 2);
        changes = Arrays.copyOf(changes, COUNTERS_PER_NAME * flagByPlace.length);
      }
      flagByPlace[place] = flag;
    }
    if (count == placeByNumber.length) {
      placeByNumber = Arrays.copyOf(placeByNumber, count + count / 4 + 2);
    }
    placeByNumber[count++] = place;
  }

  /** The plain flag that has this number in the history. */
  int flag(int number) {
    return flagByPlace[placeByNumber[number]];
  }

  boolean has(int plainFlag) {
    return places.containsKey(plainFlag);
  }

  /** Returns whether it is the first change of its kind. */
  boolean countChange(int number, boolean keyed, boolean raised) {
    int place = placeByNumber[number];
    hasFallBeforeRaise |= !raised && changes[counter(place, keyed, true)] == 0;
    return changes[counter(place, keyed, raised)]++ == 0;
  }

  boolean hasFallBeforeRaise() {
    return hasFallBeforeRaise;
  }

  long changeCount(int flag, boolean raised) {
    int place = places.get(flag & ~1);
    return place == UNDECLARED ? 0 : changes[counter(place, FlagNames.isKeyed(flag), raised)];
  }

  private static int counter(int place, boolean keyed, boolean raised) {
    return COUNTERS_PER_NAME * place + (keyed ? 2 : 0) + (raised ? 0 : 1);
  }

  void save(Saver out) {
    out.put(IntStream.range(0, count).map(this::flag).toArray(), count);
    out.put(changes, COUNTERS_PER_NAME * places.size()).put(hasFallBeforeRaise);
  }

  void load(Loader in) {
    Arrays.stream(in.nextInts()).forEach(this::add);
    changes = Arrays.copyOf(in.nextLongs(), changes.length);
    hasFallBeforeRaise = in.nextBoolean();
  }
}
