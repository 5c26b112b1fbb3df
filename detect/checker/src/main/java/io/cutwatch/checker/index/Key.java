package io.cutwatch.checker.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.HistoryDecoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A flag's key. Making a string of each would cost as much as looking it up. So a decimal key is
 * held as its number, however the history spelled it, and any other as words that are compared and
 * copied whole. Immutable.
 *
 * <pre>
 * words:  length in bytes, digest, then its UTF-8, padded with zeros
 * </pre>
 */
public final class Key {
  private static final int LENGTH = 0;
  static final int DIGEST = 1;
  private static final int TEXT = 2;
  private static final long[] NO_WORDS = {};
  private static final int MAX_DIGITS = 19;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long COMMAS = 0x2c2c_2c2c_2c2c_2c2cL;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public static final Key NONE = of("");

  private final long number;
  private final long[] words;

  private Key(long number, long[] words) {
    this.number = number;
    this.words = words;
  }

  public static Key of(long number) {
    return new Key(number, NO_WORDS);
  }

  public static Key of(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return of(utf8, 0, utf8.length);
  }

  private static Key of(byte[] utf8, int from, int length) {
    long number = numberOf(utf8, from, length);
    return number >= 0 ? of(number) : ofWords(pack(utf8, from, length));
  }

  /** The key of the change that was just read, which was spelled as text. */
  static Key ofText(HistoryDecoder record) {
    byte[] bytes = record.keyBytes();
    int length = record.keyLength();
    Key key = of(bytes, record.keyOffset(), length);
    long[] words = key.words;
    long all = 0;
    for (int i = TEXT; i < words.length; i++) {
      all |= words[i];
    }
    // Bytes that are no UTF-8 must give the same key as the text that is shown for them.
    return (all & HIGH_BITS) != 0 ? of(record.text()) : key;
  }

  /** The key that has these {@link #parts}. */
  public static Key ofParts(Key[] parts) {
    return of(Arrays.stream(parts).map(Key::text).collect(Collectors.joining(",")));
  }

  public int partCount() {
    int count = 1;
    for (int i = TEXT; i < words.length; i++) {
      long differences = words[i] ^ COMMAS;
      count +=
          Long.bitCount(~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS);
    }
    return count;
  }

  /** What its commas divide it into. */
  public Key[] parts() {
    Key[] parts = new Key[partCount()];
    if (parts.length == 1) {
      parts[0] = this;
      return parts;
    }
    byte[] utf8 = paddedBytes();
    int length = (int) words[LENGTH];
    for (int at = 0, from = 0, count = 0; at <= length; at++) {
      if (at == length || utf8[at] == ',') {
        parts[count++] = of(utf8, from, at - from);
        from = at + 1;
      }
    }
    return parts;
  }

  /** Takes over what {@link #word} gave. */
  public static Key ofWords(long[] words) {
    return new Key(HistoryDecoder.TEXT_KEY, words);
  }

  /** How many words a key has that is no number, given the first. */
  public static int wordCount(long firstWord) {
    return TEXT + (int) ((firstWord + Long.BYTES - 1) / Long.BYTES);
  }

  private static long[] pack(byte[] bytes, int from, int length) {
    long[] words = new long[wordCount(length)];
    int whole = length / Long.BYTES;
    for (int i = 0; i < whole; i++) {
      words[TEXT + i] = (long) WORD.get(bytes, from + Long.BYTES * i);
    }
    for (int at = length - 1; at >= Long.BYTES * whole; at--) {
      words[TEXT + whole] = words[TEXT + whole] << Byte.SIZE | (bytes[from + at] & 0xff);
    }
    long digest = length;
    for (int i = TEXT; i < words.length; i++) {
      digest = (digest ^ words[i]) * 0x9e3779b97f4a7c15L;
      digest ^= digest >>> Integer.SIZE;
    }
    words[LENGTH] = length;
    words[DIGEST] = digest;
    return words;
  }

  /** Negative unless the text is how {@link Long#toString} writes a number from 0 up. */
  private static long numberOf(byte[] text, int from, int digits) {
    if (digits == 0 || digits > MAX_DIGITS || (digits > 1 && text[from] == '0')) {
      return -1;
    }
    long number = 0;
    for (int i = 0; i < digits; i++) {
      int digit = text[from + i] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      // Nineteen digits fit in 64 bits, so one that is too large ends up negative.
      number = 10 * number + digit;
    }
    return number;
  }

  /** {@link HistoryDecoder#TEXT_KEY} if it has none. */
  public long number() {
    return number;
  }

  /** None if it has a number. */
  public int wordCount() {
    return words.length;
  }

  public long word(int index) {
    return words[index];
  }

  public String text() {
    return words.length == 0
        ? Long.toString(number)
        : new String(paddedBytes(), 0, (int) words[LENGTH], UTF_8);
  }

  private byte[] paddedBytes() {
    byte[] padded = new byte[Long.BYTES * (words.length - TEXT)];
    for (int i = TEXT; i < words.length; i++) {
      WORD.set(padded, Long.BYTES * (i - TEXT), words[i]);
    }
    return padded;
  }

  public long hash(long seed) {
    return hash(seed, numberOrDigest());
  }

  private long numberOrDigest() {
    return number >= 0 ? number : words[DIGEST];
  }

  private static long hash(long seed, long numberOrDigest) {
    return Hashes.mix(seed * 0x9e3779b97f4a7c15L + numberOrDigest);
  }

  /** Decides which share of a watch has this key. */
  public int route() {
    return route(numberOrDigest());
  }

  static int route(long numberOrDigest) {
    return (int) (hash(0, numberOrDigest) >>> (Integer.SIZE + 1));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && number == key.number && Arrays.equals(words, key.words);
  }

  @Override
  public int hashCode() {
    return route();
  }

  @Override
  public String toString() {
    return text();
  }
}
