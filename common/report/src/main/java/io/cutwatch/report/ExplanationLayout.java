package io.cutwatch.report;

import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.model.Excerpt.Interval;
import io.cutwatch.model.Excerpt.Lane;
import io.cutwatch.model.Excerpt.Message;
import io.cutwatch.model.Excerpt.News;
import io.cutwatch.model.Insight.PartCount;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an explanation says beyond a report: who had heard what, and how. */
final class ExplanationLayout {
  private static final int MAX_HOPS_NAMED = 8;

  private final Page page;
  private final int maxRows;

  ExplanationLayout(Page page, int maxRows) {
    this.page = page;
    this.maxRows = maxRows;
  }

  void explanation(Explanation explanation) {
    body(explanation);
    Long kept = explanation.keptMicros();
    if (kept != null) {
      page.sentence(
          "This is what was known at "
              + Units.time(kept)
              + ", when the detection's history was trimmed.");
    }
    Long trimmed = explanation.trimmedMicros();
    if (trimmed != null) {
      page.sentence(
          "History up to "
              + Units.time(trimmed)
              + " has been trimmed, so no message that old is shown.");
    }
  }

  private void body(Explanation explanation) {
    Reported detection = explanation.detection();
    Excerpt excerpt = explanation.excerpt();
    if (detection != null) {
      new DetectionLayout(page, maxRows, hearers(requireNonNull(excerpt)))
          .detection(detection, true);
      if (explanation.removed()) {
        removal(excerpt);
      }
      deaths(excerpt);
      falls(excerpt);
      news(excerpt);
      return;
    }
    WatchReport watch = requireNonNull(explanation.watch());
    var layout = new Layout(page, maxRows);
    layout.title(watch);
    if (excerpt != null) {
      nearMiss(excerpt);
    } else {
      page.heading("No near miss");
      page.sentence("No recent interval was found to have ended just too soon for another.");
    }
    layout.terms(watch.terms());
    parts(explanation.parts(), watch.terms().size());
    layout.gaps(watch.gaps());
    layout.takeovers(watch.takeovers());
  }

  private void removal(Excerpt excerpt) {
    boolean isUnsure =
        excerpt.lanes().stream()
            .map(Lane::interval)
            .anyMatch(each -> each != null && each.terms().isEmpty() && each.end() == null);
    page.heading("This watch has been removed");
    page.sentence(
        "No report has this detection."
            + (isUnsure ? " An interval that is shown as open may have ended since." : ""));
  }

  private void deaths(Excerpt excerpt) {
    DetectionLayout.caveat(
        page,
        "Its death began its interval: ",
        excerpt.lanes(),
        lane ->
            lane.interval() != null
                && lane.interval().start() != null
                && lane.interval().start().what().equals(Event.WENT_DOWN),
        Lane::process);
  }

  private void falls(Excerpt excerpt) {
    List<String[]> noted = new ArrayList<>();
    for (Lane lane : excerpt.lanes()) {
      Interval interval = lane.interval();
      Event end = interval == null ? null : interval.end();
      if (end != null && end.note() != null) {
        noted.add(new String[] {lane.process(), what(end)});
      }
    }
    if (!noted.isEmpty()) {
      page.heading("Notes at the intervals' ends");
      var table = new Table("process", "ended by");
      noted.stream().limit(maxRows).forEach(table::addNoted);
      page.table(table);
      Layout.more(page, noted.size() - maxRows);
    }
  }

  private void news(Excerpt excerpt) {
    if (excerpt.heard().isEmpty()) {
      return;
    }
    page.heading("The last that each had heard of the others, as its interval began");
    var table = new Table("process", "of", "the last event", "at", "by way of");
    for (News news : excerpt.heard()) {
      Event event = news.event();
      table.add(
          name(excerpt, news.hearer()),
          name(excerpt, news.about()),
          lastHeard(news, requireNonNull(excerpt.lanes().get(news.about()).interval())),
          event == null ? "" : when(event),
          event == null || !excerpt.direct() ? "" : route(excerpt, news.chain()));
    }
    page.table(table);
    long inCut =
        excerpt.lanes().stream()
            .filter(lane -> lane.interval() != null)
            .map(Excerpt.Lane::history)
            .distinct()
            .count();
    long shown = hearers(excerpt).size();
    if (shown < inCut) {
      page.sentence(
          "That is for " + shown + " of the cut's " + Units.number(inCut) + " processes.");
    }
  }

  private static List<String> hearers(Excerpt excerpt) {
    return excerpt.heard().stream().map(news -> name(excerpt, news.hearer())).distinct().toList();
  }

  private static String lastHeard(News news, Interval interval) {
    Event event = news.event();
    if (event == null) {
      return news.exact() ? "none" : "not known";
    }
    // By time, since a death has the position of the event before it.
    long from = interval.start() == null ? 0 : interval.start().time();
    String where =
        event.time() < from
            ? "before its interval"
            : event.time() == from ? "which began its interval" : "in its interval";
    return (news.exact() ? "" : "at least: ") + what(event) + ", " + where;
  }

