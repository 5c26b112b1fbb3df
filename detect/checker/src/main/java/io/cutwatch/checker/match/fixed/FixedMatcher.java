package io.cutwatch.checker.match.fixed;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Walk;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Elimination.Outcome;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Insight;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a pattern without variables: one instance, with a cursor in each of its histories. */
public final class FixedMatcher implements Matcher {
  /** A search that ends undecided is not hurried again for a hundred times as long as it took. */
  private static final long REST_NANOS_PER_EFFORT = 500;

  private static final long MAX_REST_NANOS = 200_000_000;
  private static final int RESTS_IF_UNCHANGED = 1_000;

  /** Of a try, beside its searches. */
  private static final int TRY_EFFORT = 200;

  private final WatchContext watch;
  private final RunIndex run;
  private final Instance instance;
  private final List<StreamedIntervals> parts = new ArrayList<>();
  private final DroppedIntervals drops;
  private final Elimination elimination;
  private final @Nullable SkipAhead skipAhead;
  private final KeepUp keepUp;
  private final Walk walk;
  private final List<Runnable> stopWaking = new ArrayList<>();
  private @Nullable Intervals starved;
  private @Nullable Finding unfinished;
  private boolean done;
  private boolean walking;
  private Outcome outcome = Outcome.INTERRUPTED;
  private long checkedVersion = -1;
  private long undecidedNanos;
  private long undecidedIn = -1;
  private long restNanos = Long.MIN_VALUE;

