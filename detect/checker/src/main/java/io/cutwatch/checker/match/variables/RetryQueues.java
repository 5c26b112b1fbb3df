package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.checker.scratch.Stacks;
import java.util.function.LongPredicate;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * When each pending instance gets its next try. All the queues are in scratch.
 *
 * <p>An instance that waits for a flag to fall is linked to that flag's track. An instance that
 * waits for history is tried again whenever there is more: at once for its first few tries, since
 * history is mostly late by a moment, and after that in slow rounds, so that a host that stays away
 * costs little. One that waits to see a process alive also has an alarm, since a slow round can
 * take seconds.
 */
public final class RetryQueues {
  private static final int QUICK_TRIES = 12;

  /** So many tries in a slow round may come to nothing in one step. */
  private static final int SLOW_FAILURES_PER_STEP = 16;

  private static final int IS_READY = PendingInstances.RETRY_WORDS;
  private static final int PARKED_IN = PendingInstances.RETRY_WORDS + 1;
  private static final int TRIES = PendingInstances.RETRY_WORDS + 2;
  private static final int HANGS_ON = PendingInstances.RETRY_WORDS + 3;

  private static final int ALARM_WALL = PendingInstances.RETRY_WORDS + 4;
  private static final int HUNG_BY = PendingInstances.RETRY_WORDS + 5;

  private static final int READY = 0;
  private static final int QUICK = 1;
  private static final int SLOW = 2;

  /** Added to QUICK or SLOW: the part of that queue that the present round has yet to try. */
  private static final int ROUND = 2;

  private static final int SPARE = 5;

  private final RunIndex run;
  private final Scratch scratch;
  private final Alarms alarms;
  private final int quickTries;
  private final int slowFailuresPerStep;
  private long queues;
  private Stacks stacks;
  private final long[] roundVersions = {0, -1, -1};
  private long rungVersion = -1;
  private int slowFailuresLeft;
  private boolean lastWasSlow;

  public RetryQueues(Shard shard) {
    run = shard.run();
    scratch = shard.scratch();
    alarms = new Alarms(shard);
    quickTries = shard.run().thresholds().cap(QUICK_TRIES);
    slowFailuresPerStep = shard.run().thresholds().cap(SLOW_FAILURES_PER_STEP);
    queues = scratch.allocate(Arena.INDEX, SPARE + 1);
    stacks = new Stacks(scratch, queues + SPARE);
  }

  public void makeReady(long pendingInstance) {
    if (scratch.get(pendingInstance + IS_READY) == 0) {
      scratch.set(pendingInstance + IS_READY, 1);
      stacks.push(queues + READY, pendingInstance);
    }
  }

  /** The pending instance waits for history. */
  public void park(long pendingInstance) {
    if (lastWasSlow) {
      slowFailuresLeft--;
    }
    long tries = scratch.get(pendingInstance + TRIES) + 1;
    scratch.set(pendingInstance + TRIES, tries);
    int queue = tries <= quickTries ? QUICK : SLOW;
    long parkedIn = scratch.get(pendingInstance + PARKED_IN);
    if ((parkedIn & queue) == 0) {
      scratch.set(pendingInstance + PARKED_IN, parkedIn | queue);
      stacks.push(queues + queue, pendingInstance);
    }
  }

  /** As {@link #park} and {@link #wakeAt}, with no quick tries. */
  public void sleep(long pendingInstance, Reading until) {
    scratch.set(pendingInstance + TRIES, quickTries);
    park(pendingInstance);
    wakeAt(pendingInstance, until);
  }

  /**
   * Call after {@link #park}, for a try that took several turns. It does not count as one against
   * the history that came meanwhile.
   */
  public void noteTryBegunIn(long runVersion) {
    if (runVersion != run.version()) {
      roundVersions[QUICK] = -1;
      roundVersions[SLOW] = -1;
    }
  }

  /** Call after {@link #park}, with the sighting that it waits for, if any. */
  public void wakeAt(long pendingInstance, @Nullable Reading awaited) {
    if (awaited != null
        && scratch.get(pendingInstance + TRIES) > quickTries
        && scratch.get(pendingInstance + ALARM_WALL) != awaited.micros()) {
      scratch.set(pendingInstance + ALARM_WALL, awaited.micros());
      alarms.set(pendingInstance, awaited.process(), awaited.micros());
    }
  }

