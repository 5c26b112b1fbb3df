package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.Life.Fate;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Death;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a head that is open, or that a restart ended, lasted long enough for one watch's
 * {@link WallLimits}, and under WHILE ALIVE whether the process of any other head lived long
 * enough. It remembers the deaths whose unknown time has left a match undecided.
 */
public final class Deaths {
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

  /** A process, seen alive at a wall time. */
  public record Sighting(Timeline process, long wallMicros) {}

  /** A head, or the rest of its process's life, and the wall time until which that must last. */
  private record Stretch(
      Timeline process, long end, long aliveMicros, @Nullable Death death, long neededMicros) {
    boolean wasSeenToLast() {
      return aliveMicros >= neededMicros;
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
   * that depends on when exactly its process died. For an open head of a living process, a NO may
   * become a YES.
   */
  Answer lasted(Intervals head, List<? extends Intervals> parts, long startWall) {
    Life life = lifeInQuestion(head, startWall);
    if (life != null && life.fate() == Fate.NOT_YET) {
      return livedOn(head.timeline(), life, parts, startWall);
    }
    Stretch stretch = stretchOf(head, startWall);
    Death death = stretch.death;
    if (stretch.wasSeenToLast()) {
      return Answer.YES;
    }
    if (death == null || death.deadByMicros() < stretch.neededMicros) {
      return Answer.NO;
    }
    KnownLifetime lifetime = KnownLifetime.of(stretch.process, stretch.end, death, parts, cones);
    if (lifetime.aliveMicros() >= stretch.neededMicros) {
      return Answer.YES;
    }
    if (lifetime.mayBeLater() != Answer.NO) {
      return lifetime.mayBeLater();
    }
    boolean takenOver = isTakeover(death, lifetime, startWall);
    return takenOver && !mayHaveHeardInBase(stretch, parts) ? Answer.NO : Answer.LOST;
  }

  /**
   * A lock that the system frees at its holder's death is taken over before a shipper finds that
   * death. So a start in a short unseen stretch counts as coming after the death, or no crash test
   * of such a lock could pass. Nothing else is assumed of that stretch.
   */
  private boolean isTakeover(Death death, KnownLifetime lifetime, long startWall) {
    return !death.isUncertain() && limits.needLifeAtStart() && startWall > lifetime.aliveMicros();
  }

  /**
   * A kill can fall between a flag's fall and its stamp. So under WHILE ALIVE, a process whose head
   * ended by itself must be seen alive at the start, or close its probe. Null if nothing more is
   * needed.
   */
  private @Nullable Life lifeInQuestion(Intervals head, long startWall) {
    if (!limits.whileAlive()
        || head.isOpen()
        || head.aliveWall() < limits.neededUntil(head, startWall)) {
      return null;
    }
    Life life = head.timeline().lifeAfter(head.end() - 1);
    return life.fate() == Fate.CLOSED || life.aliveMicros() >= startWall ? null : life;
  }

  private Stretch stretchOf(Intervals head, long startWall) {
    Life life = lifeInQuestion(head, startWall);
    if (life != null) {
      return new Stretch(head.timeline(), life.end(), life.aliveMicros(), life.death(), startWall);
    }
    long needed = limits.neededUntil(head, startWall);
    return needed == Long.MIN_VALUE
        ? new Stretch(head.timeline(), head.end(), needed, null, needed)
        : new Stretch(head.timeline(), head.end(), head.aliveWall(), head.death(), needed);
  }

  /** For a life that has neither ended nor been seen to last until the start. */
  private Answer livedOn(
      Timeline process, Life life, List<? extends Intervals> parts, long startWall) {
    if (!process.isSpent()) {
      return process.isWholeTrace() ? Answer.YES : Answer.LATE;
    }
    if (process.isScripted()) {
      return Answer.LOST;
    }
    var unknown = new Death(life.aliveMicros(), Long.MAX_VALUE);
    KnownLifetime lifetime = KnownLifetime.of(process, life.end(), unknown, parts, cones);
    if (lifetime.aliveMicros() >= startWall) {
      return Answer.YES;
    }
    return lifetime.mayBeLater() == Answer.LATE ? Answer.LATE : Answer.LOST;
  }

  /**
   * A base keeps no receives. So its cut stops where any process that it reckons with was last
   * seen: see {@code TrimBounds.keepSignsOfLife}. If it has the death and the starts, they were
   * judged before it.
   */
  private boolean mayHaveHeardInBase(Stretch stretch, List<? extends Intervals> parts) {
    boolean judged =
        stretch.process.isAllTrimmed()
            && parts.stream().allMatch(p -> p.start() <= limits.origin().floor(p.timeline()));
    return !judged
        && !parts.stream().allMatch(part -> limits.origin().reckonsWith(part.timeline()))
        && parts.stream()
            .mapToLong(part -> run.base().cutoff(part.timeline().history()).wall())
            .anyMatch(wall -> wall >= stretch.neededMicros);
  }

  /**
   * For a head that has not {@link #lasted}: the sighting that would show it, if that can still
   * come.
   */
  @Nullable Sighting awaited(Intervals head, long startWall) {
    Timeline process = head.timeline();
    long needed = stretchOf(head, startWall).neededMicros;
    return process.hasEnded() || needed <= process.lastAliveWall()
        ? null
        : new Sighting(process, needed);
  }

  /** Whether an open head can give neither a match nor a new gap, as its history stands. */
  public boolean isExhausted(Intervals head, List<? extends Intervals> parts, long startWall) {
    Answer lasted = lasted(head, parts, startWall);
    return lasted == Answer.NO
        || (lasted == Answer.LOST && doubts.contains(doubtOf(head, startWall)));
  }

  /** Whether the head may match only by what its process heard, which a base would not keep. */
  public boolean needsReceives(Intervals head, List<? extends Intervals> parts, long startWall) {
    Stretch stretch = stretchOf(head, startWall);
    return stretch.death != null
        && !stretch.wasSeenToLast()
        && !isExhausted(head, parts, startWall);
  }

  /**
   * The heads would match, but for this one's LOST. Returns false if no death is known: the rest of
   * the history was lost, which is a gap already.
   */
  boolean leftUndecided(Intervals head, long startWall) {
    Doubt doubt = doubtOf(head, startWall);
    if (doubt != null) {
      doubts.add(doubt);
    }
    return doubt != null;
  }

  private @Nullable Doubt doubtOf(Intervals head, long startWall) {
    Death death = stretchOf(head, startWall).death;
    return death == null ? null : new Doubt(head.timeline(), death);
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
