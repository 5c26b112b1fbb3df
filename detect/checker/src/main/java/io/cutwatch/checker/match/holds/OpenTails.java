package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/** Finds the open holds of those {@link KeyRows} that have too many tails to look through. */
final class OpenTails {
  /** One process's flag in a row. Its open holds form a ring. */
  record Flag(long row, int timeline, long key) {
    long hash() {
      return Hashes.mix(Hashes.mix(Hashes.mix(row) + timeline) + key);
    }

    long hash(long number) {
      return Hashes.mix(hash() + number);
    }
  }

  private static final int ROW = 0;
  private static final int TIMELINE = 1;
  private static final int KEY = 2;
  private static final int NUMBER = 3;
  private static final int TAIL = 4;
  private static final int PREVIOUS = 5;

  /** In a free entry, the next free one. */
  private static final int NEXT = 6;

  private static final int WORDS = 7;

  private final Scratch scratch;
  private final HashIndex byNumber;

  /** One entry of each ring. */
  private final HashIndex byFlag;

  private long firstFree;

  OpenTails(Scratch scratch) {
    this.scratch = scratch;
    byNumber = new HashIndex(scratch);
    byFlag = new HashIndex(scratch);
  }

  /** The tail of any of the flag's holds, or -1. */
  int any(Flag flag) {
    return tailOf(ringOf(flag));
  }

  /** The tail of the hold with this number, or -1. */
  int numbered(Flag flag, long number) {
    return tailOf(
        byNumber.find(
            flag.hash(number),
            entry -> isOf(flag, entry) && scratch.get(entry + NUMBER) == number));
  }

  void add(Flag flag, long number, int tail) {
    long entry = firstFree;
    if (entry == NULL) {
      entry = scratch.allocate(Arena.GROUPS, WORDS);
    } else {
      firstFree = scratch.get(entry + NEXT);
    }
    scratch.set(entry + ROW, flag.row);
    scratch.set(entry + TIMELINE, flag.timeline);
    scratch.set(entry + KEY, flag.key);
    scratch.set(entry + NUMBER, number);
    scratch.set(entry + TAIL, tail);
    byNumber.add(flag.hash(number), entry);
    long ring = ringOf(flag);
    if (ring == NULL) {
      byFlag.add(flag.hash(), entry);
      link(entry, entry);
    } else {
      link(scratch.get(ring + PREVIOUS), entry);
      link(entry, ring);
    }
  }

  void move(Flag flag, long number, int from, int to) {
    scratch.set(entryOf(flag, number, from) + TAIL, to);
  }

  void remove(Flag flag, long number, int tail) {
    long entry = entryOf(flag, number, tail);
    long next = scratch.get(entry + NEXT);
    byNumber.remove(flag.hash(number), entry);
    if (ringOf(flag) == entry) {
      byFlag.remove(flag.hash(), entry);
      if (next != entry) {
        byFlag.add(flag.hash(), next);
      }
    }
    link(scratch.get(entry + PREVIOUS), next);
    scratch.set(entry + NEXT, firstFree);
    firstFree = entry;
  }

  private void link(long entry, long next) {
    scratch.set(entry + NEXT, next);
    scratch.set(next + PREVIOUS, entry);
  }

  private long ringOf(Flag flag) {
    return byFlag.find(flag.hash(), entry -> isOf(flag, entry));
  }

  private long entryOf(Flag flag, long number, int tail) {
    return byNumber.find(flag.hash(number), entry -> isOf(flag, entry) && tailOf(entry) == tail);
  }

  private boolean isOf(Flag flag, long entry) {
    return scratch.get(entry + ROW) == flag.row
        && scratch.get(entry + TIMELINE) == flag.timeline
        && scratch.get(entry + KEY) == flag.key;
  }

  private int tailOf(long entry) {
    return entry == NULL ? -1 : (int) scratch.get(entry + TAIL);
  }

  void save(Saver out) {
    byNumber.save(out);
    byFlag.save(out);
    out.put(firstFree);
  }

  void load(Loader in) {
    byNumber.load(in);
    byFlag.load(in);
    firstFree = in.nextLong();
  }
}