  private void wake(long pendingInstance) {
    scratch.set(pendingInstance + ALARM_WALL, 0);
    makeReady(pendingInstance);
  }

  /** The pending instance has something new to decide, so it starts with quick tries again. */
  public void renew(long pendingInstance) {
    lastWasSlow = false;
    if (pendingInstance != NULL) {
      scratch.set(pendingInstance + TRIES, 0);
    }
  }

  void hang(long pendingInstance, long track) {
    if (scratch.get(pendingInstance + HANGS_ON) != track) {
      scratch.set(pendingInstance + HANGS_ON, track);
      scratch.set(pendingInstance + HUNG_BY, queues);
      stacks.push(track + Tracks.WAITERS, pendingInstance);
    }
  }

  long address() {
    return queues;
  }

  /** Gives each instance that waited for the track, after the {@link #address} of its queues. */
  void fell(long track, LongLongConsumer freed) {
    while (!stacks.isEmpty(track + Tracks.WAITERS)) {
      long pendingInstance = stacks.pop(track + Tracks.WAITERS);
      scratch.set(pendingInstance + HANGS_ON, NULL);
      freed.accept(scratch.get(pendingInstance + HUNG_BY), pendingInstance);
    }
  }

  /** Starts a round of each queue that has finished its last, if there has been news since. */
  void startRounds(long version, boolean hurry) {
    // One that waits for a change to be taken sets an alarm that is due already.
    if (rungVersion != version) {
      rungVersion = version;
      alarms.ring(this::wake);
    }
    slowFailuresLeft = hurry ? Integer.MAX_VALUE : slowFailuresPerStep;
    for (int queue = QUICK; queue <= SLOW; queue++) {
      if (stacks.isEmpty(queues + queue + ROUND) && roundVersions[queue] != version) {
        roundVersions[queue] = version;
        stacks.move(queues + queue, queues + queue + ROUND);
      }
    }
  }

  /** The next pending instance to try in this step, or NULL. */
  public long next() {
    lastWasSlow = false;
    if (!stacks.isEmpty(queues + READY)) {
      long pendingInstance = stacks.pop(queues + READY);
      scratch.set(pendingInstance + IS_READY, 0);
      return pendingInstance;
    }
    if (!stacks.isEmpty(queues + QUICK + ROUND)) {
      return unpark(QUICK);
    }
    lastWasSlow = slowFailuresLeft > 0 && !stacks.isEmpty(queues + SLOW + ROUND);
    return lastWasSlow ? unpark(SLOW) : NULL;
  }

  private long unpark(int queue) {
    long pendingInstance = stacks.pop(queues + queue + ROUND);
    scratch.set(pendingInstance + PARKED_IN, scratch.get(pendingInstance + PARKED_IN) & ~queue);
    return pendingInstance;
  }

  /** Whether every pending instance has been tried against this version. */
  boolean isSettled(long version) {
    boolean settled = stacks.isEmpty(queues + READY);
    for (int queue = QUICK; queue <= SLOW; queue++) {
      settled &= stacks.isEmpty(queues + queue + ROUND);
      settled &= stacks.isEmpty(queues + queue) || roundVersions[queue] == version;
    }
    return settled;
  }

  /** Tests every pending instance but those that wait for a flag to fall, until one fails. */
  public boolean allQueuedMatch(LongPredicate test) {
    for (int queue = READY; queue < SPARE; queue++) {
      if (!stacks.allMatch(queues + queue, test)) {
        return false;
      }
    }
    return true;
  }

  /** Those that wait for a flag to fall do not count. */
  boolean isEmpty() {
    return allQueuedMatch(any -> false);
  }

  public boolean isWaitingForHistory() {
    return !stacks.isEmpty(queues + SLOW) || !stacks.isEmpty(queues + SLOW + ROUND);
  }

  public void save(Saver out) {
    alarms.save(out.put(queues));
  }

  public void load(Loader in) {
    queues = in.nextLong();
    alarms.load(in);
    stacks = new Stacks(scratch, queues + SPARE);
  }
}
