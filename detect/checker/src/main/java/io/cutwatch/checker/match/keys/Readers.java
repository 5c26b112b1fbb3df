package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.PackedPoint;

/**
 * Compares a writer with all earlier readers of its key, at the cost of one question for each
 * reader since the last writer. Any two flags of which a watch wants one holder each are such a
 * pair. Readers are never compared with each other.
 *
 * <p>A writer that follows all listed holds of the {@link HoldLog} <em>covers</em> them with its
 * start. They retire once a reader follows that start too. It is not safe to retire them sooner: if
 * writers may overlap as well, the next one need not follow the first.
 */
final class Readers {
  private final HoldLog log;
  private final Newcomer newcomer;

  Readers(HoldLog log, Newcomer newcomer) {
    this.log = log;
    this.newcomer = newcomer;
  }

  /** The newcomer is a reader, of the selected log. */
  void add() {
    retireExpired();
    long cover = log.cover();
    long added = log.add(newcomer.timeline(), newcomer.start());
    if (cover != 0 && newcomer.plainlyFollows(cover)) {
      log.setBound(cover);
      log.setPredecessor(added, cover);
      log.retireBefore(log.firstUncovered());
      log.setCover(0, 0);
    }
  }

  private void retireExpired() {
    long first = log.firstListed();
    while (first < log.count() && (log.startOf(first) == 0 || log.expire(first))) {
      first++;
    }
    log.retireBefore(first);
    if (first >= log.firstUncovered()) {
      log.setCover(0, 0);
    }
  }

  /**
   * Whether the newcomer, a writer, is too late for every other process's listed hold. The first of
   * those follows the bound, so that needs no question.
   */
  boolean areAllFollowed(long group) {
    retireExpired();
    long first = isCoverFollowed() ? log.firstUncovered() : log.firstListed();
    long count = log.count();
    boolean all = mayAllBeFollowed(first);
    for (long index = count - 1; index >= first && all; index--) {
      long end = log.endOf(index);
      if (end != 0) {
        all = log.expire(index) || newcomer.follows(end);
        if (all) {
          newcomer.missed(group, PackedPoint.timeline(end), PackedPoint.time(end));
        }
      } else if (log.startOf(index) != 0) {
        // The writer's own hold is open, so it stays uncovered.
        log.moveToEnd(index);
      }
    }
    if (all) {
      log.setCover(PackedPoint.of(newcomer.timeline(), newcomer.start()), count);
    }
    return all || (log.expireLives() && areAllFollowed(group));
  }

  /**
   * The newcomer is too late for every hold before this one. -1 if it may overlap a retired one.
   */
  long firstNotKnownToBeFollowed() {
    if (isCoverFollowed()) {
      return log.firstUncovered();
    }
    return log.isBoundPassed() ? log.firstListed() : -1;
  }

  private boolean isCoverFollowed() {
    return log.cover() != 0 && newcomer.plainlyFollows(log.cover());
  }

  private boolean mayAllBeFollowed(long first) {
    int writer = newcomer.timeline();
    boolean possible = true;
    for (long index = log.count() - 1; index >= first && possible; index--) {
      long start = log.startOf(index);
      if (start != 0 && PackedPoint.timeline(start) != writer) {
        long end = log.endOf(index);
        possible =
            end != 0
                && (PackedPoint.time(end) < newcomer.start()
                    || newcomer.isPast(log.deadlineOf(index)));
      }
    }
    return possible;
  }
}
