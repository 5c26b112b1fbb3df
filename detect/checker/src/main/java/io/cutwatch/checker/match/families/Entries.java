package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The intervals of each family, in the order in which they rose.
 *
 * <pre>
 * entry:  start, end, the greatest rank so far, the number of its copy during a collection, three words for
 *         {@link Skips}, a value for each part that is not fixed, the greatest number so far of each part
 *         that is ordered, and a deadline if ends have one
 * value:  the part's number, or else minus the address of its words
 * </pre>
 */
final class Entries {
  static final long OPEN = 0;

  /** For an end: the interval is in its key's track, which alone knows how it goes on. */
  static final long TRACKED = -1;

  private static final int END = 1;
  private static final int GREATEST_RANK = 2;
  private static final int COPY = 3;
  static final int SKIP = 4;
  private static final int VALUES = SKIP + Skips.WORDS;

  private final Scratch scratch;
  private final Allocator space;
  private final TailedLists lists;
  private final Prefetch newest;
  private final int[] freePlaces;
  private final int[] wordByPlace;
  private final int[] orderedPlaces;
  private final int[] greatestByPlace;
  private final boolean hasDeadlines;
  private final int width;
  private long copy = NULL;

  /** The first of the {@code ordered} places, if there is any, gives the rank. */
  Entries(Scratch scratch, Allocator space, Lookup lookup, int[] ordered, boolean hasDeadlines) {
    this.scratch = scratch;
    this.space = space;
    this.hasDeadlines = hasDeadlines;
    wordByPlace = new int[lookup.shape().size()];
    freePlaces = IntStream.range(0, wordByPlace.length).filter(at -> !lookup.fixes(at)).toArray();
    for (int i = 0; i < freePlaces.length; i++) {
      wordByPlace[freePlaces[i]] = VALUES + i;
    }
    orderedPlaces = ordered;
    greatestByPlace = new int[wordByPlace.length];
    int words = VALUES + freePlaces.length;
    for (int i = 0; i < ordered.length; i++) {
      greatestByPlace[ordered[i]] = i == 0 ? GREATEST_RANK : words++;
    }
    width = words + (hasDeadlines ? 1 : 0);
    newest = new Prefetch(scratch);
    lists = new TailedLists(scratch, space, width);
  }

  /** So many words of a family's row are this class's. */
  int headerWords() {
    return lists.headerWords();
  }

  long size(long family) {
    return family == NULL ? 0 : lists.size(family);
  }

  long at(long family, long index) {
    return lists.entry(family, index);
  }

  /** With the room after each. The addresses of the families may be wrong. */
  void prefetchNewest(Prefetch families) {
    for (int i = 0; i < families.size(); i++) {
      newest.add(lists.peekLast(families.address(i)));
    }
    newest.load(2 * width);
    newest.clear();
  }

  /** Adds an open interval, whose start is a {@link PackedPoint}. Returns its entry. */
  long add(long family, long start, Key[] parts, long rank) {
    long size = size(family);
    long last = size == 0 ? NULL : at(family, size - 1);
    long entry = lists.append(family, start);
    scratch.set(entry + GREATEST_RANK, last == NULL ? rank : Math.max(rank, greatestRank(last)));
    for (int place : freePlaces) {
      // Neighbours share a text, so that equal values show equal parts.
      boolean repeats = last != NULL && is(value(last, place), parts[place]);
      scratch.set(entry + wordByPlace[place], repeats ? value(last, place) : store(parts[place]));
    }
    for (int i = 1; i < orderedPlaces.length; i++) {
      int place = orderedPlaces[i];
      long before = last == NULL ? Long.MIN_VALUE : greatest(last, place);
      scratch.set(
          entry + greatestByPlace[place], Math.max(before, FamilyTable.numberOf(parts[place])));
    }
    return entry;
  }

  /** Of the family that is being collected, or NULL. */
  long copy() {
    return copy;
  }

  void copyTo(long family) {
    copy = family;
  }

  /** Adds it to the {@link #copy()}, where it ends when it does here. */
  void addToCopy(long entry, Key[] parts) {
    add(copy, start(entry), parts, greatestRank(entry));
    scratch.set(entry + COPY, size(copy));
    setEnd(entry, end(entry), deadline(entry));
  }

  private long store(Key part) {
    if (part.number() >= 0) {
      return part.number();
    }
    long words = space.allocate(Arena.NOTES, part.wordCount());
    for (int i = 0; i < part.wordCount(); i++) {
      scratch.set(words + i, part.word(i));
    }
    return -words;
  }

  long start(long entry) {
    return scratch.get(entry);
  }

  int timeline(long entry) {
    return PackedPoint.timeline(start(entry));
  }

  /** A time, {@link #OPEN} or {@link #TRACKED}. */
  long end(long entry) {
    return scratch.get(entry + END);
  }

  /** Of an entry that has ended. */
  long deadline(long entry) {
    return hasDeadlines ? scratch.get(entry + width - 1) : WallLimits.UNLIMITED;
  }

  void setEnd(long entry, long end, long deadline) {
    scratch.set(entry + END, end);
    if (hasDeadlines) {
      scratch.set(entry + width - 1, deadline);
    }
    long number = scratch.get(entry + COPY);
    if (number > 0) {
      setEnd(at(copy, number - 1), end, deadline);
    }
  }

  /** Of this entry and all before it. */
  long greatestRank(long entry) {
    return scratch.get(entry + GREATEST_RANK);
  }

  /** No entry up to this one has a greater {@link #number} at the place, which is ordered. */
  long greatest(long entry, int place) {
    return scratch.get(entry + greatestByPlace[place]);
  }

  /** The index of the first entry with this rank or a greater one. */
  long firstFrom(long family, long rank) {
    return Lists.gallop(0, size(family), index -> greatestRank(at(family, index)) < rank);
  }

  long value(long entry, int place) {
    return scratch.get(entry + wordByPlace[place]);
  }

  /** The part as an order sees it. */
  long number(long entry, int place) {
    long value = value(entry, place);
    return value >= 0 ? value : FamilyTable.numberOf(part(value));
  }

  boolean is(long value, Key part) {
    if (value >= 0 || part.number() >= 0) {
      return value == part.number();
    }
    // The first word is the length, so no word is read that the value lacks.
    for (int i = 0; i < part.wordCount(); i++) {
      if (scratch.get(i - value) != part.word(i)) {
        return false;
      }
    }
    return true;
  }

  boolean hasKey(long entry, Key[] parts) {
    for (int place : freePlaces) {
      if (!is(value(entry, place), parts[place])) {
        return false;
      }
    }
    return true;
  }

  Key part(long value) {
    if (value >= 0) {
      return Key.of(value);
    }
    long[] words = new long[Key.wordCount(scratch.get(-value))];
    Arrays.setAll(words, i -> scratch.get(i - value));
    return Key.ofWords(words);
  }

  /** All parts of the entry's key, given the fixed ones. */
  Key[] parts(long entry, Key[] fixed) {
    Key[] parts = fixed.clone();
    for (int place : freePlaces) {
      parts[place] = part(value(entry, place));
    }
    return parts;
  }
}
