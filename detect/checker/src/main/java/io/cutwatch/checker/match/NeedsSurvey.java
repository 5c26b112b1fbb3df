package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.Standing;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks a checker's watches what history they still need, one watch between two of its steps. */
public final class NeedsSurvey {
  /** A watch that cannot say mostly can a step or two later. */
  private static final int TRIES_PER_WATCH = 50;

  /** About ten milliseconds. */
  private static final long EFFORT_PER_WATCH = 2_000_000;

  private final RunIndex run;
  private final long goneBeforeMicros;
  private final Queue<WatchChecker> unasked;
  private final Map<Long, Long> through = new HashMap<>();
  private final Map<String, Standing> standings = new LinkedHashMap<>();

  /** The watches of which some share could not say. */
  private final Set<String> unsure = new HashSet<>();

  private final List<Needs.Hold> holds = new ArrayList<>();
  private int tries;

  /** A process that ended before {@code goneBeforeMicros} is not expected back. */
  public NeedsSurvey(RunIndex run, Collection<WatchChecker> watches, long goneBeforeMicros) {
    this.run = run;
    this.goneBeforeMicros = goneBeforeMicros;
    unasked = new ArrayDeque<>(watches);
    run.opened().forEach(timeline -> through.put(timeline.history(), timeline.known()));
  }

  /** Null until all have been asked. A watch that could not say has no standing in the answer. */
  public @Nullable Needs step() {
    WatchChecker watch = unasked.peek();
    if (watch == null) {
      standings.keySet().removeAll(unsure);
      return new Needs(
          through,
          consistentThrough(),
          List.copyOf(standings.values()),
          holds.stream().distinct().toList());
    }
    var spare = new Spare(run, watch.origin(), watch.assignment().spec().name(), goneBeforeMicros);
    Standing standing = hasRead(watch.origin().base()) ? watch.need(spare, EFFORT_PER_WATCH) : null;
    if (standing != null) {
      standings.merge(watch.assignment().key(), standing, Standing::and);
    } else if (++tries < TRIES_PER_WATCH) {
      return null;
    } else {
      unsure.add(watch.assignment().key());
      spare.keepAll("too much of it waits for history or for the ledger");
    }
    through.replaceAll((history, time) -> Math.min(time, sparedBy(watch, spare, history)));
    if (spare.oldestHold() != null) {
      holds.add(spare.oldestHold());
    }
    unasked.remove();
    tries = 0;
    return null;
  }

  /** No watch needs what is in its base's cut, even if its cursors have yet to leave that. */
  private long sparedBy(WatchChecker watch, Spare spare, long history) {
    Timeline timeline = run.timeline(history);
    return Math.max(watch.origin().floor(timeline), spare.through(timeline));
  }

  private long consistentThrough() {
    long time = run.wholeThrough();
    for (Timeline timeline : run.all()) {
      long spared = through.getOrDefault(timeline.history(), 0L);
      time = run.frontier().lastHeard(timeline.number()) > spared ? Math.min(time, spared) : time;
    }
    return time;
  }

  /** Whether the next step is worth taking at once. */
  public boolean hasJustAdvanced() {
    return tries == 0;
  }

  private boolean hasRead(Base base) {
    return base.cutoffs().stream()
        .allMatch(
            cutoff -> {
              Timeline timeline = run.timeline(cutoff.history());
              return timeline.isOpened() && timeline.known() >= cutoff.time();
            });
  }
}
