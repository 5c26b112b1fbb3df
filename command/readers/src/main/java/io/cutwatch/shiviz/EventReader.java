package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Turns each match of a section's expression into an {@link Event}. */
final class EventReader {
  private static final int EVENTS_PER_PROGRESS = 1 << 14;

  private final Hosts hosts;
  private final Function<String, HostFlags> flagsOf;
  private final Collection<FlagRule> rules;
  private final @Nullable TimeFormat times;
  private final IntConsumer progress;
  private final List<Event> events = new ArrayList<>();

  EventReader(
      Hosts hosts,
      Function<String, HostFlags> flagsOf,
      Collection<FlagRule> rules,
      @Nullable String timeFormat,
      IntConsumer progress) {
    this.hosts = hosts;
    this.flagsOf = flagsOf;
    this.rules = rules;
    this.times = timeFormat == null ? null : new TimeFormat(timeFormat);
    this.progress = progress;
  }

  /** All that have been read, in the order of the files. */
  List<Event> events() {
    return events;
  }

  void read(Section section) {
    Regex regex = section.events();
    rules.forEach(rule -> rule.requireGroups(regex.groups()));
    String timeGroup = times == null ? "" : timeGroup(section);
    Search search = new Search(section, regex, section.start());
    for (Regex.Match match = search.next(); match != null; match = search.next()) {
      Window window = search.window();
      int clockIndex = window.text.indexOf(match.group("clock"), match.start() - window.offset);
      int line = window.lineAt(Math.max(match.start(), window.offset + clockIndex));
      try {
        long micros = times == null ? Script.NO_TIME : times.micros(match.group(timeGroup));
        events.add(event(match, section.source().file(), line, micros));
      } catch (BadInputException e) {
        throw InputFiles.refusal(section.source().file(), line, String.valueOf(e.getMessage()));
      }
      if (events.size() % EVENTS_PER_PROGRESS == 0) {
        progress.accept(line);
      }
    }
  }

  private Event event(Regex.Match match, String file, int line, long micros) {
    int host = hosts.numberOf(match.group("host"));
    Clock clock = hosts.parseClock(match.group("clock"));
    if (clock.get(host) == 0) {
      throw new BadInputException("the clock has no entry for its own host " + hosts.spell(host));
    }
    Effects effects = flagsOf.apply(hosts.names().get(host)).effectsOf(match);
    return new Event(host, clock, file, line, micros, effects);
  }

  private static String timeGroup(Section section) {
    return TimeFormat.GROUPS.stream()
        .filter(section.events().groups()::contains)
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    section.source().file()
                        + ": --time-format needs an expression with one of the groups "
                        + String.join(", ", TimeFormat.GROUPS)));
  }
}
