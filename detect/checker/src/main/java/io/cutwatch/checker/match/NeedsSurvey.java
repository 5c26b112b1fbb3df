package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.retention.Forgettable;
import io.cutwatch.checker.match.retention.Pivots;
import io.cutwatch.checker.match.retention.TrimBounds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks a checker's watches what history they still need, in slices between its steps. */
public final class NeedsSurvey {
  /** A watch that cannot say mostly can a step or two later. */
  private static final int TRIES_PER_WATCH = 50;

  /** About a millisecond. */
  private static final long SLICE_EFFORT = 200_000;

  /** For a watch that could not say within a slice, since many of its instances wait. */
  private static final long RETRY_EFFORT = 10 * SLICE_EFFORT;

  /** A cut by time will do if the largest cut frees at most this part more. */
  private static final double LEFT_OVER = 1.0 / 8;

  private final RunIndex run;
  private final Base newest;
  private final long goneAfterMicros;
  private final Queue<List<WatchChecker>> unasked;
  private final Map<Long, Long> through = new HashMap<>();
  private final Map<String, WatchCoverage> coverages = new LinkedHashMap<>();

  private final List<Needs.Hold> holds = new ArrayList<>();
  private final Pivots pivots;
  private final Forgettable forgettable;
  private final Set<Base> bases = new HashSet<>();

  /** Of the watch at the head of the queue, while its searches go on. */
  private @Nullable TrimBounds searching;

  private @Nullable List<String> quiet;
  private int tries;

  /**
   * Begins a survey.
   *
   * @param newest the checker's newest base
   * @param watches the parts of each
   * @param goneAfterMicros a process that has been known to be dead for so long is not expected
   *     back
   */
  public NeedsSurvey(
      RunIndex run,
      Base newest,
      Collection<List<WatchChecker>> watches,
      long goneAfterMicros,
      int leastForgettable) {
    forgettable = new Forgettable(run, newest, goneAfterMicros, leastForgettable);
    this.newest = newest;
    pivots = new Pivots(run.frontier(), newest);
    this.run = run;
    this.goneAfterMicros = goneAfterMicros;
    // The searches of wide watches serve narrow ones too, and a pool is asked only for that.
    unasked = new ArrayDeque<>();
    watches.stream()
        .collect(
            Collectors.groupingBy(
                parts -> -parts.get(0).width(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(unasked::addAll);
    run.opened().forEach(timeline -> through.put(timeline.history(), timeline.known()));
  }

  /** Null until all have been asked. A watch that could not say has no coverage in the answer. */
  public @Nullable Needs step() {
    List<WatchChecker> parts = unasked.peek();
    if (parts == null) {
      return forgettable.advance()
          ? null
          : new Needs(
              through,
              ended(),
              timeCut(),
              List.copyOf(coverages.values()),
              holds.stream().distinct().toList(),
              forgettable.histories());
    }
    WatchChecker watch = parts.get(0);
    TrimBounds bounds = searching;
    if (bounds == null) {
      searching = ask(watch, parts);
    } else if (!watch.search(bounds, SLICE_EFFORT)) {
      if (!watch.isPool()) {
        conclude(watch, bounds);
        forgettable.consult(watch.origin());
      }
      unasked.remove();
      searching = null;
    }
    return null;
  }

  /** Null if the watch is to be asked again. */
  private @Nullable TrimBounds ask(WatchChecker watch, List<WatchChecker> parts) {
    var bounds =
        new TrimBounds(
            run, watch.origin(), watch.assignment().spec().name(), goneAfterMicros, pivots);
    Base base = watch.origin().base();
    boolean ready = bases.contains(base) || hasRead(base);
    WatchCoverage coverage =
        ready ? watch.need(parts, quiet(), bounds, tries == 0 ? SLICE_EFFORT : RETRY_EFFORT) : null;
    if (coverage != null && watch.isPool()) {
      tries = 0;
      return bounds;
    }
    if (coverage != null) {
      coverages.put(watch.assignment().key(), coverage);
      bases.add(base);
    } else if (++tries < TRIES_PER_WATCH) {
      return null;
    } else {
      bounds.keepAll("too much of it waits for history or for the ledger");
    }
    tries = 0;
    return bounds;
  }

  private List<String> quiet() {
    List<String> roster = run.facts().roster();
    if (quiet == null && roster != null) {
      quiet =
          roster.stream()
              .filter(name -> run.named(name).stream().allMatch(p -> p.known() == 0))
              .toList();
    }
    return Objects.requireNonNullElse(quiet, List.of());
  }

  private void conclude(WatchChecker watch, TrimBounds bounds) {
    for (Timeline process : bounds.kept()) {
      // No watch needs what is in its base's cut, even if its cursors have yet to leave that.
      long spared = Math.max(watch.origin().floor(process), bounds.through(process));
      through.computeIfPresent(process.history(), (history, time) -> Math.min(time, spared));
    }
    if (bounds.oldestHold() != null) {
      holds.add(bounds.oldestHold());
    }
  }

  private Set<Long> ended() {
    return run.all().stream()
        .filter(timeline -> timeline.hasEnded() || timeline.isSpent())
        .map(Timeline::history)
        .collect(Collectors.toSet());
  }

  private Needs.@Nullable TimeCut timeCut() {
    Map<Long, Long> readBytes = new HashMap<>();

    for (Timeline timeline : run.all()) {
      if (timeline.lossCause() != null) {
        return null;
      }
      if (through.containsKey(timeline.history())) {
        readBytes.put(timeline.history(), timeline.readProgress().storedBytesRead());
      }
    }
    long time = consistentThrough();
    // For a late watch the base is made from the oldest. Only a search is sure to pass the newest.
    boolean anyLate = bases.stream().anyMatch(base -> base.number() != newest.number());
    boolean enough = !bases.isEmpty() && !anyLate && leavesLittle(time);
    return run.hasHoles() ? null : new Needs.TimeCut(time, readBytes, enough);
  }

  /** The estimate takes the bytes of each history to be spread evenly over its Lamport times. */
  private boolean leavesLittle(long time) {
    double freed = 0;
    double left = 0;
    for (Map.Entry<Long, Long> spared : through.entrySet()) {
      Timeline timeline = run.timeline(spared.getKey());
      Cutoff floor = newest.cutoff(timeline.history());
      double density =
          (timeline.readProgress().storedBytesRead() - floor.offset())
              / (timeline.known() - floor.time() + 1.0);
      long cut = Math.max(floor.time(), Math.min(time, spared.getValue()));
      freed += density * (cut - floor.time());
      left += density * (spared.getValue() - cut);
    }
    return freed > 0 && left <= LEFT_OVER * freed;
  }

  /** No receive up to this time names what cannot be spared, or has not been read. */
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
