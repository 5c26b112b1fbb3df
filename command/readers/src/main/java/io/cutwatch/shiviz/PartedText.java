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
    String own = text.substring(start, end).strip();
    Regex.Match next = regex.find(text, event.next() - window.offset);
    String before = text.substring(Math.max(0, unreadFrom - window.offset), start).strip();
    String after = text.substring(end, next == null ? text.length() : next.start()).strip();
    List<String> joined = new ArrayList<>();
    if (!before.isEmpty()) {
      joined.add(before.substring(before.lastIndexOf('\n') + 1) + "\n" + own + "\n");
    }
    after.lines().findFirst().ifPresent(line -> joined.add(own + "\n" + line + "\n"));
    return joined.stream().map(lines -> regex.find(lines, 0)).filter(Objects::nonNull).toList();
  }
}
