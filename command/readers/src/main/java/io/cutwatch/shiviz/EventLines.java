package io.cutwatch.shiviz;

import static io.cutwatch.shiviz.TerminalText.RETURN;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event with all of its first and last line. An expression stops at a lone carriage return, as
 * after a progress bar, but what stands beyond it may be the event's text.
 *
 * @param text has {@link TerminalText#RETURN} for each of those returns
 * @param match of the expression in that text, for its groups only
 * @param start where the text starts in its file
 */
record EventLines(Regex regex, String text, Regex.Match match, int start, int end) {
  /**
   * @param unreadFrom where the event before it ends
   */
  static EventLines of(Section section, Window window, int unreadFrom, Regex.Match event) {
    var around = new Surroundings(section.source(), window);
    Regex regex = section.events();
    String own = window.between(event.start(), event.end());
    EventLines lines = new EventLines(regex, own, event, event.start(), event.end());
    int end = event.end() - (own.endsWith("\n") && around.isReturn(event.end() - 1) ? 1 : 0);
    if (around.isReturn(end)
        && lines.takesMore(window.between(event.start(), end) + RETURN + "x")) {
      Regex.Match next = regex.find(window.text, event.next() - window.offset);
      int to = around.lineEnd(end, next == null ? window.end() : window.offset + next.start());
      lines =
          lines.widenedTo(
              window.between(event.start(), end) + around.joined(end, to), lines.start, to);
    }
    if (around.isReturn(event.start() - 1) && lines.takesMore("x" + RETURN + lines.text)) {
      int from = around.lineStart(event.start(), Math.max(unreadFrom, window.offset));
      lines = lines.widenedTo(around.joined(from, event.start()) + lines.text, from, lines.end);
    }
    return lines;
  }

  /** What the event would be if its last line went on. None if it would have the same groups. */
  List<Regex.Match> continuations() {
    String line = text.endsWith("\n") ? text.substring(0, text.length() - 1) : text;
    return Stream.of("0", "x")
        .map(more -> longerEventIn(line + more))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Where it ends, but for white space. */
  int shownEnd() {
    return start + text.stripTrailing().length();
  }

  /** Unread text that starts at an index, after the event's text if that ends there. */
  String textWithRest(int index, String rest) {
    String own = match.group("event").stripTrailing();
    return index == shownEnd() && text.stripTrailing().endsWith(own) ? own + rest : rest;
  }

  /** Unread text that ends at an index, before the event's text if that starts there. */
  String textWithPrefix(int index, String prefix) {
    String own = match.group("event");
    return index == start && text.startsWith(own) ? prefix + own : prefix;
  }

  private EventLines widenedTo(String wider, int widerStart, int widerEnd) {
    if (wider.length() >= LogText.MAX_LINE_CHARS) {
      throw new BadInputException(
          "an event's line has at most "
              + LogText.MAX_LINE_CHARS
              + " characters, with all that its carriage returns part");
    }
    Regex.Match found = longerEventIn(wider);
    return found == null ? this : new EventLines(regex, wider, found, widerStart, widerEnd);
  }

  /** A short sample spares a search of a long line that no group would take. */
  private boolean takesMore(String sample) {
    return longerEventIn(sample) != null;
  }

  /** The same event, if one of its groups has more in these lines. */
  private Regex.@Nullable Match longerEventIn(String lines) {
    Regex.Match found = regex.find(lines + "\n", 0);
    return found != null
            && found.group("host").equals(match.group("host"))
            && found.group("clock").equals(match.group("clock"))
            && !groupsOf(found).equals(groupsOf(match))
        ? found
        : null;
  }

  private List<String> groupsOf(Regex.Match found) {
    return regex.groups().stream().map(found::group).toList();
  }

  /** A window's text, by the indexes of its file. */
  private record Surroundings(LogText file, Window window) {
    /** JavaScript ends a line at Unicode's separators too. */
    boolean isReturn(int index) {
      return index >= window.offset
          && index < window.end() - 1
          && (file.isLoneReturn(index) || at(index) == '\u2028' || at(index) == '\u2029');
    }

    int lineStart(int index, int limit) {
      int start = index;
      while (start > limit && isInLine(start - 1)) {
        start--;
      }
      return start;
    }

    int lineEnd(int index, int limit) {
      int end = index;
      while (end < limit && isInLine(end)) {
        end++;
      }
      return end;
    }

    String joined(int from, int to) {
      return window.between(from, to).replaceAll("[\\n\\u2028\\u2029]", RETURN);
    }

    private boolean isInLine(int index) {
      return at(index) != '\n' || isReturn(index);
    }

    private char at(int index) {
      return window.text.charAt(index - window.offset);
    }
  }
}
