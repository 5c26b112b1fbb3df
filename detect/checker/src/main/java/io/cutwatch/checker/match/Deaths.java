package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Death;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Says whether a head that is open, or that a restart ended, lasted long enough for one watch's
 * {@link WallLimits}. It remembers the deaths whose unknown time has left a match undecided.
 */
final class Deaths {
  private static final int MAX_GAPS_NAMED = 64;

  private record Doubt(Timeline process, Death death) {
    Gap gap() {
      return new Gap(
          process.process(),
          "it died unseen, and a match depends on when",
          true,
          HistoryIds.format(process.history()),
          Gaps.wall(death.lastSeenMicros()),
          death.deadByMicros());
    }
  }

  private final RunIndex run;
  private final Cones cones;
  private final WallLimits limits;
  private final Set<Doubt> doubts = new LinkedHashSet<>();

  Deaths(RunIndex run, Cones cones, WallLimits limits) {
    this.run = run;
    this.cones = cones;
    this.limits = limits;
  }

  /**
   * Whether the head is known to have lasted long enough for a start at that wall time. LOST if
   * that depends on when exactly its process died. For a living process, a NO may become a YES.
   */
  Answer lasted(Intervals head, List<? extends Intervals> parts, long startWall) {
    long needed = limits.neededUntil(head, startWall);
    if (needed == Long.MIN_VALUE || head.aliveWall() >= needed) {
      return Answer.YES;
    }
    Death death = head.death();
    if (death == null || death.deadByMicros() < needed) {
      return Answer.NO;
    }
    KnownLifetime lifetime = KnownLifetime.of(head, death, parts, cones);
    if (lifetime.aliveMicros() >= needed) {
      return Answer.YES;
    }
    if (lifetime.mayBeLater() != Answer.NO) {
      return lifetime.mayBeLater();
    }
    return death.isUncertain() || mayHaveHeardInBase(head, parts, needed) ? Answer.LOST : Answer.NO;
  }

  /** A base keeps no receives. If it has the death and the starts, they were judged before it. */
  private boolean mayHaveHeardInBase(
      Intervals head, List<? extends Intervals> parts, long neededUntil) {
    boolean judged =
        head.timeline().isAllTrimmed()
            && parts.stream().allMatch(p -> p.start() <= limits.origin().floor(p.timeline()));
    return !judged
        && parts.stream()
            .mapToLong(part -> run.base().cutoff(part.timeline().history()).wall())
            .anyMatch(wall -> wall >= neededUntil);
  }

  /** Whether an open head can give neither a match nor a new gap, as its history stands. */
  boolean isExhausted(Intervals head, List<? extends Intervals> parts, long startWall) {
    Answer lasted = lasted(head, parts, startWall);
    return lasted == Answer.NO || (lasted == Answer.LOST && doubts.contains(doubtOf(head)));
  }

  /** Whether the head may match only by what its process heard, which a base would not keep. */
  boolean needsReceives(Intervals head, List<? extends Intervals> parts, long startWall) {
    return head.death() != null
        && head.aliveWall() < limits.neededUntil(head, startWall)
        && !isExhausted(head, parts, startWall);
  }

  /** The heads would match, but for this one's LOST. */
  void leftUndecided(Intervals head) {
    doubts.add(doubtOf(head));
  }

  private static Doubt doubtOf(Intervals head) {
    return new Doubt(head.timeline(), Objects.requireNonNull(head.death()));
  }

  List<Gap> gaps() {
    return doubts.stream().limit(MAX_GAPS_NAMED).map(Doubt::gap).toList();
  }

  /** Those in which an earlier match of the head's process may hide. */
  void addGapsBefore(Intervals head, Set<Gap> gaps) {
    for (Doubt doubt : doubts) {
      if (doubt.process == head.timeline()
          && doubt.death.deadByMicros() <= doubt.process.wallAt(head.start())) {
        gaps.add(doubt.gap());
      }
    }
  }

  void save(Saver out) {
    out.put(doubts.size());
    for (Doubt doubt : doubts) {
      out.put(doubt.process.number());
      out.put(doubt.death.lastSeenMicros()).put(doubt.death.deadByMicros());
    }
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      doubts.add(new Doubt(run.numbered(in.nextInt()), new Death(in.nextLong(), in.nextLong())));
    }
  }
}
