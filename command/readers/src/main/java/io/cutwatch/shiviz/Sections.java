package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a file's expressions, and in it the execution that the user chose. */
final class Sections {
  private static final List<String> REQUIRED_GROUPS = List.of("host", "clock", "event");
  private static final int MAX_LISTED = 20;

  /** GoVector may put a time before the host, and a space after a clock would hide its event. */
  private static final String GOVECTOR_AS_SAVED =
      "(?:^(?<timestamp>\\d+) )?" + LogFormat.GOVECTOR.replace("\\n", "[ \\t]*\\n");

  private final RegexEngine engine;
  private final LogFormat format;

  Sections(RegexEngine engine, LogFormat format) {
    this.engine = engine;
    this.format = format;
  }

  Section choose(LogText file) {
    Section chosen = chosenExecution(file);
    if (!hasEvent(chosen)) {
      throw withoutEvents(chosen, hasHeader(file));
    }
    return chosen;
  }

  private Section chosenExecution(LogText file) {
    List<Section> executions = executions(file);
    String wanted = format.execution();
    if (wanted == null && executions.size() == 1) {
      return executions.get(0);
    }
    List<Section> labelled = executions.stream().filter(e -> e.label().equals(wanted)).toList();
    if (labelled.size() == 1) {
      return labelled.get(0);
    }
    StringBuilder list = new StringBuilder();
    for (int number = 1; number <= executions.size(); number++) {
      Section execution = executions.get(number - 1);
      if (Integer.toString(number).equals(wanted)) {
        return execution;
      }
      if (number <= MAX_LISTED) {
        list.append(number == 1 ? " " : ", ")
            .append(number)
            .append(' ')
            .append(Names.excerpt(execution.label()));
      }
    }
    throw new BadInputException(
        file.file()
            + ": --execution must give the number or the label of one of its executions, of which"
            + " it has "
            + executions.size()
            + ":"
            + list);
  }

  private List<Section> executions(LogText file) {
    List<String> top = top(file);
    boolean hasHeader = hasHeader(file);
    // The line for a delimiter is often left out.
    boolean eventOnLine2 = top.size() == 2 && ClockText.findOfEvent(top.get(1)) != null;
    List<String> header = !hasHeader ? List.of() : eventOnLine2 ? top.subList(0, 1) : top;
    int offset = header.stream().mapToInt(line -> line.length() + 1).sum();
    Regex events = eventRegex(file, header);
    Section body = new Section(file, "", offset, file.length(), events);
    Regex delimiter = delimiter(file, header);
    List<Section> parts = delimiter == null ? List.of(body) : split(body, delimiter);
    List<Section> executions =
        parts.stream().filter(part -> hasEvent(part) || firstClock(part) >= 0).toList();
    if (executions.isEmpty()) {
      throw withoutEvents(body, hasHeader);
    }
    if (!hasHeader && format.regex() == null) {
      executions.stream().filter(Sections::hasEvent).forEach(Sections::refuseTextBeforeClock);
    }
    return executions;
  }

  private static List<String> top(LogText file) {
    return file.around(0, 0, file.length()).text.lines().limit(2).toList();
  }

  private static boolean hasHeader(LogText file) {
    String first = top(file).get(0);
    return first.contains("(?<host>") || first.contains("(?<clock>");
  }

  private static boolean hasEvent(Section section) {
    return new Search(section, section.events(), section.start()).next() != null;
  }

  /** The index of the first clock that looks like an event's, or -1. */
  private static int firstClock(Section section) {
    for (int from = section.start(); from < section.end(); ) {
      Window window = section.around(from);
      ClockText clock = ClockText.findOfEvent(window.text);
      if (clock != null) {
        return window.offset + clock.start();
      }
      from = window.end();
    }
    return -1;
  }

  private BadInputException withoutEvents(Section section, boolean hasHeader) {
    LogText file = section.source();
    Window head = section.around(section.start());
    if (head.end() == section.end() && head.text.isBlank()) {
      return file.refusal(
          0,
          (hasHeader ? "the file is empty but for its header" : "the file is empty")
              + ", as when a process never flushed its log; leave it out to check the others");
    }
    if (head.text.indexOf('\0') >= 0) {
      return file.refusal(
          0, "the file is not text: it may be compressed, or UTF-16 with no byte-order mark");
    }
    int clock = firstClock(section);
    if (file.isUnterminated() && clock >= 0 && file.lineAt(clock) == file.lastLine()) {
      return file.refusal(clock, "no event matches, as the file is cut off in its first");
    }
    return file.refusal(
        Math.max(clock, section.start()),
        format.regex() != null
            ? "no event matches the expression"
            : hasHeader
                ? "no event matches the expression on line 1, which must match whole lines, as in"
                    + " ShiViz; one given with --regex need not"
                : "no event matches GoVector's expression; give this log's own with --regex");
  }

  private Regex eventRegex(LogText file, List<String> header) {
    String origin = "--regex";
    String source = format.regex();
    if (source == null) {
      origin = InputFiles.place(file.file(), 1);
      source = header.isEmpty() ? LogFormat.GOVECTOR : header.get(0).strip();
    }
    if (source.equals(LogFormat.GOVECTOR)) {
      source = GOVECTOR_AS_SAVED;
    }
    if (format.regex() == null && !header.isEmpty()) {
      source = "^" + source + "[ \\t]*$"; // ShiViz anchors a header, but not what is typed in.
    }
    Regex regex = new Regex(engine, source, origin);
    for (String group : REQUIRED_GROUPS) {
      if (!regex.groups().contains(group)) {
        throw new BadInputException(origin + ": the expression has no group (?<" + group + ">...)");
      }
    }
    return regex;
  }

  private @Nullable Regex delimiter(LogText file, List<String> header) {
    String option = format.delimiter();
    if (option != null) {
      return option.isEmpty() ? null : new Regex(engine, option, "--delimiter");
    }
    if (header.size() < 2 || header.get(1).isBlank()) {
      return null;
    }
    return new Regex(engine, "^" + header.get(1).strip() + "$", InputFiles.place(file.file(), 2));
  }

  private static List<Section> split(Section body, Regex delimiter) {
    List<Section> parts = new ArrayList<>();
    String label = "";
    int start = body.start();
    Search search = new Search(body, delimiter, start);
    for (Regex.Match match = search.next(); match != null; match = search.next()) {
      if (match.start() == match.end()) {
        throw body.source().refusal(match.start(), "the delimiter matches no text");
      }
      parts.add(body.part(label, start, match.start()));
      label = match.group("trace");
      start = match.end();
    }
    parts.add(body.part(label, start, body.end()));
    return parts;
  }

  /** GoVector's expression matches such a log too, but pairs each clock with the wrong text. */
  private static void refuseTextBeforeClock(Section section) {
    Window tail = section.around(section.end());
    int lastLine = tail.offset + tail.text.stripTrailing().lastIndexOf('\n') + 1;
    Regex.Match last = new Search(section, section.events(), lastLine).next();
    Search search = new Search(section, section.events(), section.start());
    Regex.Match first = Objects.requireNonNull(search.next());
    Window head = search.window();
    if (last != null
        && last.start() == lastLine
        && last.group("clock").contains('"' + last.group("host") + '"')
        && !head.text.substring(0, first.start() - head.offset).isBlank()) {
      throw section
          .source()
          .refusal(
              lastLine,
              "the log starts with text and ends with a clock, unlike GoVector's; it is cut off or, if each event's"
                  + " text precedes its clock, needs"
                  + " --regex '(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})'");
    }
  }
}
