package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Obstacle;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Rings;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Proves and reports the ring at which a sweep has stopped. */
final class RingReport {
  /** One share has all rings, since two may choose different ones for a component. */
  private static final long OWNER_HASH = 0;

  private final WatchContext watch;
  private final RunIndex run;
  private final Elimination elimination;
  private long[] ring = RingFinder.NO_RING;
  private @Nullable Finding finding;

  /** The version of the run in which the ring was found to need more history. */
  private long waitedVersion = -1;

  RingReport(WatchContext watch) {
    this.watch = watch;
    run = watch.run();
    elimination = new Elimination(watch);
  }

  void begin(long[] arcs) {
    ring = arcs;
    finding = null;
    waitedVersion = -1;
  }

  boolean isDone() {
    return ring.length == 0;
  }

  boolean awaitsHistory() {
    return !isDone() && waitedVersion == run.version();
  }

  /** There must be room for a finding, and all changes that were read must have been taken. */
  void advance(RingFinder finder) {
    long closer = ring[ring.length - 1];
    if (finder.wasDecided(closer) || (finding == null && !mayBeNews(finder))) {
      begin(RingFinder.NO_RING);
    } else if (finding != null && !finding.proof().prepare()) {
      String key = finder.arcs.key(closer).text();
      watch.report(finding, Rings.bindingsOf(watch.origin().condition(), key));
      begin(RingFinder.NO_RING);
    }
  }

  /** Begins the proof, unless that must wait. */
  private boolean mayBeNews(RingFinder finder) {
    List<ArcInterval> heads =
        IntStream.range(0, ring.length).mapToObj(i -> finder.intervalOf(ring[i], i + 1)).toList();
    var instance = new Instance(heads.stream().flatMap(arc -> arc.literals().stream()).toList());
    if (!watch.owns(OWNER_HASH)
        || watch.isDetected(instance)
        || watch.yieldsToRival(instance)
        || watch.endedBefore(heads)) {
      return false;
    }
    Obstacle obstacle = finder.term.isTwice() ? null : elimination.judge(heads, () -> true);
    if (obstacle != null && !obstacle.holdsUpASweep(run::listsCover)) {
      leaveOpen(obstacle);
      return false;
    }
    if (obstacle != null) {
      waitedVersion = run.version();
    } else {
      finding = watch.find(instance, heads);
      finding = finding == null || finding.proof().runsOutOfTime() ? null : finding;
    }
    return true;
  }

  /** Another ring of the component may hold, so even one that is ruled out is a gap. */
  private void leaveOpen(Obstacle obstacle) {
    if (obstacle.tooSoon() == Answer.YES) {
      watch.note(Flaw.ORDERED_RING);
    } else if (obstacle.gap() == null) {
      watch.skippedCandidate();
    }
  }

  String waitingFor() {
    Timeline awaited = awaitsHistory() ? elimination.awaited() : null;
    return awaited == null ? "" : "more of the history of " + awaited.describe();
  }

  void save(Saver out) {
    out.put(ring, ring.length);
  }

  void load(Loader in) {
    ring = in.nextLongs();
  }
}
