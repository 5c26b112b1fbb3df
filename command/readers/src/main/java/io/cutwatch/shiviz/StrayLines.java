package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.Collection;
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
  static final String AS_EVENT = "(?<event>[^]*)";

  private static final String CAUSE =
      "this line would set a flag, but is no part of an event; give a --regex whose group `event`"
          + " takes it, or remove it";

  private record Stray(Regex.Match text, int index, int line) {}

  private final Regex asEvent;
  private final Hosts hosts;
  private final Collection<CompiledFlag> flags;
  private final Function<String, HostFlags> flagsOf;
  private final List<Stray> sincePrevious = new ArrayList<>();
  private final List<Unread> gaps = new ArrayList<>();
  private @Nullable Event previous;
  private int readTo;

  StrayLines(
      Regex asEvent,
      Hosts hosts,
      Collection<CompiledFlag> flags,
      Function<String, HostFlags> flagsOf) {
    this.asEvent = asEvent;
    this.hosts = hosts;
    this.flags = flags;
    this.flagsOf = flagsOf;
  }

  /** Takes in the whole lines of a stretch that no event has. */
  void scan(Window window, int from, int to) {
    String text = window.text;
    int start = from - window.offset;
    if (start > 0 && text.charAt(start - 1) != '\n') {
      start = text.indexOf('\n', start) + 1;
    }
    for (int end = text.indexOf('\n', start);
        end >= 0 && end < to - window.offset;
        start = end + 1, end = text.indexOf('\n', start)) {
      String line = text.substring(start, end);
      Regex.Match stray = TerminalText.isBlank(line) ? null : asEvent.find(line, 0);
      if (stray != null && window.offset + start >= readTo && setsAFlag(stray)) {
        sincePrevious.add(
            new Stray(stray, window.offset + start, window.lineAt(window.offset + start)));
      }
    }
  }

  /** What a carriage return parts from an event's match is its text, and no stray line. */
  void wasRead(Event event, EventLines lines) {
    sincePrevious.removeIf(stray -> stray.index() >= lines.start());
    reach(event);
    readTo = lines.end();
  }

  void finish() {
    reach(null);
  }

  private void reach(@Nullable Event next) {
    for (Stray stray : sincePrevious) {
      List<Event> beside = Stream.of(previous, next).filter(Objects::nonNull).toList();
      List<Integer> suspects =
          beside.stream()
              .map(event -> event.host)
              .filter(host -> isNews(stray, host, beside))
              .toList();
      if (!suspects.isEmpty()) {
        gaps.add(new Unread(beside.get(0).file, stray.line(), CAUSE, Map.of(), suspects));
      }
    }
    sincePrevious.clear();
    previous = next;
  }

  List<Unread> gaps() {
    return gaps;
  }

  private boolean setsAFlag(Regex.Match text) {
    String host = previous == null ? "" : hosts.names().get(previous.host);
    try {
      return flags.stream().anyMatch(flag -> flag.isTriggeredBy(text, host));
    } catch (BadInputException e) {
      return false; // Noise, such as binary output, is no reason to refuse a log.
    }
  }

  /**
   * Whether it would do to a host what none of these events of it does, unlike a console's echo.
   */
  private boolean isNews(Stray stray, int number, List<Event> beside) {
    String host = hosts.names().get(number);
    List<Event> own = beside.stream().filter(event -> event.host == number).toList();
    try {
      return flagsOf.apply(host).effectsOf(stray.text()).byFlag().entrySet().stream()
          .filter(set -> set.getKey().isTriggeredBy(stray.text(), host))
          .anyMatch(
              set -> own.stream().noneMatch(event -> does(event, set.getKey(), set.getValue())));
    } catch (BadInputException e) {
      return true; // It both raises and lowers a flag.
    }
  }

  private static boolean does(Event event, CompiledFlag flag, CompiledFlag.Effect effect) {
    return event.effects != null && effect.equals(event.effects.byFlag().get(flag));
  }
}
