package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.checker.scratch.Stacks;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * When each pending prospect gets its next try. All the queues are in scratch.
 *
 * <p>One that waits for a flag to fall hangs on that flag's track. One that waits for history is
 * tried again whenever there is more: at once for its first few tries, since history is mostly late
 * by a moment, and after that in slow rounds, so that a host that stays away costs little.
 */
final class Agenda {
  private static final int QUICK_TRIES = 12;

  /** So many tries in a slow round may come to nothing in one step. */
  private static final int SLOW_FAILURES_PER_STEP = 16;

  private static final int IS_READY = Prospects.AGENDA;
  private static final int PARKED_IN = Prospects.AGENDA + 1;
  private static final int TRIES = Prospects.AGENDA + 2;
  private static final int HANGS_ON = Prospects.AGENDA + 3;

  private static final int READY = 0;
  private static final int QUICK = 1;
  private static final int SLOW = 2;

  /** Added to QUICK or SLOW: the part of that queue that the present round has yet to try. */
  private static final int ROUND = 2;

  private static final int SPARE = 5;

  private final Scratch scratch;
  private long queues;
  private Stacks stacks;
  private final long[] roundVersions = {0, -1, -1};
  private int slowFailuresLeft;
  private boolean lastWasSlow;

  Agenda(Scratch scratch) {
    this.scratch = scratch;
    queues = scratch.allocate(Arena.INDEX, SPARE + 1);
    stacks = new Stacks(scratch, queues + SPARE);
  }

  void makeReady(long prospect) {
    if (scratch.get(prospect + IS_READY) == 0) {
      scratch.set(prospect + IS_READY, 1);
      stacks.push(queues + READY, prospect);
    }
  }

  /** The prospect waits for history. */
  void park(long prospect) {
    if (lastWasSlow) {
      slowFailuresLeft--;
    }
    long tries = scratch.get(prospect + TRIES) + 1;
    scratch.set(prospect + TRIES, tries);
    int queue = tries <= QUICK_TRIES ? QUICK : SLOW;
    long parkedIn = scratch.get(prospect + PARKED_IN);
    if ((parkedIn & queue) == 0) {
      scratch.set(prospect + PARKED_IN, parkedIn | queue);
      stacks.push(queues + queue, prospect);
    }
  }

  /** The prospect has something new to decide, so it starts with quick tries again. */
  void renew(long prospect) {
    lastWasSlow = false;
    if (prospect != NULL) {
      scratch.set(prospect + TRIES, 0);
    }
  }

  void hang(long prospect, long track) {
    if (scratch.get(prospect + HANGS_ON) != track) {
      scratch.set(prospect + HANGS_ON, track);
      stacks.push(track + Tracks.WAITERS, prospect);
    }
  }

  void fell(long track) {
    while (!stacks.isEmpty(track + Tracks.WAITERS)) {
      long prospect = stacks.pop(track + Tracks.WAITERS);
      scratch.set(prospect + HANGS_ON, NULL);
      makeReady(prospect);
    }
  }

  /** Starts a round of each queue that has finished its last, if there has been news since. */
  void startRounds(long version, boolean hurry) {
    slowFailuresLeft = hurry ? Integer.MAX_VALUE : SLOW_FAILURES_PER_STEP;
    for (int queue = QUICK; queue <= SLOW; queue++) {
      if (stacks.isEmpty(queues + queue + ROUND) && roundVersions[queue] != version) {
        roundVersions[queue] = version;
        stacks.move(queues + queue, queues + queue + ROUND);
      }
    }
  }

  /** The next prospect to try in this step, or NULL. */
  long next() {
    lastWasSlow = false;
    if (!stacks.isEmpty(queues + READY)) {
      long prospect = stacks.pop(queues + READY);
      scratch.set(prospect + IS_READY, 0);
      return prospect;
    }
    if (!stacks.isEmpty(queues + QUICK + ROUND)) {
      return unpark(QUICK);
    }
    lastWasSlow = slowFailuresLeft > 0 && !stacks.isEmpty(queues + SLOW + ROUND);
    return lastWasSlow ? unpark(SLOW) : NULL;
  }

  private long unpark(int queue) {
    long prospect = stacks.pop(queues + queue + ROUND);
    scratch.set(prospect + PARKED_IN, scratch.get(prospect + PARKED_IN) & ~queue);
    return prospect;
  }

  /** Whether every prospect has been tried against this version. */
  boolean isSettled(long version) {
    boolean settled = stacks.isEmpty(queues + READY);
    for (int queue = QUICK; queue <= SLOW; queue++) {
      settled &= stacks.isEmpty(queues + queue + ROUND);
      settled &= stacks.isEmpty(queues + queue) || roundVersions[queue] == version;
    }
    return settled;
  }

  /** Tests every prospect but those that wait for a flag to fall, until one fails. */
  boolean allQueuedMatch(LongPredicate test) {
    return IntStream.range(READY, SPARE).allMatch(queue -> stacks.allMatch(queues + queue, test));
  }

  boolean isWaitingForHistory() {
    return !stacks.isEmpty(queues + SLOW) || !stacks.isEmpty(queues + SLOW + ROUND);
  }

  void save(Saver out) {
    out.put(queues);
  }

  void load(Loader in) {
    queues = in.nextLong();
    stacks = new Stacks(scratch, queues + SPARE);
  }
}
