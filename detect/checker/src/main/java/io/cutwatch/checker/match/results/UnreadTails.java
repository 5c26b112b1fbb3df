package io.cutwatch.checker.match.results;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import java.util.List;

/**
 * What the starts of a match have heard of beyond the history that has been read. Only an endless
 * hold allows that: any other head might have ended there, and would not have matched.
 */
public final class UnreadTails {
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
    if (!mayHaveTail(head)) {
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
    Answer heard = past().contains(head.timeline(), head.end());
    boolean possible = heard == Answer.YES || (heard != Answer.NO && head.timeline().endsInALoss());
    // Each event of a process has a Lamport time of its own.
    return possible ? latestStart() - head.end() : 0;
  }

  private boolean mayHaveTail(Intervals head) {
    return head.isEndless()
        && head.end() < latestStart()
        && !(head.isSearchedWhole() && head.timeline().hasEndedForGood());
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
