package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Turns each match of a section's expression into an {@link Event}. */
final class EventReader {
  private static final int EVENTS_PER_PROGRESS = 1 << 14;
  private static final String CUT_TEXT =
      "the file seems cut off in this event's text; if it is whole, end it with a line break";

  private final Hosts hosts;
  private final Function<String, HostFlags> flagsOf;
  private final Collection<CompiledFlag> flags;
  private final Map<CompiledFlag, CompiledFlag> copies = new LinkedHashMap<>();
  private final List<CompiledPattern> patterns;
  private final @Nullable TimeFormat times;
  private final IntConsumer progress;
  private final List<Event> events = new ArrayList<>();
  private final Map<Section, UnreadText> sections = new LinkedHashMap<>();
  private final List<LastEvent> unterminated = new ArrayList<>();

  /**
   * An event whose text runs to the end of a file that has no final line break.
   *
   * @param isDecided it sets a flag, and would do the same if its text went on
   */
  private record LastEvent(Event event, String text, boolean isDecided, UnreadText unread) {}

  EventReader(
      RegexEngine engine,
      Hosts hosts,
      Function<String, HostFlags> flagsOf,
      Collection<CompiledFlag> flags,
      @Nullable String timeFormat,
      IntConsumer progress) {
    this.hosts = hosts;
    this.flagsOf = flagsOf;
    this.flags = flags;
    flags.forEach(flag -> copies.put(flag, new CompiledFlag(engine, flag.rule())));
    patterns = flags.stream().flatMap(CompiledFlag::patterns).toList();
    this.times = timeFormat == null ? null : new TimeFormat(timeFormat);
    this.progress = progress;
  }

  /** All that have been read, in the order of the files. */
  List<Event> events() {
    return events;
  }

  boolean hasDaylessTimes() {
    return times != null && times.isDayless();
  }

  /** The lines that show further events. Call it once, after the last section. */
  List<Unread> unread() {
    for (LastEvent last : unterminated) {
      if (!last.isDecided() || isStartOfOtherText(last.text())) {
        events.remove(last.event());
      }
      last.unread().wasCutOff(last.event(), CUT_TEXT);
    }
    return sections.values().stream().flatMap(text -> text.events().stream()).toList();
  }

