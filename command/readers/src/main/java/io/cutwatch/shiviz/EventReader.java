package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns each match of a section's expression into an {@link Event}. */
final class EventReader {
  private static final int EVENTS_PER_PROGRESS = 1 << 14;
  private static final String CUT_TEXT =
      "the file seems cut off in this event's text; if it is whole, end it with a line break";

  private final Hosts hosts;
  private final IntFunction<HostFlags> flagsOf;
  private final Collection<CompiledFlag> flags;
  private final Map<CompiledFlag, CompiledFlag> copies = new LinkedHashMap<>();
  private final Predicate<String> ignored;
  private final @Nullable TimeFormat times;
  private final IntConsumer progress;
  private final GluedLines glued;
  private final List<Event> events = new ArrayList<>();
  private final List<UnreadText> sections = new ArrayList<>();

  EventReader(
      RegexEngine engine,
      Hosts hosts,
      IntFunction<HostFlags> flagsOf,
      Collection<CompiledFlag> flags,
      LogFormat format,
      IntConsumer progress) {
    this.hosts = hosts;
    this.flagsOf = flagsOf;
    this.flags = flags;
    glued = new GluedLines(hosts);
    flags.forEach(flag -> copies.put(flag, new CompiledFlag(engine, flag.rule())));
    List<Regex> excuses =
        format.ignore().stream().map(source -> new Regex(engine, source, "--ignore")).toList();
    ignored =
        text -> excuses.stream().anyMatch(each -> each.find(TerminalText.plain(text), 0) != null);
    this.times = format.timeFormat() == null ? null : new TimeFormat(format.timeFormat());
    this.progress = progress;
  }

  /** All that have been read, in the order of the files. */
  List<Event> events() {
    return events;
  }

  boolean hasDaylessTimes() {
    return times != null && times.isDayless();
  }

  /** The lines that show further events. Call it once, before {@link #events}. */
  List<Unread> unread() {
    List<Unread> lines = new ArrayList<>(glued.removeFrom(events));
    sections.forEach(text -> lines.addAll(text.events()));
    return lines;
  }

  void read(Section section) {
    Regex regex = section.events();
    flags.forEach(flag -> flag.rule().requireGroups(regex.groups()));
    String timeGroup = times == null ? "" : timeGroup(section);
    LogText file = section.source();
    UnreadText unread =
        new UnreadText(section, hosts, new StrayText(regex, copies, flagsOf, ignored), ignored);
    sections.add(unread);
    Search search = new Search(section, regex, section.start());
    Regex.Match last = null;
    for (Regex.Match match = search.next(); match != null; match = search.next()) {
      Window window = search.window();
      int unreadFrom = last == null ? section.start() : last.end();
      last = match;
      int clockIndex = window.text.indexOf(match.group("clock"), match.start() - window.offset);
      int clock = Math.max(match.start(), window.offset + clockIndex);
      int line = window.lineAt(clock);
      try {
        EventLines lines = EventLines.of(section, window, unreadFrom, match);
        Event event = event(lines.match(), file.file(), line, micros(match, timeGroup));
        unread.skipTo(event, lines, match, window);
        glued.scan(event, lines);
        if (LostText.shows(regex, match, clock, window, unread)) {
          unread.wasCutOff(event, "this clock has no line of text");
        } else if (LostText.isOutOfTurn(regex, match, clock, window, unreadFrom, unread)) {
          unread.wasCutOff(event, "this clock may have taken the text of the next");
        } else if (match.group("event").isEmpty() && match.end() == section.end()) {
          unread.wasCutOff(event, "the log is cut off after this clock, before the event's text");
        } else if (file.isUnterminated() && lines.end() >= file.length() - 1) {
          addLastEvent(event, lines, unread);
        } else {
          events.add(event);
        }
      } catch (BadInputException e) {
        throw InputFiles.refusal(file.file(), line, String.valueOf(e.getMessage()));
      }
      if (events.size() % EVENTS_PER_PROGRESS == 0) {
        progress.accept(line);
      }
    }
    unread.finish(search.window());
    if (last != null) {
      findTextWithoutClock(section, last, unread);
    }
  }

