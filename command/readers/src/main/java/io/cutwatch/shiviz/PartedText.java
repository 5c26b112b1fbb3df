package io.cutwatch.shiviz;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Blank lines between a clock and its text leave the event empty, and the text to no event. */
final class PartedText {
  private PartedText() {}

  /**
   * What an event with no text would be if it were joined to the nearest unread line on either
   * side.
   *
   * @param unreadFrom where the match before it ends
   */
  static List<Regex.Match> readings(Regex regex, Window window, int unreadFrom, Regex.Match event) {
    String text = window.text;
    int start = event.start() - window.offset;
    int end = event.end() - window.offset;
    String own = String.join("\n", shownLines(text.substring(start, end))).strip();
    Regex.Match next = regex.find(text, event.next() - window.offset);
    List<String> before =
        shownLines(text.substring(Math.max(0, unreadFrom - window.offset), start));
    List<String> after =
        shownLines(text.substring(end, next == null ? text.length() : next.start()));
    List<String> joined = new ArrayList<>();
    if (!before.isEmpty()) {
      joined.add(before.get(before.size() - 1).stripTrailing() + "\n" + own + "\n");
    }
    if (!after.isEmpty()) {
      joined.add(own + "\n" + after.get(0).stripLeading() + "\n");
    }
    return joined.stream().map(lines -> regex.find(lines, 0)).filter(Objects::nonNull).toList();
  }

  private static List<String> shownLines(String text) {
    return text.lines().map(TerminalText::plain).filter(line -> !line.isBlank()).toList();
  }
}
