package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Turns each match of a section's expression into an {@link Event}. */
final class EventReader {
  private static final int EVENTS_PER_PROGRESS = 1 << 14;

  private final Hosts hosts;
  private final Set<String> keptGroups = new LinkedHashSet<>(List.of("event"));
  private final Collection<FlagRule> rules;
  private final @Nullable TimeFormat times;
  private final IntConsumer progress;
  private final List<Event> events = new ArrayList<>();

  EventReader(
      Hosts hosts, Collection<FlagRule> rules, @Nullable String timeFormat, IntConsumer progress) {
    this.hosts = hosts;
    this.rules = rules;
    this.times = timeFormat == null ? null : new TimeFormat(timeFormat);
    this.progress = progress;
    rules.forEach(rule -> rule.patterns().forEach(pattern -> keptGroups.add(pattern.group())));
  }

  /** All that have been read, in the order of the files. */
  List<Event> events() {
    return events;
  }

  void read(Section section) {
    Regex regex = section.events();
    rules.forEach(rule -> rule.requireGroups(regex.groups()));
    String timeGroup = times == null ? "" : timeGroup(section);
    for (Regex.Match match = section.find(regex, 0);
        match != null;
        match = section.find(regex, match.next())) {
      String clock = match.group("clock");
      int clockIndex = Math.max(match.start(), section.text().indexOf(clock, match.start()));
      int line = section.source().lineAt(section.offset() + clockIndex);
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
    Map<String, String> groups = new HashMap<>();
    keptGroups.forEach(name -> groups.put(name, match.group(name)));
    return new Event(host, clock, file, line, micros, Map.copyOf(groups));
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