  private static String route(Excerpt excerpt, List<Message> chain) {
    if (chain.isEmpty()) {
      return "a chain too long to trace";
    }
    return chain.stream()
            .limit(MAX_HOPS_NAMED)
            .map(message -> name(excerpt, message.from()) + " -> ")
            .collect(Collectors.joining())
        + (chain.size() > MAX_HOPS_NAMED ? "... -> " : "")
        + name(excerpt, chain.get(chain.size() - 1).to());
  }

  /** Where each part is one of the watch's terms, the terms' counts have said it all. */
  private void parts(List<PartCount> parts, int terms) {
    if (parts.isEmpty()
        || (parts.size() == terms && parts.stream().allMatch(part -> part.terms().size() == 1))) {
      return;
    }
    page.heading("How often each process's part held, the rarest first");
    var table = new Table("part", "held");
    for (PartCount part : parts.subList(0, Math.min(parts.size(), maxRows))) {
      String times = part.held() == 0 ? "never" : Units.count(part.held(), "time");
      table.add(
          String.join(" AND ", part.terms()),
          part.exact() ? times : part.held() == 0 ? "not so far" : "at least " + times);
    }
    page.table(table);
    Layout.more(page, parts.size() - maxRows);
  }

  private void nearMiss(Excerpt excerpt) {
    Lane first = excerpt.lanes().get(0);
    Lane second = excerpt.lanes().get(1);
    Interval earlier = requireNonNull(first.interval());
    Interval later = requireNonNull(second.interval());
    Event end = requireNonNull(earlier.end());
    page.heading("A recent near miss");
    var table = new Table("what held", "from", "to", "note");
    for (Interval interval : List.of(earlier, later)) {
      Event began = interval.start();
      table.addNoted(
          String.join(" AND ", interval.terms()),
          began == null ? "the start" : when(began),
          interval.end() == null ? "open" : when(interval.end()),
          began == null || began.note() == null ? "" : began.note());
    }
    page.table(table);
    if (excerpt.heard().isEmpty()) {
      if (end.what().equals(Event.LIFE_ENDED)) {
        page.sentence(first.process() + " exited or was killed with its interval open.");
      }
      beyondLimit(earlier, later);
    } else {
      Event start = requireNonNull(later.start());
      page.sentence(
          second.process() + " had heard that the first was over before it began its own:");
      chain(excerpt, end, start);
      onWallClock(end.micros(), start.micros());
    }
  }

  /** No message orders the two. Under FOR either may have come first, or they may overlap. */
  private void beyondLimit(Interval one, Interval other) {
    Long start = micros(one.start(), other.start()).max(naturalOrder()).orElse(null);
    Long end = micros(one.end(), other.end()).min(naturalOrder()).orElse(null);
    if (start != null && end != null && start < end) {
      page.sentence(
          "On the wall clock they held together for at most "
              + Units.duration(end - start)
              + ", which is too short for the watch's FOR.");
    } else {
      page.sentence(
          "On the wall clock they were too far apart for the watch's WITHIN, FOR or WHILE ALIVE.");
      onWallClock(end, start);
    }
  }

  private static Stream<Long> micros(@Nullable Event one, @Nullable Event other) {
    return Stream.of(one, other)
        .filter(Objects::nonNull)
        .map(Event::micros)
        .filter(Objects::nonNull);
  }

  private void chain(Excerpt excerpt, Event end, Event start) {
    var steps = new Table("step", "what happened");
    int step = 1;
    steps.add(step++ + ".", name(excerpt, 0) + " " + what(end));
    for (Message message : excerpt.heard().get(0).chain()) {
      String from = name(excerpt, message.from());
      String to = name(excerpt, message.to());
      steps.add(
          step++ + ".",
          excerpt.direct()
              ? from + " sent a message, which " + to + " received"
              : "the news reached " + to + ", by a way that vector stamps do not record");
    }
    steps.add(step + ".", name(excerpt, 1) + " " + what(start));
    page.table(steps);
  }

  private void onWallClock(@Nullable Long end, @Nullable Long start) {
    if (end != null && start != null) {
      page.sentence(
          start >= end
              ? "On the wall clock they were " + Units.duration(start - end) + " apart."
              : "The wall clocks show the second starting "
                  + Units.duration(end - start)
                  + " before the first ended, so they differ by at least that much.");
    }
  }

  private static String name(Excerpt excerpt, int lane) {
    return excerpt.lanes().get(lane).process();
  }

  static String what(Event event) {
    return event.what() + (event.note() == null ? "" : " (" + event.note() + ")");
  }

  private static String when(Event event) {
    return event.micros() == null ? "event " + event.position() : Units.time(event.micros());
  }
}
