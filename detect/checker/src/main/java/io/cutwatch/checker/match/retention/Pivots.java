package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Timeline;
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
  /** By the time {@code asked}, a process had heard of the pivot's time {@code heard}. */
  private record Answer(long asked, long heard) {}

  private final Map<Timeline, Map<Timeline, Answer>> answers = new LinkedHashMap<>();

  private final Map<Object, Timeline> byPool = new HashMap<>();

  /** That of the first of the pool's members to ask. */
  Timeline ofPool(Object pool, Timeline own) {
    return byPool.computeIfAbsent(pool, first -> own);
  }

  /** One of these processes: an earlier pivot, or else the one that was heard of last. */
  Timeline among(List<Timeline> sources, Frontier frontier) {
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
      answer = new Answer(time, spare.reaches(pivot, floor + 1) ? spare.reached(pivot) : 0);
      known.put(source, answer);
    }
    return answer.heard;
  }
}
