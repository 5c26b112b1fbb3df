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
    List<String> top = file.around(0, 0, file.length()).text.lines().limit(2).toList();
    boolean hasHeader = top.get(0).contains("(?<host>") || top.get(0).contains("(?<clock>");
    List<String> header = hasHeader ? top : List.of();
    int offset = header.stream().mapToInt(line -> line.length() + 1).sum();
    Regex events = eventRegex(file, header);
    Section body = new Section(file, "", offset, file.length(), events);
    Regex delimiter = delimiter(file, header);
    List<Section> executions = delimiter == null ? List.of(body) : split(body, delimiter);
    executions =
        executions.stream().filter(e -> new Search(e, events, e.start()).next() != null).toList();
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
              "the log starts with text and ends with a clock, unlike GoVector's; if each event's"
                  + " text precedes its clock, give"
                  + " --regex '(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})'");
    }
  }
}
