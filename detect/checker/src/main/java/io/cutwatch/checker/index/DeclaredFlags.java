package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The flags that one history has declared, and how often each has changed. Its size depends on that
 * history alone, and not on the names that the rest of the run uses.
 */
final class DeclaredFlags {
  /** A name's plain flag, then how often it was raised and lowered, without a key and with one. */
  private static final int WORDS_PER_NAME = 5;

  /** So many are found sooner with no hash table, which is two more cache misses. */
  private static final int FEW_NAMES = 8;

  private static final int UNDECLARED = -1;

  /** A {@link RunIndex.FirstRaise}, and as much again for the copies that a snapshot makes. */
  static final long BYTES_PER_FIRST_RAISE = 80;

  /** A snapshot packs a number and its counters into about 6 bytes, and has several buffers. */
  private static final long SNAPSHOT_BYTES_PER_NUMBER = 24;

  /** Each name has a <em>place</em> here, in the order in which it was first declared. */
  private long[] names = {};

  private int nameCount;

  /** By plain flag, unless they are few. */
  private @Nullable Int2IntHashMap places;

  /** A restart declares a name again. Until then this is null, and each number is its place. */
  private int @Nullable [] placeByNumber;

  private int count;
  private boolean hasFallBeforeRaise;

  int count() {
    return count;
  }

  long heapBytes() {
    long ints =
        (places == null ? 0 : 2L * places.capacity())
            + (placeByNumber == null ? 0 : placeByNumber.length);
    return Integer.BYTES * ints
        + (long) Long.BYTES * names.length
        + SNAPSHOT_BYTES_PER_NUMBER * count;
  }

  void add(int flag) {
    int place = placeOf(flag);
    place = place == UNDECLARED ? addName(flag) : place;
    if (placeByNumber == null && place != count) {
      placeByNumber = IntStream.range(0, count).toArray();
    }
    if (placeByNumber != null) {
      if (count == placeByNumber.length) {
        placeByNumber = Arrays.copyOf(placeByNumber, count + count / 4 + 2);
      }
      placeByNumber[count] = place;
    }
    count++;
  }

  private int addName(int flag) {
    if (WORDS_PER_NAME * nameCount == names.length) {
      names = Arrays.copyOf(names, WORDS_PER_NAME * (nameCount + nameCount / 4 + 2));
    }
    names[WORDS_PER_NAME * nameCount] = flag;
    if (++nameCount > FEW_NAMES) {
      places = places == null ? new Int2IntHashMap(UNDECLARED) : places;
      for (int place = places.size(); place < nameCount; place++) {
        places.put((int) names[WORDS_PER_NAME * place], place);
      }
    }
    return nameCount - 1;
  }

  private int placeOf(int plainFlag) {
    if (places != null) {
      return places.get(plainFlag);
    }
    int place = nameCount - 1;
    while (place != UNDECLARED && names[WORDS_PER_NAME * place] != plainFlag) {
      place--;
    }
    return place;
  }

  private int placeOfNumber(int number) {
    return placeByNumber == null ? number : placeByNumber[number];
  }

  /** The plain flag that has this number in the history. */
  int flag(int number) {
    return (int) names[WORDS_PER_NAME * placeOfNumber(number)];
  }

  /** Loads what a change of this flag needs into the processor's cache. */
  long touch(int number) {
    int at = WORDS_PER_NAME * placeOfNumber(number);
    return names[at] + names[at + WORDS_PER_NAME - 1];
  }

  boolean has(int plainFlag) {
    return placeOf(plainFlag) != UNDECLARED;
  }

  /** Returns whether it is the first change of its kind. */
  boolean countChange(int number, boolean keyed, boolean raised) {
    int place = placeOfNumber(number);
    if (names[counter(place, keyed, true)] == 0 && !raised) {
      hasFallBeforeRaise = true;
    }
    return names[counter(place, keyed, raised)]++ == 0;
  }

  /** Counts a change unless it is the first of its {@link #kindOf kind}. Returns whether it did. */
  boolean countRepeat(int number, int kind) {
    int at = WORDS_PER_NAME * placeOfNumber(number) + 1 + kind;
    if (names[at] == 0) {
      return false;
    }
    names[at]++;
    return true;
  }

  boolean hasFallBeforeRaise() {
    return hasFallBeforeRaise;
  }

  long changeCount(int flag, boolean raised) {
    int place = placeOf(flag & ~1);
    return place == UNDECLARED ? 0 : names[counter(place, FlagNames.isKeyed(flag), raised)];
  }

  private static int counter(int place, boolean keyed, boolean raised) {
    return WORDS_PER_NAME * place + 1 + kindOf(keyed, raised);
  }

  static int kindOf(boolean keyed, boolean raised) {
    return (keyed ? 2 : 0) + (raised ? 0 : 1);
  }

  void save(Saver out) {
    out.put(IntStream.range(0, count).map(this::flag).toArray(), count);
    out.put(names, WORDS_PER_NAME * nameCount).put(hasFallBeforeRaise);
  }

  void load(Loader in) {
    Arrays.stream(in.nextInts()).forEach(this::add);
    names = Arrays.copyOf(in.nextLongs(), names.length);
    hasFallBeforeRaise = in.nextBoolean();
  }
}
