package io.cutwatch.checker.index;

/** The flags whose changes a reader of events needs. It always needs those that change no flag. */
public final class FlagFilter {
  static final FlagFilter ALL = new FlagFilter(-1L);

  /** Flag names share these bits, so it admits some that are not needed. */
  private final long bits;

  private FlagFilter(long bits) {
    this.bits = bits;
  }

  public static FlagFilter of(int... flags) {
    long bits = bit(FlagNames.NONE);
    for (int flag : flags) {
      bits |= bit(flag);
    }
    return new FlagFilter(bits);
  }

  private static long bit(int flag) {
    return Long.rotateLeft(1, flag >> 1);
  }

  boolean admits(int flag) {
    return (bits & bit(flag)) != 0;
  }
}
