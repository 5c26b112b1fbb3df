package io.cutwatch.probe.internal;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Lets one racing call at a time make its attempt, while the others keep off its cache lines. It is
 * only a courtesy: the {@link Sequencer} is right without it, so it is taken from a holder that has
 * stalled. See journal/bugs/threads-wait-for-each-other.md.
 */
final class RightOfWay {
  /** No ticket has this value. */
  static final long NO_TICKET = 0;

  /** Some tens of microseconds, in which one thread makes many calls with the lines its own. */
  private static final int MEAN_SPINS_BETWEEN_LOOKS = 1000;

  /** A holder that is seen this often in a row is taken to be descheduled. */
  private static final int LOOKS_AT_ONE_HOLDER = 3;

  /** A word that shares its cache line with nothing. It is odd while held, and only rises. */
  private static final int WORD = 8;

  private final AtomicLongArray padded = new AtomicLongArray(2 * WORD);

  /** Returns the holder's ticket. */
  long take() {
    long before = NO_TICKET;
    for (int looks = 0; ; ) {
      long seen = padded.get(WORD);
      looks = seen == before ? looks + 1 : 1;
      long ticket = (seen + 1) | 1;
      boolean isFree = (seen & 1) == 0;
      if ((isFree || looks >= LOOKS_AT_ONE_HOLDER) && padded.compareAndSet(WORD, seen, ticket)) {
        return ticket;
      }
      before = seen;
      Backoff.spin(
          MEAN_SPINS_BETWEEN_LOOKS / 2
              + ThreadLocalRandom.current().nextInt(MEAN_SPINS_BETWEEN_LOOKS));
    }
  }

  boolean isHeldWith(long ticket) {
    return ticket != NO_TICKET && padded.get(WORD) == ticket;
  }

  /** Does nothing if it has been taken from this ticket's holder. */
  void leave(long ticket) {
    if (ticket != NO_TICKET) {
      padded.compareAndSet(WORD, ticket, ticket + 1);
    }
  }
}
