package io.cutwatch.checker.explain;

import io.cutwatch.checker.explain.Hops.Hop;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.model.Excerpt.Message;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An {@link Excerpt} in the making. Intervals go in first, then news, and then their context. */
final class Sketch {
  private static final int MAX_DETAILED_LANES = 32;
  private static final int MAX_LANES_FOR_CONTEXT = 10;
  private static final int EVENTS_AROUND_AN_END = 2;
  private static final int RECEIVES_AROUND_AN_END = 1;

  private static final class Lane {
    final int index;
    final Timeline timeline;
    final String label;
    final TreeMap<Long, Event> events = new TreeMap<>();
    Excerpt.@Nullable Interval interval;
    boolean detailed;
    long cut;

    Lane(int index, Timeline timeline, String label) {
      this.timeline = timeline;
      this.index = index;
      this.label = label;
    }

    void show(@Nullable Event event) {
      if (event != null && detailed) {
        events.put(event.time(), event);
      }
    }
  }

  private final Events events;
  private final Hops hopFinder;
  private final Map<Timeline, Lane> lanes = new LinkedHashMap<>();

  /** Those, and one for each further hold of a process. */
  private final List<Lane> inOrder = new ArrayList<>();

  private final Set<Hop> hops = new LinkedHashSet<>();
  private final List<Excerpt.News> heard = new ArrayList<>();
  private int detailedLanes;

  Sketch(RunIndex run, Effort effort) {
    events = new Events(run.flagNames());
    hopFinder = new Hops(run, effort);
  }

  /** The cut, if one is drawn, crosses the interval at {@code cut} or later. */
  void addInterval(
      KeptInterval holding, @Nullable Event start, String label, long cut, boolean detailed) {
    Timeline timeline = holding.timeline();
    Lane lane = addLane(timeline, label);
    boolean isFurther = lanes.putIfAbsent(timeline, lane) != null;
    lane.cut = cut;
    lane.interval =
        new Excerpt.Interval(
            holding.terms(),
            start,
            holding.end() == KeptInterval.OPEN ? null : events.ending(timeline, holding.end()));
    if (detailed && isFurther) {
      lane.detailed = true;
      lane.show(lane.interval.start());
      lane.show(lane.interval.end());
    } else if (detailed) {
      detail(timeline);
    }
  }

  /** Shows the process's interval as ending with its life. */
  void endAtExit(Timeline timeline) {
    Lane lane = detail(timeline);
    Excerpt.Interval open = Objects.requireNonNull(lane.interval);
    Event exit = Events.exitOf(timeline);
    lane.interval = new Excerpt.Interval(open.terms(), open.start(), exit);
    lane.show(exit);
  }

  private Lane addLane(Timeline timeline, String label) {
    long before =
        lanes.containsKey(timeline)
            ? inOrder.stream().filter(each -> each.timeline == timeline).count()
            : 0;
    var lane =
        new Lane(inOrder.size(), timeline, before == 0 ? label : label + " (" + (before + 1) + ")");
    inOrder.add(lane);
    return lane;
  }

  private Lane detail(Timeline timeline) {
    Lane lane = lanes.computeIfAbsent(timeline, added -> addLane(added, label(added)));
    if (!lane.detailed) {
      lane.detailed = true;
      detailedLanes++;
      if (lane.interval != null) {
        lane.show(lane.interval.start());
        lane.show(lane.interval.end());
      }
    }
    return lane;
  }

  /** A name that no lane has yet. */
  String label(Timeline timeline) {
    String name = timeline.describe();
    boolean taken = lanes.values().stream().anyMatch(lane -> lane.label.equals(name));
    return taken ? name + "#" + HistoryIds.format(timeline.history()) : name;
  }

  private boolean isDetailed(Timeline timeline) {
    Lane lane = lanes.get(timeline);
    return lane != null && lane.detailed;
  }

  /** Leaves out a chain that would need too many more lanes. */
  void addNews(
      Timeline hearer, Timeline about, @Nullable Event event, boolean exact, List<Hop> chain) {
    long added = chain.stream().map(Hop::to).distinct().filter(to -> !isDetailed(to)).count();
    List<Hop> shown = detailedLanes + added <= MAX_DETAILED_LANES ? chain : List.of();
    hops.addAll(shown);
    detail(about).show(event);
    List<Message> messages = shown.stream().map(this::message).toList();
    heard.add(new Excerpt.News(detail(hearer).index, detail(about).index, event, exact, messages));
  }

  private Message message(Hop hop) {
    return new Message(
        detail(hop.from()).index, hop.sentAt(), detail(hop.to()).index, hop.receivedAt());
  }

  /** Adds the message that came just before an interval, which is mostly what started it. */
  void addCause(KeptInterval holding) {
    Timeline timeline = holding.timeline();
    if (timeline.isDirect() && holding.start() > 0) {
      for (Hop hop : hopFinder.near(timeline, holding.start(), false, 1, any -> true)) {
        if (detailedLanes < MAX_LANES_FOR_CONTEXT) {
          detail(hop.from());
          hops.add(hop);
        }
      }
    }
  }

  /** Adds the events next to an interval's ends, and the messages there between shown lanes. */
  void addContext(KeptInterval holding) {
    Timeline timeline = holding.timeline();
    Lane lane = detail(timeline);
    var ends = new TreeSet<>(List.of(holding.start(), holding.end()));
    for (long time : ends.headSet(KeptInterval.OPEN)) {
      long position = timeline.positionAt(time);
      events
          .between(timeline, position - EVENTS_AROUND_AN_END, position + EVENTS_AROUND_AN_END)
          .forEach(lane::show);
      for (boolean later : new boolean[] {false, true}) {
        hops.addAll(
            hopFinder.near(timeline, time, later, RECEIVES_AROUND_AN_END, this::isDetailed));
      }
    }
  }

  Excerpt finish(boolean withCut) {
    List<Message> messages = hops.stream().map(this::message).toList();
    closeCut();
    List<Excerpt.Lane> finished = new ArrayList<>();
    inOrder.forEach(
        lane ->
            finished.add(
                new Excerpt.Lane(
                    lane.label,
                    HistoryIds.format(lane.timeline.history()),
                    lane.interval,
                    withCut ? lane.cut : null,
                    lane.detailed,
                    List.copyOf(lane.events.values()))));
    boolean direct = lanes.keySet().stream().anyMatch(Timeline::isDirect);
    return new Excerpt(direct, finished, messages, heard);
  }

  /** Moves the cut forward until every message received before it was also sent before it. */
  private void closeCut() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Hop hop : hops) {
        Lane sender = detail(hop.from());
        if (hop.receivedAt() <= detail(hop.to()).cut && hop.sentAt() > sender.cut) {
          sender.cut = hop.sentAt();
          moved = true;
        }
      }
    }
  }
}
