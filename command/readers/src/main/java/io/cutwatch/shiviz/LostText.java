package io.cutwatch.shiviz;

import java.util.List;
import java.util.StringTokenizer;

/** Finds an event whose line of text is lost or out of turn, so that it has none, or a clock's. */
final class LostText {
  private final Regex regex;
  private final Regex.Match match;
  private final Window window;
  private final UnreadText unread;

  /** Where the first, the clock's and the last of the event's lines start, blank ones aside. */
  private final int first;

  private final int clockLine;
  private final int last;

  private LostText(Regex regex, Regex.Match match, int clock, Window window, UnreadText unread) {
    this.regex = regex;
    this.match = match;
    this.window = window;
    this.unread = unread;
    first = window.lineStart(window.shownStart(match.start(), clock));
    clockLine = window.lineStart(clock);
    last = window.lineStart(window.shownEnd(clock + 1, match.end()) - 1);
  }

  /**
   * Whether the event lacks its text. Another event's line within it is given to {@code unread}.
   *
   * @param clock the index of the event's own clock
   */
  static boolean shows(
      Regex regex, Regex.Match match, int clock, Window window, UnreadText unread) {
    String text = match.group("event");
    if (TerminalText.isBlank(text)) {
      return new LostText(regex, match, clock, window, unread).lacksLineBefore();
    }
    return text.indexOf('{') >= 0
        && new LostText(regex, match, clock, window, unread).hasOnlyAnothersLine();
  }

  /**
   * Whether the event stands between unread text and another's clock. Two texts and then two clocks
   * are two processes' lines, in either order.
   */
  static boolean isOutOfTurn(
      Regex regex, Regex.Match match, int clock, Window window, int unreadFrom, UnreadText unread) {
    return !window.between(Math.max(unreadFrom, window.offset), match.start()).isBlank()
        && new LostText(regex, match, clock, window, unread).endsBeforeAnothersClock();
  }

  private boolean endsBeforeAnothersClock() {
    int following = window.lineEnd(last) + 1;
    return first != clockLine
        && last == clockLine
        && following < window.end()
        && isAnEventsLine(line(following));
  }

  /** A blank line stands for an empty text. With none, an empty text and a lost one look alike. */
  private boolean lacksLineBefore() {
    if (first > window.offset && line(window.lineStart(first - 1)).isBlank()) {
      return false;
    }
    Regex.Match filled = regex.find("x\n" + allLines(), 0);
    return filled != null && filled.group("event").startsWith("x");
  }

  private boolean hasOnlyAnothersLine() {
    for (int start : List.of(first, last)) {
      if (start != clockLine && isAnEventsLine(line(start))) {
        unread.scan(window, start, window.lineEnd(start));
        return !match.group("event").strip().contains("\n");
      }
    }
    if (last != clockLine) {
      findGluedClock();
    }
    return false;
  }

  /** Text may quote a clock too, so the line must do in place of the event's own clock's line. */
  private boolean isAnEventsLine(String line) {
    if (ClockText.findOfEvent(line) == null) {
      return false;
    }
    String own = line(clockLine);
    Regex.Match other = regex.find(allLines().replace(own, line), 0);
    return other != null
        && wordsBefore(other.group("clock"), line) == wordsBefore(match.group("clock"), own);
  }

  /** Files that were joined without a line break leave the clock's own text to no event. */
  private void findGluedClock() {
    String line = line(last);
    ClockText clock = ClockText.findAtEndAfterItsName(line);
    int following = window.lineEnd(last) + 1;
    if (clock != null
        && match.group("event").length() >= line.strip().length()
        && following < window.end()
        && !line(following).isBlank()) {
      Regex.Match next = regex.find(window.text, match.end() - window.offset);
      if (next == null || window.offset + next.start() > window.lineEnd(following)) {
        unread.wasSwallowed(clock, line, window.lineAt(last));
      }
    }
  }

  private String line(int start) {
    return TerminalText.plain(window.between(start, window.lineEnd(start)));
  }

  private String allLines() {
    return TerminalText.plain(window.between(first, window.lineEnd(last))) + "\n";
  }

  /** They include a prefix, such as a container runner puts on each line. -1 with no clock. */
  private static int wordsBefore(String clock, String line) {
    int index = line.indexOf(clock);
    return index < 0 ? -1 : new StringTokenizer(line.substring(0, index)).countTokens();
  }
}
