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

  /** A space after a clock would otherwise hide its event. */
  private static final String GOVECTOR_AS_SAVED = LogFormat.GOVECTOR.replace("\\n", "[ \\t]*\\n");

  private final RegexEngine engine;
  private final LogFormat format;

  Sections(RegexEngine engine, LogFormat format) {
    this.engine = engine;
    this.format = format;
  }

  Section choose(LogText file) {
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
    String text = file.text();
    List<String> top = text.lines().limit(2).toList();
    boolean hasHeader = top.get(0).contains("(?<host>") || top.get(0).contains("(?<clock>");
    List<String> header = hasHeader ? top : List.of();
    int offset = header.stream().mapToInt(line -> line.length() + 1).sum();
    Regex events = eventRegex(file, header);
    Section body = new Section(file, "", offset, text.substring(offset), events);
    Regex delimiter = delimiter(file, header);
    List<Section> executions = delimiter == null ? List.of(body) : split(body, delimiter);
    executions = executions.stream().filter(e -> e.find(events, 0) != null).toList();
    boolean byDefault = !hasHeader && format.regex() == null;
    if (executions.isEmpty()) {
      throw file.refusal(
          offset,
          byDefault
              ? "no event matches GoVector's expression; give this log's own with --regex"
              : "no event matches the expression");
    }
    if (byDefault) {
      executions.forEach(Sections::refuseTextBeforeClock);
    }
    return executions;
  }

  private Regex eventRegex(LogText file, List<String> header) {
    String origin = "--regex";
    String source = format.regex();
    if (source == null) {
      origin = InputFiles.place(file.file(), 1);
      source = header.isEmpty() ? LogFormat.GOVECTOR : header.get(0).strip();
    }
    Regex regex =
        new Regex(engine, source.equals(LogFormat.GOVECTOR) ? GOVECTOR_AS_SAVED : source, origin);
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
    int start = 0;
    for (Regex.Match match = body.find(delimiter, 0);
        match != null;
        match = body.find(delimiter, match.next())) {
      if (match.start() == match.end()) {
        throw body.source().refusal(body.offset() + match.start(), "the delimiter matches no text");
      }
      parts.add(body.part(label, start, match.start()));
      label = match.group("trace");
      start = match.end();
    }
    parts.add(body.part(label, start, body.text().length()));
    return parts;
  }

  /** GoVector's expression matches such a log too, but pairs each clock with the wrong text. */
  private static void refuseTextBeforeClock(Section section) {
    String text = section.text();
    int end = text.length();
    while (end > 0 && Character.isWhitespace(text.charAt(end - 1))) {
      end--;
    }
    int lastLine = text.lastIndexOf('\n', end - 1) + 1;
    Regex.Match last = section.find(section.events(), lastLine);
    Regex.Match first = Objects.requireNonNull(section.find(section.events(), 0));
    if (last != null
        && last.start() == lastLine
        && last.group("clock").contains('"' + last.group("host") + '"')
        && !text.substring(0, first.start()).isBlank()) {
      throw section
          .source()
          .refusal(
              section.offset() + lastLine,
              "the log starts with text and ends with a clock, unlike GoVector's; if each event's"
                  + " text precedes its clock, give"
                  + " --regex '(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})'");
    }
  }
}
