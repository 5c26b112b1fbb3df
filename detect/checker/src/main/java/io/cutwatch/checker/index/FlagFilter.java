package io.cutwatch.checker.index;

import java.util.function.IntUnaryOperator;

/** The flags whose changes a reader of events needs. It always needs those that change no flag. */
public final class FlagFilter {
  static final FlagFilter ALL = new FlagFilter(-1L, 0, 0);

  /** Flag names share these bits, so it admits some that are not needed. */
  private final long bits;

  /**
   * Of those, the flags that are needed only in these {@link ChangeLogs#BUCKETS buckets} of keys.
   */
  private final long divided;

  private final int buckets;
  private final int marks;

  private FlagFilter(long whole, long divided, int buckets) {
    bits = whole | divided;
    this.divided = divided & ~whole;
    this.buckets = buckets;
    long halves = bits | bits >>> Integer.SIZE;
    marks = (char) (halves | halves >>> Character.SIZE);
  }

  public static FlagFilter of(int... flags) {
    return of(flags, flag -> -1);
  }

  /** {@code bucketsOf} gives a bit for each bucket in which a keyed flag is needed. */
  public static FlagFilter of(int[] flags, IntUnaryOperator bucketsOf) {
    long whole = bit(FlagNames.NONE);
    long divided = 0;
    int buckets = 0;
    for (int flag : flags) {
      int needed = bucketsOf.applyAsInt(flag);
      if (FlagNames.isKeyed(flag) && Integer.bitCount(needed) < ChangeLogs.BUCKETS) {
        divided |= bit(flag);
        buckets |= needed;
      } else {
        whole |= bit(flag);
      }
    }
    return new FlagFilter(whole, divided, buckets);
  }

  private static long bit(int flag) {
    return Long.rotateLeft(1, flag >> 1);
  }

  /** A row of events has these 16 bits of all its flags together. */
  static int markOf(int flag) {
    return 1 << ((flag >> 1) % Character.SIZE);
  }

  /** Whether it may admit an event of a row whose marks are the low bits of these. */
  boolean mayAdmit(int rowMarks) {
    return (marks & rowMarks) != 0;
  }

  boolean admits(EventRow event) {
    long bit = bit(event.flag());
    return (bits & bit) != 0
        && ((divided & bit) == 0 || (buckets >> (event.route() % ChangeLogs.BUCKETS) & 1) != 0);
  }
}
