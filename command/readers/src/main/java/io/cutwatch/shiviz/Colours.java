package io.cutwatch.shiviz;

import java.util.regex.Pattern;

/** A terminal's colour codes, which a log keeps if it was captured from one. */
final class Colours {
  /** Any control sequence, and the choice of a character set that ends terminfo's reset. */
  private static final Pattern CODE =
      Pattern.compile("\\e(?:\\[[0-?]{0,64}+[@-~]\\x0f?|[()][0-B])");

  private Colours() {}

  static String removed(String text) {
    return text.indexOf('\033') < 0 ? text : CODE.matcher(text).replaceAll("");
  }

  /** With spaces in their place, so that every index stays. */
  static String blanked(String text) {
    return overwritten(text, " ");
  }

  /** With the codes as wide as ever, but with nothing in them that a pattern would ask for. */
  static String masked(String text) {
    return overwritten(text, "\0");
  }

  /** Whether a match in masked text goes on past a code. One that ends in a code needs none. */
  static boolean isSteppedOver(String match) {
    return match.contains("\0") && !match.endsWith("\0");
  }

  private static String overwritten(String text, String filler) {
    return CODE.matcher(text).replaceAll(code -> filler.repeat(code.group().length()));
  }
}
