package io.cutwatch.shiviz;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Colours and other codes, which a log keeps if it was captured from a terminal. */
final class TerminalText {
  /** Stands where a line starts over, as after a progress bar. No {@link LogText} has it. */
  static final String RETURN = "\uFEFF";

  /** A control string of ECMA-48, such as a hyperlink's target or a window's title. */
  private static final Pattern STRING =
      Pattern.compile("\\e[\\]PX^_][^\\e\\a\\n]*+(?:\\a|\\e\\\\)");

  private static final Pattern CODE =
      Pattern.compile(
          STRING
              + "|\\e\\[[0-?]{0,64}+[ -/]?[@-~]|\\e[ -/]?[0-~]|\\x9b[0-9;]{1,64}+m|[\\a\\x0e\\x0f]");

  private static final Pattern FORWARD = Pattern.compile("\\e\\[(\\d{0,2})C");
  private static final Pattern TO_FIRST_COLUMN = Pattern.compile("\\e\\[[01]?G");

  private TerminalText() {}

  /** Without codes, and with a line for each time that the cursor went back to the start. */
  static String plain(String text) {
    if (text.chars().noneMatch(c -> Character.isISOControl(c) || c == RETURN.charAt(0))) {
      return text;
    }
    String plain = CODE.matcher(text).replaceAll(TerminalText::effectOf);
    return !plain.contains(RETURN)
        ? plain
        : Pattern.compile(RETURN)
            .splitAsStream(plain)
            .filter(piece -> !piece.isBlank())
            .collect(Collectors.joining("\n"));
  }

  static boolean isBlank(String text) {
    return plain(text).isBlank();
  }

  /** Without what backspaces went back over before more was written. */
  static String overtyped(String plain) {
    if (plain.indexOf('\b') < 0) {
      return plain;
    }
    StringBuilder shown = new StringBuilder();
    int back = 0;
    for (int i = 0; i < plain.length(); i++) {
      char c = plain.charAt(i);
      if (c == '\b') {
        back++;
        continue;
      }
      for (; back > 0 && c != '\n' && !shown.isEmpty(); back--) {
        shown.setLength(shown.length() - 1);
      }
      back = 0;
      shown.append(c);
    }
    return shown.toString();
  }

  /** A control string has words of its own, which no pattern is to find. */
  static String withoutStrings(String text) {
    return text.indexOf('\033') < 0 ? text : STRING.matcher(text).replaceAll("");
  }

  /** With spaces in place of the codes, so that every index stays. */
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

  private static String effectOf(MatchResult code) {
    var forward = FORWARD.matcher(code.group());
    if (forward.matches()) {
      return " ".repeat(Math.max(1, Integer.parseInt("0" + forward.group(1))));
    }
    return TO_FIRST_COLUMN.matcher(code.group()).matches() ? RETURN : "";
  }

  private static String overwritten(String text, String filler) {
    return CODE.matcher(text).replaceAll(code -> filler.repeat(code.group().length()));
  }
}
