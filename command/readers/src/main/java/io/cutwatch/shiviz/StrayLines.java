package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lines of one section that belong to no event, but would set a flag. Each may be the second
 * line of a message, or text that other output parted from its clock.
 */
final class StrayLines {
  private static final String CAUSE =
      "this line would set a flag, but is no part of an event; give a --regex whose group `event`"
          + " takes it, or remove it";
  private static final String UNTRIED =
      "this line is no part of an event, and may set a flag, since it cannot be tried as one: ";

  private record Stray(String text, int index, int line) {}

  /** A line is tried as this event's text, with its host and its other groups. */
  private record Neighbour(Event event, Regex.Match match) {}

  private final Hosts hosts;
  private final Map<CompiledFlag, CompiledFlag> copies;
  private final Function<String, HostFlags> flagsOf;
  private final List<Stray> sincePrevious = new ArrayList<>();
  private final List<Unread> gaps = new ArrayList<>();
  private @Nullable Neighbour previous;
  private int readTo;
  private @Nullable LinePrefix lastPrefix;

  /**
   * @param copies one for each watched flag, since a pattern remembers its matches and its work,
   *     and those of stray lines must not count against the events
   */
  StrayLines(
      Hosts hosts, Map<CompiledFlag, CompiledFlag> copies, Function<String, HostFlags> flagsOf) {
    this.hosts = hosts;
    this.copies = copies;
    this.flagsOf = flagsOf;
  }

  /** Takes in the lines of a stretch that no event has, before the match {@code next}. */
  void scan(Window window, int from, int to, Regex.@Nullable Match next) {
    String text = window.text;
    int start = from - window.offset;
    if (start > 0 && text.charAt(start - 1) != '\n') {
      start = text.indexOf('\n', start) + 1;
    }
    for (int end = text.indexOf('\n', start);
        end >= 0 && end <= to - window.offset;
        start = end + 1, end = text.indexOf('\n', start)) {
      takeIn(window, start, end, next);
    }
    int lineStart = window.offset + start;
    if (next != null && to == next.start() && from <= lineStart && lineStart <= to) {
      takeInStartOfLine(window, start, next);
    }
  }

  /** Takes in the text before the first event of a line, unless it is a mere prefix. */
  private void takeInStartOfLine(Window window, int start, Regex.Match next) {
    int end = next.start() - window.offset;
    LinePrefix prefix = LinePrefix.of(window.text.substring(start, end));
    if (lastPrefix != null && prefix.hasTextBefore(lastPrefix)) {
      takeIn(window, start, end, next);
    }
    lastPrefix = prefix;
  }

  private void takeIn(Window window, int start, int end, Regex.@Nullable Match next) {
    String line = window.text.substring(start, end);
    int index = window.offset + start;
    if (index >= readTo
        && !TerminalText.isBlank(line)
        && ((previous != null && maySetAFlag(line, previous.match()))
            || (next != null && maySetAFlag(line, next)))) {
      sincePrevious.add(new Stray(line, index, window.lineAt(index)));
    }
  }

  /** What a carriage return parts from an event's match is its text, and no stray line. */
  void wasRead(Event event, EventLines lines) {
    sincePrevious.removeIf(stray -> stray.index() >= lines.start());
    reach(new Neighbour(event, lines.match()));
    readTo = lines.end();
  }

  void finish() {
    reach(null);
  }

  private void reach(@Nullable Neighbour next) {
    for (Stray stray : sincePrevious) {
      List<Neighbour> beside = Stream.of(previous, next).filter(Objects::nonNull).toList();
      List<Integer> suspects = new ArrayList<>();
      String cause = CAUSE;
      for (Neighbour owner : beside) {
        try {
          if (isNews(stray, owner, beside)) {
            suspects.add(owner.event().host);
          }
        } catch (BadInputException e) {
          // Noise, such as binary output, is no reason to refuse a log.
          suspects.add(owner.event().host);
          cause = UNTRIED + e.getMessage();
        }
      }
      if (!suspects.isEmpty()) {
        gaps.add(new Unread(beside.get(0).event().file, stray.line(), cause, Map.of(), suspects));
      }
    }
    sincePrevious.clear();
    previous = next;
  }

  List<Unread> gaps() {
    return gaps;
  }

  private boolean maySetAFlag(String line, Regex.Match owner) {
    Regex.Match text = owner.with("event", line);
    String host = EventReader.hostOf(owner);
    try {
      return copies.values().stream().anyMatch(copy -> copy.isTriggeredByText(text, host));
    } catch (BadInputException e) {
      return true;
    }
  }

  /**
   * Whether it would do to a host what none of these events of it does, unlike a console's echo.
   */
  private boolean isNews(Stray stray, Neighbour owner, List<Neighbour> beside) {
    int number = owner.event().host;
    String host = hosts.names().get(number);
    Regex.Match text = owner.match().with("event", stray.text());
    for (Map.Entry<CompiledFlag, CompiledFlag> entry : copies.entrySet()) {
      CompiledFlag flag = entry.getKey();
      if (flagsOf.apply(host).isWatched(flag) && entry.getValue().isTriggeredByText(text, host)) {
        CompiledFlag.Effect effect = entry.getValue().effectOf(text, host);
        if (beside.stream()
            .filter(other -> other.event().host == number && does(other.event(), flag, effect))
            .noneMatch(other -> other.equals(owner) || excuses(other, stray, owner, effect))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether another event of the owner's host, which has this effect, accounts for the line. A
   * later one plays the change later, and it must not move past a receive.
   */
  private static boolean excuses(
      Neighbour other, Stray stray, Neighbour owner, CompiledFlag.Effect effect) {
    String text = TerminalText.plain(other.match().group("event")).strip();
    boolean isEcho = TerminalText.plain(stray.text()).contains(text);
    Event first = owner.event();
    if (other.event().number < first.number) {
      return isEcho || !effect.lowersTheRest();
    }
    return isEcho && other.event().clock.hostAheadOf(first.clock.ticked(first.host)) < 0;
  }

  private static boolean does(Event event, CompiledFlag flag, CompiledFlag.Effect effect) {
    return event.effects != null && effect.equals(event.effects.byFlag().get(flag));
  }
}
