package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one survey has found out about who has heard of which pivot: see {@link CommonPast}. The
 * survey's watches mostly have the same processes, so each search serves them all.
 */
public final class Pivots {
  private static final int SEARCHES_KEPT = 8;
  private static final int RECENT_PART = 8;

  /** A search from fewer sources is cheap to repeat, and a watch's own may free more. */
  private static final int LEAST_WIDTH = 4;

  /** By the time {@code asked}, a process had heard of the pivot's time {@code heard}. */
  private record Answer(long asked, long heard) {}

  private final Map<Timeline, Map<Timeline, Answer>> answers = new LinkedHashMap<>();

  private final List<CommonPast> searches = new ArrayList<>();

  private final Frontier frontier;
  private final long latestInCut;

  public Pivots(Frontier frontier, Base newest) {
    this.frontier = frontier;
    latestInCut = newest.cutoffs().stream().mapToLong(Cutoff::time).max().orElse(0);
  }

  /** The widest of those that have ended. */
  List<CommonPast> searches() {
    return searches;
  }

  void remember(CommonPast ended) {
    if (ended.width() >= LEAST_WIDTH) {
      searches.add(ended);
    }
    if (searches.size() > SEARCHES_KEPT) {
      searches.remove(Collections.min(searches, Comparator.comparingInt(CommonPast::width)));
    }
  }

  /** One of these processes: an earlier pivot, or else the one that was heard of last. */
  Timeline among(Collection<Timeline> sources) {
    return sources.stream()
        .max(
            Comparator.<Timeline, Boolean>comparing(answers::containsKey)
                .thenComparingLong(source -> frontier.lastHeard(source.number())))
        .orElseThrow();
  }

  /** A time of the pivot, after its floor, that this time of the source follows; or 0. */
  long heard(Timeline pivot, long floor, Timeline source, long time, Cone spare) {
    Map<Timeline, Answer> known = answers.computeIfAbsent(pivot, first -> new HashMap<>());
    Answer answer = known.get(source);
    if (answer == null || answer.asked > time || answer.heard <= floor) {
      spare.clear();
      spare.add(source, time);
      answer = new Answer(time, lateTimeIn(spare, pivot, floor, time));
      known.put(source, answer);
    }
    return answer.heard;
  }

  /**
   * A time of the process, after its floor, that is in the cone of a point at the other time; or 0.
   * A search stops at the first that will do, which may be a summary's old one, so it aims high.
   */
  long lateTimeIn(Cone past, Timeline process, long floor, long time) {
    // One that was born since the cut has no floor, and one that has ended was last heard long ago.
    long from = floor == 0 && latestInCut < time ? latestInCut : floor;
    long aim = Math.min(time - (time - from) / RECENT_PART, frontier.lastHeard(process.number()));
    boolean found =
        past.reaches(process, Math.max(floor + 1, aim)) || past.reaches(process, floor + 1);
    return found ? past.reached(process) : 0;
  }
}