  /** Its text may be cut off, so it counts only if it sets a flag, whatever more it had. */
  private void addLastEvent(Event event, EventLines lines, UnreadText unread) {
    List<Regex.Match> longer = lines.continuations();
    if (!longer.isEmpty()) {
      unread.wasCutOff(event, CUT_TEXT);
    }
    if (longer.stream().allMatch(other -> setsTheSame(other, lines.match()) && setsAFlag(other))) {
      events.add(event);
    }
  }

  private boolean setsTheSame(Regex.Match one, Regex.Match other) {
    String host = hostOf(one);
    try {
      return flags.stream().allMatch(f -> f.effectOf(one, host).equals(f.effectOf(other, host)));
    } catch (BadInputException e) {
      return false; // Text that the log does not have is no reason to refuse it.
    }
  }

  /** A code that ends one line's colour often stands at the start of the next. */
  static String hostOf(Regex.Match event) {
    return TerminalText.plain(event.group("host"));
  }

  /**
   * Where text comes before its clock, a cut between the two leaves no clock to find. The last line
   * is such a text if, with a clock's line after it, it would be an event that sets a flag.
   */
  private void findTextWithoutClock(Section section, Regex.Match last, UnreadText unread) {
    Window tail = section.around(section.end());
    int start = tail.lineStart(tail.shownEnd(tail.offset, tail.end()));
    if (last.start() < tail.offset || tail.shownEnd(last.start(), last.end()) > start) {
      return;
    }
    int end = tail.shownEnd(last.start(), last.end());
    String clockLine = tail.between(tail.lineStart(end), end);
    String lone = tail.between(start, tail.lineEnd(start)).stripTrailing();
    int line = tail.lineAt(start);
    try {
      Regex.Match joined = section.events().find(lone + "\n" + clockLine + "\n", 0);
      if (joined != null && joined.start() < lone.length() && maySetAFlag(joined)) {
        unread.lacksClock(lone, line);
      }
    } catch (BadInputException e) {
      throw InputFiles.refusal(section.source().file(), line, String.valueOf(e.getMessage()));
    }
  }

  private boolean maySetAFlag(Regex.Match madeUp) {
    try {
      return setsAFlag(madeUp);
    } catch (BadInputException e) {
      return true; // Text of no event is no reason to refuse a log.
    }
  }

  private boolean setsAFlag(Regex.Match event) {
    return flags.stream().anyMatch(flag -> flag.isTriggeredBy(event, hostOf(event)));
  }

  private long micros(Regex.Match match, String timeGroup) {
    if (times == null) {
      return Script.NO_TIME;
    }
    if (match.group(timeGroup).isEmpty()) {
      throw new BadInputException(
          "--time-format is given, but the expression finds no time in this event; give a --regex"
              + " whose group (?<timestamp>...) has it");
    }
    return times.micros(match.group(timeGroup));
  }

  private Event event(Regex.Match match, String file, int line, long micros) {
    int host = hosts.numberOf(hostOf(match));
    Clock clock = hosts.parseClock(match.group("clock"), hostOf(match));
    if (clock.get(host) == 0) {
      if (Numbering.isEventZero(match)) {
        throw new Numbering.StartsAtZero();
      }
      throw new BadInputException(
          "the clock has no entry for its own host " + hosts.spell(host) + hint(host, clock));
    }
    Effects effects = flagsOf.apply(host).effectsOf(match);
    return new Event(host, clock, file, line, micros, effects);
  }

  private String hint(int host, Clock clock) {
    for (int i = 0; i < clock.size(); i++) {
      if (hosts.names().get(clock.hostAt(i)).contains(hosts.names().get(host))) {
        return "; does the expression's group `host` take only a part of "
            + hosts.spell(clock.hostAt(i))
            + "?";
      }
    }
    return "";
  }

  private static String timeGroup(Section section) {
    return TimeFormat.GROUPS.stream()
        .filter(section.events().groups()::contains)
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    section.source().file()
                        + ": --time-format needs an expression with a group (?<timestamp>...), (?<date>...) or (?<time>...)"));
  }
}
