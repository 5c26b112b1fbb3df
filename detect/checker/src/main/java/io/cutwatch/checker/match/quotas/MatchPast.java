package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.List;

/** What lies before a sweep's match, by causality or on the wall clock. */
public final class MatchPast {
  private MatchPast() {}

  static Cone of(WatchContext watch, List<? extends Intervals> heads) {
    Cone past = watch.handoffs().cones().create();
    heads.forEach(head -> past.add(head.timeline(), head.start()));
    return past;
  }

  /** The missing history of these processes that may hide a match which comes first. */
  static List<Gap> gapsIn(
      WatchContext watch, List<? extends Intervals> heads, List<Timeline> processes) {
    Cone past = of(watch, heads);
    long lastStartWall = lastStartWall(heads);
    List<Gap> gaps = new ArrayList<>();
    for (Timeline process : processes) {
      long missing = wholeThrough(process) + 1;
      boolean before =
          hasALoss(process)
              ? isLostBy(process, lastStartWall) || past.contains(process, missing) != Answer.NO
              : past.reaches(process, missing);
      if (before) {
        gaps.addAll(Gaps.missingFrom(watch.run(), process));
      }
    }
    return gaps;
  }

  /** The losses of the match's own processes that may hide one which is first on the wall clock. */
  public static List<Gap> ownLosses(WatchContext watch, List<? extends Intervals> heads) {
    long lastStartWall = lastStartWall(heads);
    return heads.stream()
        .map(Intervals::timeline)
        .filter(process -> isLostBy(process, lastStartWall))
        .flatMap(process -> Gaps.missingFrom(watch.run(), process).stream())
        .toList();
  }

  private static long lastStartWall(List<? extends Intervals> heads) {
    return heads.stream()
        .mapToLong(
            head -> head.isEndless() ? head.startWall() : head.timeline().wallAt(head.start()))
        .max()
        .orElseThrow();
  }

  private static boolean isLostBy(Timeline process, long wall) {
    return process.breaks().holeCount() > 0
        ? process.wallAt(wholeThrough(process)) <= wall
        : process.lossCause() != null && process.latestWall() <= wall;
  }

  private static boolean hasALoss(Timeline process) {
    return process.breaks().holeCount() > 0 || process.lossCause() != null;
  }

  private static long wholeThrough(Timeline process) {
    return Math.min(process.breaks().firstHole(), process.known());
  }
}
