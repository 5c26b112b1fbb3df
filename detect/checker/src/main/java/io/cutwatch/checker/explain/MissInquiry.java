package io.cutwatch.checker.explain;

import io.cutwatch.checker.explain.Hops.Hop;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.NearMisses;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.model.Insight;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Explains why a watch has not held. Among the few intervals that its matchers kept, it seeks the
 * latest that ended just too soon for another, and shows what kept the two apart.
 */
public final class MissInquiry extends Inquiry {
  private static final int MAX_PARTS = 1000;

  private record Pair(KeptInterval ended, KeptInterval started, boolean tooFar) {}

  private final RunIndex run;
  private final Supplier<WatchChecker> nearest;
  private final BooleanSupplier caughtUp;
  private final Deque<Pair> pairs = new ArrayDeque<>();
  private List<Insight.PartCount> parts = List.of();
  private long effortLeft = SEARCH_EFFORT;

  /** Once the inquiry has caught up, it asks for the share of the watch that came nearest. */
  public MissInquiry(
      RunIndex run, Effort effort, Supplier<WatchChecker> nearest, BooleanSupplier caughtUp) {
    super(effort);
    this.run = run;
    this.nearest = nearest;
    this.caughtUp = caughtUp;
    once(this::gather);
  }

  @Override
  boolean isReady() {
    return caughtUp.getAsBoolean();
  }

  private void gather() {
    WatchChecker watch = nearest.get();
    parts =
        watch.partCounts().stream()
            .sorted(Comparator.comparingLong(Insight.PartCount::held))
            .limit(MAX_PARTS)
            .toList();
    watch.recentIntervals().forEach(group -> pairUp(watch.nearMisses(), group));
    once(() -> tryNextPair(watch.nearMisses()));
  }

  private void pairUp(NearMisses watch, List<KeptInterval> group) {
    List<KeptInterval> byStart =
        group.stream().sorted(Comparator.comparingLong(KeptInterval::start)).toList();
    List<KeptInterval> lastEnded =
        byStart.stream()
            .filter(holding -> holding.end() != KeptInterval.OPEN)
            .sorted(Comparator.comparingLong(KeptInterval::end).reversed())
            .toList();
    List<KeptInterval> lastExited =
        byStart.stream()
            .filter(KeptInterval::openAtExit)
            .sorted(
                Comparator.comparingLong((KeptInterval open) -> open.timeline().lastAliveWall())
                    .reversed())
            .toList();
    for (List<KeptInterval> latestFirst : List.of(lastExited, lastEnded)) {
      // Among many parts the latest few mostly overlap, so it goes back in growing strides.
      for (int i = 0; i < latestFirst.size(); i += 1 + i / 2) {
        KeptInterval ended = latestFirst.get(i);
        if (ended.openAtExit() || !watch.endedBeforeArming(ended)) {
          once(() -> pairUp(watch, ended, byStart));
        }
      }
    }
  }

  /** The first two to start after it come closest, and the last is the surest to follow it. */
  private void pairUp(NearMisses watch, KeptInterval ended, List<KeptInterval> byStart) {
    List<KeptInterval> later =
        byStart.stream()
            .filter(started -> started.timeline() != ended.timeline())
            .filter(started -> started.start() > ended.end() || watch.tooFar(ended, started))
            .toList();
    for (int i = 0; i < later.size(); i++) {
      if (i < 2 || i == later.size() - 1) {
        pairs.add(new Pair(ended, later.get(i), watch.tooFar(ended, later.get(i))));
      }
    }
  }

  private void tryNextPair(NearMisses watch) {
    Pair pair = pairs.poll();
    if (pair == null || effortLeft <= 0) {
      conclude(new Insight(null, parts, null));
      return;
    }
    KeptInterval ended = pair.ended();
    KeptInterval started = pair.started();
    if (ended.openAtExit()) { // No message tells of that end.
      conclude(new Insight(null, parts, draw(watch, ended, started, List.of())));
      return;
    }
    boolean tooFar = pair.tooFar();
    var search =
        new ChainSearch(
            run,
            effort(),
            ended.timeline(),
            ended.end(),
            ended.end(),
            started.timeline(),
            started.start(),
            SEARCH_EFFORT / 4);
    repeat(search::advance);
    once(
        () -> {
          effortLeft -= search.effortSpent();
          if (tooFar || !search.chain().isEmpty()) {
            conclude(new Insight(null, parts, draw(watch, ended, started, search.chain())));
          } else {
            tryNextPair(watch);
          }
        });
  }

  private Excerpt draw(
      NearMisses watch, KeptInterval ended, KeptInterval started, List<Hop> chain) {
    var sketch = new Sketch(run, effort());
    var events = new Events(run.flagNames());
    Function<KeptInterval, @Nullable Event> startOf =
        held ->
            watch.beganAtDeath(held)
                ? Events.deathBefore(held.timeline(), held.start())
                : events.by(held.timeline(), held.start());
    sketch.addInterval(ended, startOf.apply(ended), ended.timeline().process(), 0, true);
    if (ended.openAtExit()) {
      sketch.endAtExit(ended.timeline());
    }
    sketch.addInterval(started, startOf.apply(started), sketch.label(started.timeline()), 0, true);
    if (!chain.isEmpty()) {
      Event end = events.ending(ended.timeline(), ended.end());
      sketch.addNews(started.timeline(), ended.timeline(), end, false, chain);
    }
    sketch.addContext(ended);
    sketch.addContext(started);
    return sketch.finish(false);
  }
}
