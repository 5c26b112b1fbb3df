package io.cutwatch.shiviz;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text that has the shape of a clock, found without the log's expression. It may yet be other JSON.
 *
 * @param entries has 0 for a name whose count was cut off
 * @param closed false if its line ends inside it
 */
record ClockText(int start, int end, Map<String, Integer> entries, boolean closed) {
  /** How far from a clock its event is taken to name its host. */
  private static final int REACH_CHARS = 400;

  private static final String QUOTE = "\\\\?[\"']";
  private static final String NAME = "([^\"'\\\\\\n]{1,256}+)";
  private static final Pattern ENTRY =
      Pattern.compile("\\h*+" + QUOTE + NAME + QUOTE + "\\h*+:\\h*+(\\d{1,9}+)\\h*+,?");
  private static final Pattern CLOSE = Pattern.compile("\\h*+}");
  private static final Pattern CUT =
      Pattern.compile("\\h*+(?:" + QUOTE + NAME + "?(?:" + QUOTE + ")?)?[\\h:\\\\]*+\\n");
  private static final Pattern AFTER_KEY = Pattern.compile(QUOTE + "\\h*+:");

  /** The first that starts between these indexes. */
  static @Nullable ClockText find(String text, int from, int to) {
    for (int start = from; start < to; start++) {
      ClockText clock = text.charAt(start) == '{' ? at(text, start) : null;
      if (clock != null) {
        return clock;
      }
    }
    return null;
  }

  /** The first that looks like an event's, which names its own host beside the clock. */
  static @Nullable ClockText findOfEvent(String text) {
    ClockText clock = find(text, 0, text.length());
    while (clock != null && clock.namedNearby(text, 0, text.length()).isEmpty()) {
      clock = find(text, clock.end(), text.length());
    }
    return clock;
  }

  /** One that ends a line and has a name of its own on its left, if only as the end of a word. */
  static @Nullable ClockText findAtEndAfterItsName(String line) {
    int start = line.lastIndexOf('{');
    ClockText clock = start < 0 ? null : at(line, start);
    return clock != null
            && line.substring(clock.end).isBlank()
            && !clock.namesOnLeft(line).isEmpty()
        ? clock
        : null;
  }

  List<String> namesOnLeft(String text) {
    return entries.keySet().stream().filter(wordBefore(text)::endsWith).toList();
  }

  private static @Nullable ClockText at(String text, int start) {
    Map<String, Integer> entries = new LinkedHashMap<>();
    Matcher matcher = ENTRY.matcher(text);
    int end = start + 1;
    for (; matcher.region(end, text.length()).lookingAt(); end = matcher.end()) {
      entries.put(matcher.group(1), Integer.valueOf(matcher.group(2)));
    }
    if (matcher.usePattern(CLOSE).region(end, text.length()).lookingAt()) {
      return entries.isEmpty() ? null : new ClockText(start, matcher.end(), entries, true);
    }
    if (!matcher.usePattern(CUT).region(end, text.length()).lookingAt()) {
      return null;
    }
    if (matcher.group(1) != null) {
      entries.putIfAbsent(matcher.group(1), 0);
    }
    return new ClockText(start, matcher.end() - 1, entries, false);
  }

  /** Its names that its line or the next one either way has too, within these bounds. */
  List<String> namedNearby(String text, int from, int to) {
    String before = text.substring(Math.max(from, start - REACH_CHARS), start);
    String after = text.substring(end, Math.max(end, Math.min(to, end + REACH_CHARS)));
    int afterEnd = after.indexOf('\n', after.indexOf('\n') + 1);
    String nearby =
        before.substring(before.lastIndexOf('\n', before.lastIndexOf('\n') - 1) + 1)
            + ' '
            + (afterEnd < 0 ? after : after.substring(0, afterEnd));
    return entries.keySet().stream().filter(name -> hasWord(nearby, name)).toList();
  }

  /** The word on its left, where GoVector has the host. */
  String wordBefore(String text) {
    String before = text.substring(Math.max(0, start - REACH_CHARS), start);
    String line = before.substring(before.lastIndexOf('\n') + 1).strip();
    return line.substring(line.lastIndexOf(' ') + 1);
  }

  /** A key of other JSON does not count. */
  private static boolean hasWord(String text, String word) {
    for (int at = text.indexOf(word); at >= 0; at = text.indexOf(word, at + 1)) {
      int end = at + word.length();
      if ((at == 0 || !Character.isLetterOrDigit(text.charAt(at - 1)))
          && (end == text.length() || !Character.isLetterOrDigit(text.charAt(end)))
          && !AFTER_KEY.matcher(text).region(end, text.length()).lookingAt()) {
        return true;
      }
    }
    return false;
  }
}
