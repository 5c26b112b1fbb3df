package io.cutwatch.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import java.text.Normalizer;
import org.jspecify.annotations.Nullable;

/** The rules that every name and key follows, and how a watch spells one. */
public final class Names {
  /** The most UTF-8 bytes in a name or a part of a key, which is what a history can record. */
  public static final int MAX_BYTES = 1024;

  private static final int MAX_KEY_BYTES = 4000;
  private static final int EXCERPT_CHARS = 60;

  private Names() {}

  /**
   * Returns a name in NFC, or refuses it.
   *
   * @param what its role, for the error message, such as "a process name"
   */
  public static String normalize(String text, String what) {
    if (text.isEmpty()) {
      throw new BadInputException(what + " is empty");
    }
    return within(MAX_BYTES, nfc(text, what), what);
  }

  /** Like {@link #normalize}, for text that may be empty or have parts. */
  public static String normalizeKey(String text, String what) {
    String normal = nfc(text, what);
    KeyParts.split(normal).forEach(part -> within(MAX_BYTES, part, what));
    return within(MAX_KEY_BYTES, normal, what);
  }

  private static String nfc(String text, String what) {
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw new BadInputException(what + " is not valid Unicode: it has half a surrogate pair");
    }
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  private static String within(int maxBytes, String normal, String what) {
    if (normal.getBytes(UTF_8).length > maxBytes) {
      throw new BadInputException(
          what + " is longer than " + maxBytes + " bytes: " + excerpt(normal));
    }
    return normal;
  }

  /** The name as a watch spells it: bare if it can be, otherwise in double quotes. */
  public static String spell(String name) {
    return isBare(name) ? name : '"' + escape(name) + '"';
  }

  /** As {@link #spell}, but commas between bare parts need no quotes. */
  public static String spellKey(String key) {
    return KeyParts.split(key).stream().allMatch(Names::isBare) ? key : spell(key);
  }

  /** The start of a user's text in quotes, short enough for an error message. */
  public static String excerpt(String text) {
    if (text.codePointCount(0, text.length()) <= EXCERPT_CHARS) {
      return '"' + text + '"';
    }
    return '"' + text.substring(0, text.offsetByCodePoints(0, EXCERPT_CHARS)) + "...\"";
  }

  /** The value of a key of ASCII digits, perhaps after a minus, if it fits in 64 bits. */
  public static @Nullable Long wholeNumber(String key) {
    for (int i = key.startsWith("-") ? 1 : 0; i < key.length(); i++) {
      if (key.charAt(i) < '0' || key.charAt(i) > '9') {
        return null;
      }
    }
    try {
      return Long.valueOf(key);
    } catch (NumberFormatException emptyOrTooLarge) {
      return null;
    }
  }

  static String escape(String name) {
    return name.replace("\\", "\\\\").replace("\"", "\\\"");
  }

  static boolean isBare(String name) {
    return !name.isEmpty() && name.codePoints().allMatch(Names::isBareCharacter);
  }

  static boolean isBareCharacter(int c) {
    return switch (Character.getType(c)) {
      case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK, Character.ENCLOSING_MARK ->
          true;
      default -> Character.isLetterOrDigit(c) || "_-.:/".indexOf(c) >= 0;
    };
  }
}