  void read(Section section) {
    Regex regex = section.events();
    flags.forEach(flag -> flag.rule().requireGroups(regex.groups()));
    String timeGroup = times == null ? "" : timeGroup(section);
    LogText file = section.source();
    UnreadText unread = new UnreadText(section, hosts, new StrayLines(hosts, copies, flagsOf));
    sections.put(section, unread);
    Search search = new Search(section, regex, section.start());
    Regex.Match last = null;
    for (Regex.Match match = search.next(); match != null; match = search.next()) {
      Window window = search.window();
      unread.skipTo(match, window);
      int unreadFrom = last == null ? section.start() : last.end();
      last = match;
      int clockIndex = window.text.indexOf(match.group("clock"), match.start() - window.offset);
      int line = window.lineAt(Math.max(match.start(), window.offset + clockIndex));
      try {
        EventLines lines = EventLines.of(section, window, unreadFrom, match);
        Event event = event(lines.match(), file.file(), line, micros(match, timeGroup));
        if (scanSwallowed(match, window, regex, unread) || lacksLineBefore(lines, window)) {
          unread.wasCutOff(event, "this clock has no line of text");
          continue;
        }
        tryRestOfLine(match, window, event);
        if (!hasText(lines.match())
            && !setsAFlag(lines.match())
            && PartedText.readings(regex, window, unreadFrom, match).stream()
                .anyMatch(joined -> hasText(joined) && setsAFlag(joined))) {
          unread.wasCutOff(event, "a blank line parts this clock from text that sets a flag");
          continue;
        }
        if (match.group("event").isEmpty() && match.end() == section.end()) {
          unread.wasCutOff(event, "the log is cut off after this clock, before the event's text");
          continue;
        }
        if (file.isUnterminated() && lines.end() >= file.length() - 1) {
          noteLastEvent(event, lines, unread);
        }
        events.add(event);
        unread.wasRead(event, lines);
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

  private void noteLastEvent(Event event, EventLines lines, UnreadText unread) {
    List<Regex.Match> longer = lines.continuations();
    if (!longer.isEmpty()) {
      boolean isDecided =
          setsAFlag(lines.match())
              && longer.stream().allMatch(other -> setsTheSame(other, lines.match()));
      unterminated.add(new LastEvent(event, lines.match().group("event"), isDecided, unread));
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

  private static boolean hasText(Regex.Match event) {
    return !TerminalText.isBlank(event.group("event"));
  }

  /** A code that ends one line's colour often stands at the start of the next. */
  static String hostOf(Regex.Match event) {
    return TerminalText.plain(event.group("host"));
  }

  private void tryRestOfLine(Regex.Match match, Window window, Event event) {
    int end = match.end() - window.offset;
    int lineEnd = window.text.indexOf('\n', end - 1);
    String text = match.group("event");
    if (lineEnd > end && window.text.startsWith(text, end - text.length())) {
      String whole = window.text.substring(end - text.length(), lineEnd);
      patterns.forEach(each -> each.tryOnWholeText(whole, event, hosts.names().get(event.host)));
    }
  }

  /**
   * Where text comes before its clock, a cut between the two leaves no clock to find. The last line
   * is such a text if, with a clock's line after it, it would be an event that sets a flag.
   */
  private void findTextWithoutClock(Section section, Regex.Match last, UnreadText unread) {
    Window tail = section.around(section.end());
    String text = tail.text.stripTrailing();
    int lastLine = text.lastIndexOf('\n') + 1;
    int end = last.end() - tail.offset;
    if (end <= 0 || end > lastLine) {
      return;
    }
    String clockLine = text.substring(text.lastIndexOf('\n', end - 2) + 1, end);
    String lone = text.substring(lastLine);
    int line = tail.lineAt(tail.offset + lastLine);
    try {
      Regex.Match joined = section.events().find(lone + "\n" + clockLine + "\n", 0);
      if (joined != null && joined.start() < lone.length() && setsAFlag(joined)) {
        unread.lacksClock(line);
      }
    } catch (BadInputException e) {
      throw InputFiles.refusal(section.source().file(), line, String.valueOf(e.getMessage()));
    }
  }

  private boolean setsAFlag(Regex.Match event) {
    return flags.stream().anyMatch(flag -> flag.isTriggeredBy(event, hostOf(event)));
  }

  /**
   * Where an event's line of text is missing or out of turn, another event's line is taken for it.
   * An event's text may quote a clock too, so there must be a further sign.
   *
   * @return whether the event has no text but that line
   */
  private static boolean scanSwallowed(
      Regex.Match match, Window window, Regex regex, UnreadText unread) {
    String text = window.colourless();
    int start = match.start() - window.offset;
    int end = match.end() - window.offset;
    int lastLine = text.lastIndexOf('\n', end - 1) + 1;
    if (lastLine <= start || match.group("event").indexOf('{') < 0) {
      return false;
    }
    String line = text.substring(lastLine, end);
    if (ClockText.findOfEvent(line) != null) {
      Regex.Match next = regex.find(window.text, lastLine);
      if (next != null
          && next.start() < end
          && wordsBefore(text, next.start()) == wordsBefore(text, start)) {
        unread.scan(window, window.offset + lastLine, match.end());
        return match.group("event").length() <= line.length();
      }
    }
    ClockText last = ClockText.findAtEndAfterItsName(line);
    int nextLineEnd = text.indexOf('\n', end + 1);
    if (last != null
        && match.group("event").length() >= line.length()
        && nextLineEnd > 0
        && !text.substring(end, nextLineEnd).isBlank()) {
      Regex.Match next = regex.find(window.text, end);
      if (next == null || next.start() > nextLineEnd) {
        unread.wasSwallowed(last, line, window.lineAt(window.offset + lastLine));
      }
    }
    return false;
  }

  /** Where text comes before its clock, the empty end of an earlier line is taken for it. */
  private static boolean lacksLineBefore(EventLines lines, Window window) {
    int start = lines.start() - window.offset;
    return !hasText(lines.match())
        && start > 0
        && window.text.charAt(start - 1) != '\n'
        && lines.needsBlankFirstLineForText();
  }

  /** Those of a prefix, such as a container runner puts on each line. */
  private static int wordsBefore(String text, int index) {
    return new StringTokenizer(text.substring(text.lastIndexOf('\n', index - 1) + 1, index))
        .countTokens();
  }

  /** Whether other events go on after this text, and none stops there. */
  private boolean isStartOfOtherText(String text) {
    int equal = 0;
    boolean longer = false;
    for (Section section : sections.keySet()) {
      Search search = new Search(section, section.events(), section.start());
      for (Regex.Match match = search.next(); match != null; match = search.next()) {
        String other = match.group("event").stripTrailing();
        equal += other.equals(text.stripTrailing()) ? 1 : 0;
        longer |= other.length() > text.length() && other.startsWith(text);
        if (equal > 1) {
          return false;
        }
      }
    }
    return longer;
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
    Clock clock = hosts.parseClock(match.group("clock"));
    if (clock.get(host) == 0) {
      throw new BadInputException(
          "the clock has no entry for its own host " + hosts.spell(host) + hint(host, clock));
    }
    Effects effects = flagsOf.apply(hosts.names().get(host)).effectsOf(match);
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
