package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.HoldCounts;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Term;
import java.util.Arrays;

/** Numbers the arcs of each process under FOR, over all keys, so that no key needs a count. */
final class ArcNumbers {
  /** In place of the number of an arc that began in the cut of a base. */
  private static final long IN_BASE = 0;

  private final WatchContext watch;
  private final Term term;

  // By timeline: its arcs so far, and the first time that the base had not counted, once asked.
  private long[] counts = {};
  private long[] countedFrom = {};

  ArcNumbers(WatchContext watch, Term term) {
    this.watch = watch;
    this.term = term;
  }

  /** Counts a rise, and returns what to keep for {@link #numberOf}. */
  long count(Change rise) {
    int timeline = rise.timeline();
    if (timeline >= counts.length) {
      counts = Arrays.copyOf(counts, timeline + timeline / 2 + 1);
      countedFrom = Arrays.copyOf(countedFrom, counts.length);
    }
    if (countedFrom[timeline] == 0) {
      Base base = watch.origin().base();
      long history = rise.process().history();
      boolean isCounted = HoldCounts.hasCounted(base, history, term);
      counts[timeline] = isCounted ? HoldCounts.begunInCut(base, history, term, "") : 0;
      countedFrom[timeline] = isCounted ? watch.origin().floor(rise.process()) + 1 : 1;
    }
    return rise.time() < countedFrom[timeline] ? IN_BASE : ++counts[timeline];
  }

  /** For an arc that has not ended in the cut of the watch's base. */
  long numberOf(Timeline process, long time, long kept) {
    return kept != IN_BASE
        ? kept
        : HoldCounts.numberOfOpen(watch.origin().base(), process.history(), term, "", time);
  }

  void save(Saver out) {
    out.put(counts, counts.length).put(countedFrom, counts.length);
  }

  void load(Loader in) {
    counts = in.nextLongs();
    countedFrom = in.nextLongs();
  }
}
