package io.cutwatch.probe.internal;

import java.nio.ByteBuffer;

/**
 * The bits of a direct stamp, which is two little-endian words. A clock is time * 2 + taint.
 *
 * <pre>
 * bytes 0-5    history id
 *       6-11   field. Tagged: 1 | size (2 bits) | run's tag | clock (13 + 8 * size bits)
 *                     Keyed:  0 | clock (47 bits)
 *       12-15  check: the high half of the hash of bytes 0-11
 * </pre>
 *
 * A tagged stamp's check has the same seed in every run, so any receiver can tell it from damage.
 * The tag fills the bits that the clock does not need yet. A clock that leaves no room for one is
 * sent keyed: its check is seeded with the run's key. See journal/other-runs-stamps.md.
 */
public final class DirectStamp {
  static final int BYTES = 16;

  /** What {@link #clock} returns for a stamp that fails its check. */
  static final long DAMAGED = -1;

  /** What {@link #clock} returns for a sound stamp with another run's tag. */
  static final long OTHER_RUN = -2;

  private static final int CHECKED_BYTES = 12;
  private static final int ID_BITS = 48;
  private static final int LOW_FIELD_BITS = Long.SIZE - ID_BITS;
  private static final long LOW_HALF = 0xffff_ffffL;
  private static final long TAGGED = 1L << 47;
  private static final long TAGGED_SEED = 3;
  private static final int SIZE_SHIFT = 45;
  private static final int MAX_SIZE = 3;
  private static final int LEAST_CLOCK_BITS = 13;
  private static final long TAG_AND_CLOCK = (1L << SIZE_SHIFT) - 1;

  /** The most bits of a clock that leave room for a tag. */
  static final int TAGGED_CLOCK_BITS = LEAST_CLOCK_BITS + Byte.SIZE * MAX_SIZE;

  private static final long FORM_0 = form(0);
  private static final long FORM_1 = form(1);
  private static final long FORM_2 = form(2);
  private static final long FORM_3 = form(3);

  private DirectStamp() {}

  static long field(long key, long clock) {
    return clock >>> TAGGED_CLOCK_BITS == 0 ? taggedField(key, clock) : clock;
  }

  static long taggedField(long key, long clock) {
    return ((key | ~TAG_AND_CLOCK) & formFor(clock)) | clock;
  }

  private static long formFor(long clock) {
    return clock < 1L << (LEAST_CLOCK_BITS + Byte.SIZE) ? smallForm(clock) : largeForm(clock);
  }

  private static long smallForm(long clock) {
    return clock < 1L << LEAST_CLOCK_BITS ? FORM_0 : FORM_1;
  }

  private static long largeForm(long clock) {
    return clock < 1L << (LEAST_CLOCK_BITS + 2 * Byte.SIZE) ? FORM_2 : FORM_3;
  }

  /** Appends the stamp that this history would send at this clock. */
  public static void put(ByteBuffer into, long key, long id, long clock) {
    long field = field(key, clock);
    long first = firstWord(id, field);
    int at = into.position();
    LittleEndian.putWord(into, at, first);
    LittleEndian.putWord(into, at + Long.BYTES, secondWord(field, check(key, first, field)));
    into.position(at + BYTES);
  }

  static long firstWord(long id, long field) {
    return id | (field << ID_BITS);
  }

  /** The check is in the high half of its argument, whose low half is ignored. */
  static long secondWord(long field, long check) {
    return (field >>> LOW_FIELD_BITS) | (check & ~LOW_HALF);
  }

  /** {@link Hash#of} over the id and the field, with the result left in the high half. */
  static long check(long key, long first, long field) {
    return hash(seed(key, field), first, field >>> LOW_FIELD_BITS) & ~LOW_HALF;
  }

  static long taggedCheck(long first, long field) {
    return hash(TAGGED_SEED, first, field >>> LOW_FIELD_BITS) & ~LOW_HALF;
  }

  /** The clock that a stamp shows to the run of this key, or a negative reason why it has none. */
  static long clock(long key, long first, long second) {
    long field = fieldOf(first, second);
    if ((second & ~LOW_HALF) != check(key, first, field)) {
      return DAMAGED;
    }
    if (field < TAGGED) {
      return field;
    }
    long tagMask = tagMaskOf(field);
    return otherTag(field, key, tagMask) == 0 ? untagged(field, tagMask) : OTHER_RUN;
  }

  static long fieldOf(long first, long second) {
    return (first >>> ID_BITS) | ((second & LOW_HALF) << LOW_FIELD_BITS);
  }

  /** 0 if the check is the one that a tagged stamp would have. */
  static long failsAsTagged(long first, long second) {
    return (hash(TAGGED_SEED, first, second & LOW_HALF) ^ second) >>> Integer.SIZE;
  }

  static long tagMaskOf(long field) {
    return tagMask((int) (field >>> SIZE_SHIFT) & MAX_SIZE);
  }

  /** 0 if the field is tagged, and with this run's tag. */
  static long otherTag(long field, long key, long tagMask) {
    return (field ^ (key | TAGGED)) & (tagMask | TAGGED);
  }

  static long untagged(long field, long tagMask) {
    return field & TAG_AND_CLOCK & ~tagMask;
  }

  /** A tagged field of this size, with ones for its tag and no clock. */
  private static long form(int size) {
    return TAGGED | ((long) size << SIZE_SHIFT) | tagMask(size);
  }

  private static long seed(long key, long field) {
    return field >= TAGGED ? TAGGED_SEED : key;
  }

  private static long hash(long seed, long first, long rest) {
    return Hash.mix(Hash.mix((seed + CHECKED_BYTES) ^ first) ^ rest);
  }

  private static long tagMask(int size) {
    return TAG_AND_CLOCK & (-1L << (LEAST_CLOCK_BITS + Byte.SIZE * size));
  }
}
