package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Looks for events in the text that the expression left of one section. A log has no end marker, so
 * nothing else would tell that a host's last events, or all of them, were not read.
 */
final class UnreadText {
  private static final String MISSED =
      "this line has a clock, but the expression does not match it";
  private static final String CUT_CLOCK = "this line is cut off inside its clock";
  private static final String CUT_FILE =
      "the file seems cut off in this line; if it is whole, end it with a line break";

  private final Section section;
  private final Hosts hosts;
  private final StrayText strays;
  private final Predicate<String> ignored;
  private final Set<Integer> ownHosts = new LinkedHashSet<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private final List<Unread> certain = new ArrayList<>();
  private int readTo;

  /**
   * Whether it is a clock is decided once all hosts are known.
   *
   * @param named the names that it has in common with the text beside it
   * @param alone no event was read on its line
   */
  private record Candidate(
      ClockText clock, int line, List<String> named, String wordBefore, boolean alone) {}

  UnreadText(Section section, Hosts hosts, StrayText strays, Predicate<String> ignored) {
    this.section = section;
    this.strays = strays;
    this.ignored = ignored;
    this.hosts = hosts;
    readTo = section.start();
  }

  /** Takes in the text before an event that the window has. */
  void skipTo(Event event, EventLines lines, Regex.Match match, Window window) {
    ownHosts.add(event.host);
    strays.approach(new StrayText.Neighbour(event, lines));
    scanTo(match.start(), window);
    readTo = window.shownEnd(match.start(), match.end());
  }

  /** Notes an event of which only a part is there. */
  void wasCutOff(Event event, String cause) {
    certain.add(
        new Unread(
            event.file, event.line, cause, Map.of(event.host, event.number), List.of(event.host)));
  }

  /** Notes a line that was read as an event's text, and left the next line to no event. */
  void wasSwallowed(ClockText clock, String text, int line) {
    candidates.add(new Candidate(clock, line, clock.namesOnLeft(text), "", true));
  }

  void lacksClock(String text, int line) {
    String cause = "the log is cut off after this event's text, before its clock";
    if (!ignored.test(text)) {
      certain.add(new Unread(section.source().file(), line, cause, Map.of(), ownHosts));
    }
  }

  /** Takes in the text after the last match. */
  void finish(Window window) {
    strays.approach(null);
    scanTo(section.end(), window);
    strays.finish();
    LogText file = section.source();
    if (file.isUnterminated() && section.end() == file.length()) {
      Window tail = section.around(section.end());
      int lastLine = tail.text.lastIndexOf('\n', tail.text.length() - 2) + 1;
      if (readTo <= tail.offset + lastLine
          && !TerminalText.isBlank(tail.text.substring(lastLine))) {
        candidates.removeIf(last -> last.line() == file.lastLine() && last.named().isEmpty());
        if (candidates.stream().noneMatch(last -> last.line() == file.lastLine())) {
          certain.add(new Unread(file.file(), file.lastLine(), CUT_FILE, Map.of(), ownHosts));
        }
      }
    }
  }

  /** Takes in a stretch of the window, as when one event's line was taken for another's text. */
  void scan(Window window, int from, int to) {
    String text = window.colourless();
    int start = from - window.offset;
    int end = to - window.offset;
    for (ClockText clock = ClockText.find(text, start, end);
        clock != null;
        clock = ClockText.find(text, clock.end(), end)) {
      int index = window.offset + clock.start();
      int lineStart = Math.max(from, window.lineStart(index));
      if (ignored.test(window.between(lineStart, Math.min(to, window.lineEnd(index))))) {
        continue;
      }
      boolean alone =
          (start == 0 || text.lastIndexOf('\n', clock.start()) >= start - 1)
              && text.indexOf('\n', clock.end()) <= end;
      candidates.add(
          new Candidate(
              clock,
              window.lineAt(index),
              clock.namedNearby(text, start, end),
              clock.closed() ? "" : clock.wordBefore(text),
              alone));
    }
  }

  private void scanTo(int to, Window latest) {
    int from = readTo;
    while (from < Math.min(to, latest.offset)) {
      Window window = section.around(from);
      int end = Math.min(to, window.middleEnd);
      scan(window, from, end);
      strays.scan(window, from, end);
      from = end;
    }
    scan(latest, from, to);
    strays.scan(latest, from, to);
  }

  /** Call it when every file has been read. It adds the hosts of which no event was. */
  List<Unread> events() {
    List<Unread> events = new ArrayList<>();
    for (Candidate candidate : candidates) {
      try {
        if (isClock(candidate)) {
          events.add(unread(candidate));
        }
      } catch (BadInputException e) {
        throw InputFiles.refusal(
            section.source().file(), candidate.line(), String.valueOf(e.getMessage()));
      }
    }
    events.addAll(certain);
    return events;
  }

  /** Other JSON of numbers seldom has only hosts for its keys, or repeats a key beside it. */
  private boolean isClock(Candidate candidate) {
    Map<String, Integer> entries = candidate.clock().entries();
    List<String> counted =
        entries.keySet().stream().filter(n -> entries.getOrDefault(n, 0) > 0).toList();
    if (counted.isEmpty() && candidate.clock().closed()) {
      return false; // All zeros, as in a model's initial state, name no event.
    }
    return (candidate.alone() && !candidate.named().isEmpty())
        || hosts.has(candidate.wordBefore())
        || (!counted.isEmpty() && counted.stream().allMatch(hosts::has));
  }

  private Unread unread(Candidate candidate) {
    ClockText clock = candidate.clock();
    Map<Integer, Integer> counts = new HashMap<>();
    for (Map.Entry<String, Integer> entry : clock.entries().entrySet()) {
      if (entry.getValue() > 0) {
        String name = entry.getKey();
        counts.put(hosts.numberOf(name), hosts.numbering().count(name, entry.getValue(), name));
      }
    }
    // A clock that no host stands beside may be quoted from an event that was read.
    Set<Integer> suspects = new LinkedHashSet<>();
    if (hosts.has(candidate.wordBefore())) {
      suspects.add(hosts.numberOf(candidate.wordBefore()));
    } else if (candidate.alone()) {
      candidate.named().forEach(name -> suspects.add(hosts.numberOf(name)));
    }
    return new Unread(
        section.source().file(),
        candidate.line(),
        clock.closed() ? MISSED : CUT_CLOCK,
        counts,
        suspects.isEmpty() && !clock.closed() ? ownHosts : suspects);
  }
}
