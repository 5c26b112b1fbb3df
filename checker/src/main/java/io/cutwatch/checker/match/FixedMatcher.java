package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.Elimination.Outcome;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Insight;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Checks a pattern without variables: one instance, with a cursor in each of its histories. */
final class FixedMatcher implements Matcher {
  /** While some part has no interval, no match is possible, and the others move up this often. */
  private static final long KEEP_UP_NANOS = 100_000_000;

  private final WatchContext watch;
  private final RunIndex run;
  private final Instance instance;
  private final List<StreamedIntervals> parts = new ArrayList<>();
  private final Drops drops;
  private final Elimination elimination;
  private boolean done;
  private Outcome outcome = Outcome.INTERRUPTED;
  private long checkedVersion = -1;
  private long keptUpNanos;

  FixedMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    run = watch.run();
    instance = new Instance(pattern, new Binding(pattern));
    List<List<Literal>> literals = instance.parts();
    drops = new Drops(literals.size());
    for (List<Literal> part : literals) {
      parts.add(new StreamedIntervals(part, run.effort(), drops, parts.size()));
    }
    elimination = new Elimination(watch);
    done = !watch.owns(instance.idHigh()) || watch.isDetected(instance);
  }

  @Override
  public boolean step(long nowNanos, Ripeness ripeness) {
    if (isSettled() || !watch.hasRoom()) {
      return false;
    }
    checkedVersion = run.version();
    if (nowNanos - keptUpNanos >= KEEP_UP_NANOS) {
      keptUpNanos = nowNanos;
      elimination.keepUp();
    } else if (isStillStarved()) {
      return false;
    }
    outcome = elimination.run(parts, true);
    if (outcome == Outcome.MATCHED && !watch.shouldAwaitEnds(parts)) {
      watch.report(instance, Map.of(), parts);
      done = true;
    }
    return outcome == Outcome.INTERRUPTED;
  }

  private boolean isStillStarved() {
    Intervals starved = elimination.starved();
    return outcome == Outcome.STARVED
        && starved != null
        && !starved.findHead()
        && starved.isSearchedWhole();
  }

  @Override
  public boolean isSettled() {
    return done || (checkedVersion == run.version() && outcome != Outcome.INTERRUPTED);
  }

  @Override
  public long eventsBehind() {
    if (done || outcome != Outcome.INTERRUPTED) {
      return 0;
    }
    return parts.stream().mapToLong(part -> part.timeline().eventsAfter(part.through())).sum();
  }

  @Override
  public String waitingFor() {
    Intervals starved = elimination.starved();
    Timeline awaited = elimination.awaited();
    if (!done && outcome == Outcome.STARVED && starved != null) {
      return "its part on " + starved.timeline().process() + " to hold";
    }
    return !done && outcome == Outcome.UNDECIDED && awaited != null
        ? "more history from " + awaited.describe()
        : "";
  }

  @Override
  public List<Holding> recentIntervals() {
    List<Holding> recent = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      recent.addAll(drops.of(i, parts.get(i)));
    }
    return recent;
  }

  @Override
  public List<Insight.PartCount> partCounts() {
    return parts.stream().map(StreamedIntervals::count).toList();
  }

  @Override
  public void save(Saver out) {
    drops.save(out.put(done));
    parts.forEach(part -> part.save(out));
  }

  @Override
  public void load(Loader in) {
    done = in.nextBoolean();
    drops.load(in);
    parts.forEach(part -> part.load(in));
  }
}
