package io.cutwatch.model;

import java.util.HexFormat;

/** The text form of a history's 48-bit id. */
public final class HistoryIds {
  private static final int DIGITS = 12;

  private HistoryIds() {}

  public static String format(long id) {
    return HexFormat.of().toHexDigits(id, DIGITS);
  }

  public static long parse(String text) {
    if (text.length() != DIGITS || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new BadInputException("a history id is " + DIGITS + " hex digits, not \"" + text + '"');
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}