  public FixedMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    run = watch.run();
    instance = new Instance(pattern, new Binding(pattern));
    List<List<Literal>> literals = instance.parts();
    drops = new DroppedIntervals(literals.size());
    for (List<Literal> part : literals) {
      parts.add(new StreamedIntervals(part, watch, drops, parts.size()));
    }
    walk = new Walk(run, watch.shard().effort());
    elimination = new Elimination(watch);
    elimination.onLaterStart(this::keepBehindSlabs);
    elimination.starts().waitForLateHistoryWhile(() -> !run.facts().finished());
    keepUp = new KeepUp(watch.shard(), parts, elimination, instance.idHigh());
    skipAhead = keepUp.isWide() ? new SkipAhead(watch.shard(), parts, elimination) : null;
    done =
        !watch.owns(instance.idHigh()) || watch.isDetected(instance) || watch.wasDetected(instance);
    Stream.concat(pattern.interests().stream(), Stream.of(pattern.interestInSplits()))
        .filter(any -> !watch.hasEnded())
        .forEach(each -> stopWaking.add(run.changes().wakeAt(each, () -> wakeFor(each.flag()))));
  }

  /** While a part has no interval, the other parts' flags can bring no match. */
  private void wakeFor(int flag) {
    if (flag == FlagNames.NONE
        || !(starved instanceof StreamedIntervals part)
        || part.hasFlag(flag)) {
      watch.shard().wake().run();
    }
  }

  @Override
  public boolean maySleep() {
    return done || (isSettled() && outcome == Outcome.STARVED && !keepUp.isDue());
  }

  @Override
  public void close() {
    stopWaking.forEach(Runnable::run);
    stopWaking.clear();
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    boolean busy = search(nowNanos);
    if (done) {
      // It stays for as long as its watch does, beside those of all other armings.
      elimination.starts().release();
      close();
    }
    return busy;
  }

  private boolean search(long nowNanos) {
    done = done || (watch.origin().latecomers().areMatched() && watch.isDetected(instance));
    if (isSettled() || !watch.hasRoom() || awaitsLateHistory(nowNanos)) {
      return false;
    }
    if (unfinished != null) {
      return prove(unfinished);
    }
    checkedVersion = run.version();
    Timeline awaited = starved == null ? elimination.awaited() : starved.timeline();
    walking &= outcome == Outcome.INTERRUPTED;
    walk.beginTurn(walking || (awaited != null && run.watermark().isLate(awaited)));
    if (walking && !mayWalkOn()) {
      return true;
    }
    boolean rested = nowNanos - undecidedNanos >= Math.min(MAX_REST_NANOS, restNanos);
    boolean hurry = run.facts().finished() || (run.watermark().isOverdue() && rested);
    Intervals lacking = starvedAtOnce(hurry);
    if (lacking == null && !hurry && skipAhead != null && skipAhead.lacksCauses()) {
      outcome = Outcome.POSTPONED;
      return false;
    }
    keepUp.advance(lacking);
    outcome = lacking != null && !keepUp.isDue() ? Outcome.STARVED : eliminate(nowNanos, hurry);
    if (watch.endedBefore(parts)) {
      done = true;
      return false;
    }
    if (outcome == Outcome.MATCHED && !watch.shouldAwaitEnds(parts)) {
      // Its parts count their intervals as they go, so numbering takes no effort.
      return prove(requireNonNull(watch.find(instance, parts)));
    }
    return outcome == Outcome.INTERRUPTED;
  }

  /** It tells the rereading where it is even while its parts are busy, so as to be waited for. */
  private boolean mayWalkOn() {
    boolean partsAreLevel = keepUp.stayWithWalk();
    return walk.mayReach(elimination.latestStart()) && partsAreLevel;
  }

  private void keepBehindSlabs(Intervals latest) {
    walking = latest instanceof StreamedIntervals part && part.isFarBehind();
    if (walking) {
      walk.mayReach(elimination.latestStart());
    }
  }

  /** Each try would search the outage again, and mostly to no end while nothing has changed. */
  private boolean awaitsLateHistory(long nowNanos) {
    Timeline awaited = outcome == Outcome.UNDECIDED ? elimination.awaited() : null;
    if (awaited == null || !run.watermark().isLate(awaited) || run.facts().finished()) {
      return false;
    }
    long restedNanos = nowNanos - undecidedNanos;
    return restedNanos < restNanos
        || (restedNanos < RESTS_IF_UNCHANGED * restNanos && circumstances() == undecidedIn);
  }

  /** It rises when late history comes, a process comes or goes, or an open head ends. */
  private long circumstances() {
    long closedHeads = 0;
    for (StreamedIntervals part : parts) {
      closedHeads += part.findHead() && part.isOpen() && !part.isPaused() ? 0 : 1;
    }
    return run.watermark().lateVersion() + run.outlineVersion() + closedHeads;
  }

  /** Hundreds of clocks take long enough to hold up the other watches. */
  private boolean prove(Finding found) {
    unfinished = null;
    done = watch.yieldsToRival(instance);
    if (done) {
      return false;
    }
    if (found.proof().runsOutOfTime()) {
      outcome = Outcome.INTERRUPTED;
      return true;
    }
    if (found.proof().isPremature()) {
      outcome = Outcome.POSTPONED;
    } else if (found.proof().prepare()) {
      unfinished = found;
    } else {
      done = watch.report(found, Map.of());
    }
    return unfinished != null;
  }

  /** Looks for a part with no interval, without going through them all. */
  private @Nullable Intervals starvedAtOnce(boolean hurry) {
    if (starved != null && (starved.findHead() || starved.isPaused())) {
      elimination.findHead(starved);
      starved = null;
    }
    if (starved == null && skipAhead != null) {
      starved = skipAhead.run(hurry);
    }
    return starved;
  }

  private Outcome eliminate(long nowNanos, boolean hurry) {
    if (watch.shard().effort().exhausted()) {
      return Outcome.INTERRUPTED;
    }
    long effortBefore = watch.shard().effort().total();
    keepUp.leapAll();
    Outcome reached = elimination.resume(parts, keepUp.through(), hurry);
    if (reached == Outcome.UNDECIDED) {
      undecidedNanos = nowNanos;
      long spent = watch.shard().effort().total() - effortBefore;
      restNanos = REST_NANOS_PER_EFFORT * (TRY_EFFORT + spent);
      undecidedIn = elimination.areReady(parts) ? circumstances() : -1;
    }
    starved = elimination.starved();
    if (skipAhead != null) {
      skipAhead.lostTrack();
    }
    if (reached != Outcome.INTERRUPTED || starved == null) {
      keepUp.done();
    }
    return reached;
  }

  @Override
  public boolean isSettled() {
    return done
        || (unfinished == null
            && checkedVersion == run.version()
            && outcome != Outcome.INTERRUPTED
            && outcome != Outcome.POSTPONED);
  }

  @Override
  public boolean need(TrimBounds bounds) {
    if (!done) {
      // Dropping is put off while a part has no interval. The next step looks at the outcome.
      keepUp.leapAll();
      elimination.resume(parts, Long.MAX_VALUE, true);
      starved = elimination.starved();
      if (skipAhead != null) {
        skipAhead.lostTrack();
      }
      checkedVersion = -1;
      unfinished = null;
      Timeline other = starved != null ? starved.timeline() : elimination.awaited();
      if (!elimination.isUnprovable(parts)) {
        bounds.keepHeads(parts, StreamedIntervals::hasHead, watch, other);
        bounds.keepSignsOfLife(
            parts.stream().map(Intervals::timeline).toList(),
            watch.limits(),
            HistoryFormat.NO_WALL);
      }
    }
    return true;
  }

  @Override
  public void rebased() {
    done |= watch.wasDetected(instance);
    unfinished = null;
  }

  @Override
  public boolean hasPassed(Base base) {
    return done || parts.stream().allMatch(part -> part.hasPassed(base));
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
    Timeline awaited = elimination.awaited();
    if (!done && outcome == Outcome.STARVED && starved != null) {
      return "its part on " + starved.timeline().process() + " to hold";
    }
    if (!done && outcome == Outcome.POSTPONED) {
      return "more history";
    }
    return !done && outcome == Outcome.UNDECIDED && awaited != null
        ? "more history from " + awaited.describe()
        : "";
  }

  @Override
  public List<KeptInterval> recentIntervals() {
    List<KeptInterval> recent = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      recent.addAll(drops.of(i, parts.get(i), watch.outages()));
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
