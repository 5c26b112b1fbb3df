package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.MAX_KEY_BYTES;
import static io.cutwatch.history.HistoryFormat.MAX_TEXT_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Brings the application's text into the form that a history holds: NFC, of bounded length. */
public final class Texts {
  /** What {@link #decimal} returns for other text. This one number is therefore kept as text. */
  static final long NOT_DECIMAL = Long.MIN_VALUE;

  private static final int DIGEST_BYTES = 17;

  private Texts() {}

  /** Returns a run's or a process's name in NFC, or refuses it. */
  public static String checkedName(String what, String name) {
    String normal = nfc(name);
    if (normal.isEmpty() || !isStorable(normal)) {
      throw new IllegalArgumentException(
          "a " + what + "'s name must be 1 to " + MAX_TEXT_BYTES + " bytes of valid Unicode");
    }
    return normal;
  }

  /**
   * Returns text that a history can hold. Text that is too long or not valid Unicode is cut and
   * ends in a digest of the whole, so that different keys stay different.
   */
  static String storable(@Nullable String text) {
    if (text == null) {
      return "null";
    }
    if (text.length() <= MAX_TEXT_BYTES && isAscii(text)) {
      return text;
    }
    String normal = nfc(text);
    return isStorable(normal) ? normal : abridged(normal);
  }

  /**
   * Makes each part of a key storable by itself, so that equal parts stay equal whatever stands
   * beside them. Returns null if together they are too long.
   */
  static @Nullable String storableParts(@Nullable String key) {
    if (key == null || key.indexOf(',') < 0) {
      return storable(key);
    }
    if (key.length() <= MAX_TEXT_BYTES && isAscii(key)) {
      return key;
    }
    String[] parts = key.split(",", -1);
    for (int i = 0; i < parts.length; i++) {
      parts[i] = storable(parts[i]);
    }
    String joined = String.join(",", parts);
    return joined.getBytes(UTF_8).length <= MAX_KEY_BYTES ? joined : null;
  }

  /** Puts what the application says of its context before a note. */
  static @Nullable String withContext(@Nullable String note, Supplier<@Nullable String> context) {
    String added;
    try {
      added = context.get();
    } catch (RuntimeException e) { // The change itself must not be lost.
      added = "no context: " + e.getClass().getName();
    }
    return added == null || added.isEmpty() ? note : note == null ? added : added + ": " + note;
  }

  static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  /** The number that {@link Long#toString(long)} prints as this text, or {@link #NOT_DECIMAL}. */
  static long decimal(String text) {
    int first = text.startsWith("-") ? 1 : 0;
    int digits = text.length() - first;
    if (digits < 1 || digits > 19 || (text.charAt(first) == '0' && text.length() > 1)) {
      return NOT_DECIMAL;
    }
    long value = 0;
    for (int i = first; i < text.length(); i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return NOT_DECIMAL;
      }
      value = value * 10 + digit;
    }
    if (value < 0) { // Nineteen digits fit in 64 bits, so an overflow shows in the sign.
      return NOT_DECIMAL;
    }
    return first == 1 ? -value : value;
  }

  /** The text of the one number that is kept as text. */
  static @Nullable String textIfNeeded(long key) {
    return key == NOT_DECIMAL ? Long.toString(key) : null;
  }

  /** Text that is normal by a later Unicode is so by an earlier one too. */
  private static String nfc(String text) {
    return Normalizer.isNormalized(text, Normalizer.Form.NFC) ? text : Unicode13.nfc(text);
  }

  private static boolean isStorable(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return bytes.length <= MAX_TEXT_BYTES && new String(bytes, UTF_8).equals(text);
  }

  private static String abridged(String text) {
    long digest = 0;
    for (int i = 0; i < text.length(); i++) {
      digest = Hash.mix(digest + 1 + text.charAt(i));
    }
    byte[] bytes = text.getBytes(UTF_8);
    int end = Math.min(bytes.length, MAX_TEXT_BYTES - DIGEST_BYTES);
    while (end < bytes.length && (bytes[end] & 0xc0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, UTF_8) + '~' + HexFormat.of().toHexDigits(digest);
  }
}
