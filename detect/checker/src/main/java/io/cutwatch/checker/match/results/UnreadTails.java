package io.cutwatch.checker.match.results;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.history.HistoryDecoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the starts of a match have heard of beyond the history that has been read. Only an endless
 * hold allows that: any other head might have ended there, and would not have matched.
 */
public final class UnreadTails {
  private static final long END_OF_TIME = 1L << HistoryDecoder.TIME_BITS;

  private final Shard shard;
  private final List<? extends Intervals> heads;

  public UnreadTails(Shard shard, List<? extends Intervals> heads) {
    this.shard = shard;
    this.heads = heads;
  }

  /**
   * Whether a clock needs records that a process wrote after its host listed it. Until the lists
   * are in, the sweep waits for each holder to get past the match.
   */
  public boolean areAwaited() {
    return shard.run().hasEveryList() && heads.stream().anyMatch(this::isAwaited);
  }

  private boolean isAwaited(Intervals head) {
    if (!mayHaveTail(head) || head.end() >= latestStart()) {
      return false;
    }
    Cone past = past();
    Timeline needed =
        switch (past.contains(head.timeline(), head.end())) {
          case YES -> head.timeline();
          case LATE -> past.awaited();
          case NO, LOST -> null;
        };
    return needed != null && needed.isOpened() && !needed.isSpent();
  }

  /** An upper bound on the unread events of the head's process that precede a start. */
  long mostHeardOf(Intervals head) {
    if (!mayHaveTail(head)) {
      return 0;
    }
    // Each event of a process has a Lamport time of its own. A missing stamp may have had any.
    if (startsThatMayFollow(head).anyMatch(UnreadTails::followsADoubt)) {
      return END_OF_TIME - head.end();
    }
    return head.end() < latestStart() && mayBeHeardByStamps(head) ? latestStart() - head.end() : 0;
  }

  private boolean mayBeHeardByStamps(Intervals head) {
    Answer heard = past().contains(head.timeline(), head.end());
    boolean hidden = heard != Answer.NO || shard.run().base().hiddenThrough() > head.end();
    return heard == Answer.YES || (hidden && startsThatMayFollow(head).findAny().isPresent());
  }

  /** Those on other processes that the wall clocks do not put before the head's unread events. */
  private Stream<? extends Intervals> startsThatMayFollow(Intervals head) {
    var realTime = new RealTime(shard.run());
    var tail = new TimedPoint(head.timeline(), head.end(), readUntil(head), TimedPoint.UNBOUNDED);
    return heads.stream()
        .filter(other -> other.timeline() != head.timeline() && other.start() > 0)
        .filter(other -> !realTime.isBefore(startOf(other), tail));
  }

  /** A hold keeps its wall time when its history is trimmed. */
  private static TimedPoint startOf(Intervals head) {
    return new TimedPoint(head.timeline(), head.start(), head.startWall(), head.startWall());
  }

  /** A wall time that none of the head's unread events is before. */
  private static long readUntil(Intervals head) {
    Timeline process = head.timeline();
    if (!head.isSearchedWhole() || endsInAHole(head)) {
      return process.wallAt(head.end() - 1);
    }
    return process.isWholeAsListed() ? process.lastAliveWall() : process.lastLookWall();
  }

  private static boolean followsADoubt(Intervals head) {
    return head.timeline().breaks().isTainted(head.start());
  }

  private static boolean endsInAHole(Intervals head) {
    return head.timeline().breaks().lastMissing(head.end()) == head.end();
  }

  private static boolean mayHaveTail(Intervals head) {
    return head.isEndless()
        && (endsInAHole(head) || !(head.isSearchedWhole() && head.timeline().hasEndedForGood()));
  }

  private long latestStart() {
    return heads.stream().mapToLong(Intervals::start).max().orElseThrow();
  }

  private Cone past() {
    Cone past = shard.handoffs().cones().create();
    heads.forEach(head -> past.add(head.timeline(), head.start()));
    return past;
  }
}
