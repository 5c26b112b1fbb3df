package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import org.jspecify.annotations.Nullable;

/**
 * A flag's key. Most keys are decimal numbers, and making a string of each would cost as much as
 * looking it up. So such a key is held as its number, however the history spelled it.
 *
 * @param number {@link HistoryDecoder#TEXT_KEY} if it has none
 * @param spelling null if it has a number
 */
public record Key(long number, @Nullable String spelling) {
  public static final Key NONE = new Key(HistoryDecoder.TEXT_KEY, "");

  private static final int MAX_DIGITS = 19;

  public static Key of(long number) {
    return new Key(number, null);
  }

  public static Key of(String text) {
    long number = numberOf(text);
    return number < 0 ? new Key(HistoryDecoder.TEXT_KEY, text) : of(number);
  }

  /** Negative unless the text is how {@link Long#toString} writes a number from 0 up. */
  private static long numberOf(String text) {
    int digits = text.length();
    if (digits == 0 || digits > MAX_DIGITS || (digits > 1 && text.charAt(0) == '0')) {
      return -1;
    }
    long number = 0;
    for (int i = 0; i < digits; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      // Nineteen digits fit in 64 bits, so one that is too large ends up negative.
      number = 10 * number + digit;
    }
    return number;
  }

  public String text() {
    return spelling == null ? Long.toString(number) : spelling;
  }

  /** Decides which share of a watch has this key. */
  public int route() {
    return (int) (hash(0) >>> (Integer.SIZE + 1));
  }

  public long hash(long seed) {
    return spelling == null ? Hashes.mix(Hashes.mix(seed) + number) : Hashes.of(seed, spelling);
  }
}
