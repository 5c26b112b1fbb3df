package io.cutwatch.shiviz;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds two events on one line, of which the expression took one for the other's text. Text may
 * also quote a clock, so one counts only if it is that of an event which the log lacks.
 */
final class GluedLines {
  private static final String CAUSE = "this line seems to hold two events, with no line break";

  private final Hosts hosts;
  private final List<Quote> quotes = new ArrayList<>();

  /**
   * An entry of a clock in an event's text, whose name stands beside that clock.
   *
   * @param hasKnownHost the clock has an entry for a host of the log, unlike most other JSON
   */
  private record Quote(Event event, String name, int written, boolean hasKnownHost) {}

  GluedLines(Hosts hosts) {
    this.hosts = hosts;
  }

  /** Looks at the line of an event's clock. */
  void scan(Event event, EventLines lines) {
    String text = lines.text();
    String clock = lines.match().group("clock");
    int start = text.indexOf(clock);
    if (start >= 0) {
      int lineEnd = text.indexOf('\n', start + clock.length());
      scan(event, text.substring(text.lastIndexOf('\n', start) + 1, start));
      scan(event, text.substring(start + clock.length(), lineEnd < 0 ? text.length() : lineEnd));
    }
  }

  private void scan(Event event, String coloured) {
    if (coloured.indexOf('{') < 0) {
      return;
    }
    String text = TerminalText.plain(coloured);
    for (ClockText clock = ClockText.find(text, 0, text.length());
        clock != null;
        clock = ClockText.find(text, clock.end(), text.length())) {
      Set<String> names = new LinkedHashSet<>(clock.namesOnLeft(text));
      names.addAll(clock.namedNearby(text, 0, text.length()));
      boolean hasKnownHost = clock.entries().keySet().stream().anyMatch(hosts::has);
      for (String name : names) {
        quotes.add(new Quote(event, name, clock.entries().getOrDefault(name, 0), hasKnownHost));
      }
    }
  }

  /** Call it after the last event. It takes out each one whose text holds another. */
  List<Unread> removeFrom(List<Event> events) {
    if (quotes.isEmpty()) {
      return List.of();
    }
    Map<Integer, NavigableSet<Integer>> read = new HashMap<>();
    events.forEach(e -> read.computeIfAbsent(e.host, host -> new TreeSet<>()).add(e.number));
    Set<Event> glued = new HashSet<>();
    List<Unread> unread = new ArrayList<>();
    for (Quote quote : quotes) {
      int number = hosts.numbering().count(quote.name(), quote.written(), quote.name());
      var numbers = hosts.has(quote.name()) ? read.get(hosts.numberOf(quote.name())) : null;
      boolean isLacking =
          numbers == null
              ? number == 1 && (quote.hasKnownHost() || hosts.has(quote.name()))
              : number > 0 && number - 1 <= numbers.last() && !numbers.contains(number);
      if (isLacking) {
        Event event = quote.event();
        Map<Integer, Integer> counts = new HashMap<>(Map.of(event.host, event.number));
        counts.merge(hosts.numberOf(quote.name()), number, Math::max);
        glued.add(event);
        unread.add(new Unread(event.file, event.line, CAUSE, counts, counts.keySet()));
      }
    }
    events.removeAll(glued);
    return unread;
  }
}
