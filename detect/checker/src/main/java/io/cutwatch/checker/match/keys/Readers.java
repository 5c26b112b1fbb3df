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
    long cover = log.cover();
    if (cover != 0 && newcomer.plainlyFollows(cover)) {
      log.setBound(cover);
      log.retireBefore(log.firstUncovered());
      log.setCover(0, 0);
    }
    log.add(newcomer.timeline(), newcomer.start());
  }

  /** Whether the newcomer, a writer, follows the end of every other process's hold in the group. */
  boolean areAllFollowed(long group) {
    long first = firstNotKnownToBeFollowed();
    long count = log.count();
    if (first < 0 || !mayAllBeFollowed(first)) {
      return false;
    }
    for (long index = count - 1; index >= first; index--) {
      long end = log.endOf(index);
      if (end != 0) {
        if (!newcomer.follows(end)) {
          return false;
        }
        newcomer.missed(group, PackedPoint.timeline(end), PackedPoint.time(end));
      } else if (log.startOf(index) != 0) {
        // The writer's own hold is open, so it stays uncovered.
        log.moveToEnd(index);
      }
    }
    log.setCover(PackedPoint.of(newcomer.timeline(), newcomer.start()), count);
    return true;
  }

  /**
   * The newcomer follows the end of every hold before this one. -1 if retired ones are in doubt.
   */
  long firstNotKnownToBeFollowed() {
    long cover = log.cover();
    if (cover != 0 && newcomer.plainlyFollows(cover)) {
      return log.firstUncovered();
    }
    return log.bound() == 0 || newcomer.follows(log.bound()) ? log.firstListed() : -1;
  }

  private boolean mayAllBeFollowed(long first) {
    int writer = newcomer.timeline();
    boolean possible = true;
    for (long index = log.count() - 1; index >= first && possible; index--) {
      long start = log.startOf(index);
      if (start != 0 && PackedPoint.timeline(start) != writer) {
        long end = log.endOf(index);
        possible = end != 0 && PackedPoint.time(end) < newcomer.start();
      }
    }
    return possible;
  }
}
