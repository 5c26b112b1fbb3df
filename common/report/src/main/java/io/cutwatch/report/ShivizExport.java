package io.cutwatch.report;

import io.cutwatch.api.Explanation;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.model.Excerpt.Interval;
import io.cutwatch.model.Excerpt.Lane;
import io.cutwatch.model.Excerpt.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes an excerpt as a log that ShiViz opens. ShiViz wants each host's counter to start at 1 and
 * rise by 1, so the clocks are made afresh from the excerpt's own events and messages.
 */
public final class ShivizExport {
  /** ShiViz takes a file's first line as its parser, and the second as its delimiter of runs. */
  private static final String HEADER = "(?<host>\\S+) (?<clock>{.*})\\n(?<event>.*)\n\n";

  /** What would end a host's name or its JSON string, or is markup to a careless viewer. */
  private static final Pattern UNFIT = Pattern.compile("[\\s\\p{Z}\"'\\\\<>&]");

  /** ShiViz keeps its hosts in plain objects, where these names are taken. */
  private static final Pattern RESERVED =
      Pattern.compile(
          "__\\w+__|constructor|hasOwnProperty|isPrototypeOf|propertyIsEnumerable"
              + "|toLocaleString|toString|valueOf");

  /** The words by which an export is read back. */
  private static final Pattern MARK = Pattern.compile("(?<=interval) (?=starts|ends)");

  /** In the order that they have at one Lamport time. */
  private enum Kind {
    BEGINNING,
    RECEIVE,
    EVENT,
    SEND,
    CUT
  }

  private record Step(long time, Kind kind, int lane, String text, @Nullable Message message) {}

  private final Excerpt excerpt;
  private final List<String> hosts = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  private ShivizExport(Excerpt excerpt) {
    this.excerpt = excerpt;
    Set<String> taken = new HashSet<>();
    for (Lane lane : excerpt.lanes()) {
      String host = UNFIT.matcher(SafeText.of(lane.process())).replaceAll("_");
      while (RESERVED.matcher(host).matches() || !taken.add(host)) {
        host += "~";
      }
      hosts.add(host);
    }
  }

  public static String of(Explanation explanation) {
    Excerpt excerpt = explanation.excerpt();
    if (excerpt == null) {
      throw new BadInputException("the watch has no near miss to export");
    }
    var export = new ShivizExport(excerpt);
    for (int lane = 0; lane < excerpt.lanes().size(); lane++) {
      export.addLane(lane);
    }
    excerpt.messages().forEach(export::addMessage);
    return export.write();
  }

  private void addLane(int index) {
    Lane lane = excerpt.lanes().get(index);
    Interval interval = lane.interval();
    Event start = interval == null ? null : interval.start();
    Event end = interval == null ? null : interval.end();
    String terms = interval == null ? "" : unmarked(String.join(" AND ", interval.terms()));
    if (interval != null && start == null) {
      steps.add(new Step(0, Kind.BEGINNING, index, "[interval starts] " + terms, null));
    }
    for (Event event :
        Stream.concat(lane.events().stream(), Stream.of(start, end)).distinct().toList()) {
      if (event != null) {
        String mark =
            event.equals(start)
                ? " [interval starts]"
                : event.equals(end) ? " [interval ends]" : "";
        String when = event.micros() == null ? "" : " at " + Units.time(event.micros());
        String text =
            unmarked(ExplanationLayout.what(event)) + mark + ", event " + event.position() + when;
        steps.add(new Step(event.time(), Kind.EVENT, index, text, null));
      }
    }
    if (interval != null && lane.cut() != null) {
      steps.add(new Step(lane.cut(), Kind.CUT, index, ("[cut] " + terms).strip(), null));
    }
  }

  /** A note or a name must not pass for a mark. The space is escaped as by {@link SafeText}. */
  private static String unmarked(String text) {
    return MARK.matcher(text).replaceAll("\\\\u0020");
  }

  private void addMessage(Message message) {
    String to = (excerpt.direct() ? "sent to " : "later heard of by ") + hosts.get(message.to());
    String from = (excerpt.direct() ? "received from " : "heard of ") + hosts.get(message.from());
    steps.add(new Step(message.sentAt(), Kind.SEND, message.from(), to, message));
    steps.add(new Step(message.receivedAt(), Kind.RECEIVE, message.to(), from, message));
  }

  private String write() {
    steps.sort(Comparator.comparingLong(Step::time).thenComparing(Step::kind));
    var log = new StringBuilder(HEADER);
    Map<Integer, Map<Integer, Integer>> clocks = new HashMap<>();
    Map<Message, Map<Integer, Integer>> stamps = new HashMap<>();
    Map<String, Map<Integer, Integer>> latestByHistory = new HashMap<>();
    for (Step step : steps) {
      Map<Integer, Integer> clock = clocks.computeIfAbsent(step.lane(), lane -> new TreeMap<>());
      // Each hold has a lane, but those of one process are still in that process's order.
      Map<Integer, Integer> earlier =
          latestByHistory.put(excerpt.lanes().get(step.lane()).history(), clock);
      if (earlier != null) {
        Map.copyOf(earlier).forEach((lane, count) -> clock.merge(lane, count, Math::max));
      }
      clock.merge(step.lane(), 1, Integer::sum);
      if (step.kind() == Kind.SEND) {
        stamps.put(step.message(), Map.copyOf(clock));
      } else if (step.kind() == Kind.RECEIVE) {
        stamps
            .getOrDefault(step.message(), Map.of())
            .forEach((lane, count) -> clock.merge(lane, count, Math::max));
      }
      log.append(hosts.get(step.lane())).append(' ').append(json(clock)).append('\n');
      log.append(SafeText.of(step.text())).append('\n');
    }
    return log.toString();
  }

  private String json(Map<Integer, Integer> clock) {
    return clock.entrySet().stream()
        .map(entry -> '"' + hosts.get(entry.getKey()) + "\":" + entry.getValue())
        .collect(Collectors.joining(",", "{", "}"));
  }
}
