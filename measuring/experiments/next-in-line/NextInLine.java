package io.cutwatch.probe.internal;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A rival of {@link RightOfWay}, which lost. Lets one racing call at a time make its attempt, while the others keep off its cache lines. Only
 * the call that is next in line watches the holder, and it lets a short burst of calls end first.
 *
 * <p>It is only a courtesy: the {@link Sequencer} is right without it, so either place is taken
 * from a thread that has stalled. See journal/bugs/threads-wait-for-each-other.md.
 */
final class NextInLine {
  /** No ticket has this value. */
  static final long NO_TICKET = 0;

  /** Longer than the time between the calls of a burst. */
  private static final int SPINS_BETWEEN_LOOKS = 30;

  private static final int LOOKS_AT_ONE_BURST = 8;
  private static final int MEAN_SPINS_FURTHER_BACK = 100;

  /**
   * Some tens of microseconds. A holder that keeps its place so long is taken to be descheduled.
   */
  private static final int SPINS_UNTIL_STALLED = 1000;

  // Each place is a word on a cache line of its own. It is odd while held, and only rises.
  private static final int WAY = 8;
  private static final int LAST_CALLER = WAY + 1;
  private static final int NEXT_IN_LINE = 24;

  private final AtomicLongArray padded = new AtomicLongArray(NEXT_IN_LINE + WAY);

  /**
   * Returns the holder's ticket.
   *
   * @param caller mostly the same for the calls of one thread
   */
  long take(int caller) {
    long seen = padded.get(WAY);
    if (isFree(seen) && padded.getPlain(LAST_CALLER) == caller && seize(WAY, seen)) {
      return ticketAfter(seen);
    }
    long place = becomeNext();
    long ticket = follow(seen);
    padded.setPlain(LAST_CALLER, caller);
    padded.compareAndSet(NEXT_IN_LINE, place, place + 1);
    return ticket;
  }

  private long becomeNext() {
    long before = NO_TICKET;
    for (int unchanged = 0; ; ) {
      long seen = padded.get(NEXT_IN_LINE);
      unchanged = seen == before ? unchanged + MEAN_SPINS_FURTHER_BACK : 0;
      if ((isFree(seen) || unchanged > SPINS_UNTIL_STALLED) && seize(NEXT_IN_LINE, seen)) {
        return ticketAfter(seen);
      }
      before = seen;
      Backoff.spin(
          MEAN_SPINS_FURTHER_BACK / 2
              + ThreadLocalRandom.current().nextInt(MEAN_SPINS_FURTHER_BACK));
    }
  }

  private long follow(long firstSeen) {
    long before = firstSeen;
    for (int looks = 0, unchanged = 0; ; looks++) {
      long seen = padded.get(WAY);
      unchanged = seen == before ? unchanged + SPINS_BETWEEN_LOOKS : 0;
      boolean isDue =
          isFree(seen)
              ? unchanged > 0 || looks >= LOOKS_AT_ONE_BURST
              : unchanged >= SPINS_UNTIL_STALLED;
      if (isDue && seize(WAY, seen)) {
        return ticketAfter(seen);
      }
      before = seen;
      Backoff.spin(SPINS_BETWEEN_LOOKS);
    }
  }

  private boolean seize(int place, long seen) {
    return padded.compareAndSet(place, seen, ticketAfter(seen));
  }

  private static boolean isFree(long word) {
    return (word & 1) == 0;
  }

  private static long ticketAfter(long word) {
    return (word + 1) | 1;
  }

  boolean isHeldWith(long ticket) {
    return ticket != NO_TICKET && padded.get(WAY) == ticket;
  }

  /** Does nothing if it has been taken from this ticket's holder. */
  void leave(long ticket) {
    if (ticket != NO_TICKET) {
      padded.compareAndSet(WAY, ticket, ticket + 1);
    }
  }
}
