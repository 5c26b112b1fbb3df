package io.cutwatch.probe.internal;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Puts the calls of racing threads in one order, without a lock. A call reads the probe's state,
 * writes its effects down in a {@link Proposal}, and takes the turn with one compare-and-set, which
 * fails if the state has changed since. A thread that finds the turn taken carries out that
 * proposal itself, so a descheduled thread holds up nobody. See journal/racing-calls.md.
 *
 * <p>What no proposal can express, such as starting a block or growing a table, takes the turn as a
 * lock. It starts out locked by the thread that made it.
 *
 * <pre>
 * turn:  count * 2^16 + FREE, LOCKED, or FIRST_PROPOSAL + the proposal's index
 * </pre>
 */
final class Sequencer {
  private static final int FREE = 0;
  private static final int LOCKED = 1;
  private static final int FIRST_PROPOSAL = 2;
  private static final int HOLDER_MASK = 0xffff;

  /** What {@link #freeTurn} gives if the lock is {@link LockedWriter#abandoned}. */
  private static final long NEVER_FREE = -1;

  /** The most threads that can be inside calls at once without waiting. */
  private static final int PROPOSALS = 256;

  /** A running owner finishes within these, and helping it would only steal its cache lines. */
  private static final int LOOKS_BEFORE_HELPING = 5;

  private static final int SPINS_BETWEEN_LOOKS = 8;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  /** A word that shares its cache line with nothing. */
  private static final int TURN = 8;

  private final AtomicLongArray padded = new AtomicLongArray(2 * TURN);
  private final RightOfWay way = new RightOfWay();
  private final AtomicReferenceArray<Proposal> proposals;
  private final SharedSink sink;
  private final LockedWriter writer;

  private Sequencer(
      AtomicReferenceArray<Proposal> proposals, SharedSink sink, LockedWriter writer) {
    this.writer = writer;
    this.proposals = proposals;
    this.sink = sink;
    padded.set(TURN, LOCKED);
  }

  /** Returns null if threads cannot share the sink. */
  static @Nullable Sequencer over(LockedWriter writer) {
    AtomicReferenceArray<Proposal> proposals = new AtomicReferenceArray<>(PROPOSALS);
    SharedSink shared = writer.sink.shared(proposals);
    return shared == null ? null : new Sequencer(proposals, shared, writer);
  }

  SharedSink sink() {
    return sink;
  }

  /** Returns a proposal for this thread's use, until {@link #release}. */
  Proposal claim() {
    int first = System.identityHashCode(Thread.currentThread());
    for (int tried = 0; ; tried++) {
      int index = (first + tried) & (PROPOSALS - 1);
      Proposal proposal = proposals.get(index);
      if (proposal == null) {
        Proposal made = new Proposal(index);
        if (proposals.compareAndSet(index, null, made)) {
          return made;
        }
      } else if (proposal.users.compareAndSet(0, 1)) {
        if (!proposal.pending) {
          proposal.refused = false;
          proposal.ticket = RightOfWay.NO_TICKET;
          return proposal;
        }
        finishLeftOver(proposal);
      } else if (tried >= PROPOSALS) {
        Backoff.pause(tried);
      }
    }
  }

  /** An error such as a stack overflow cut its call short. It may still have the turn. */
  private void finishLeftOver(Proposal proposal) {
    try {
      freeTurn();
      proposal.pending = false;
    } finally {
      proposal.users.decrementAndGet();
    }
  }

  void release(Proposal proposal) {
    long ticket = proposal.ticket;
    proposal.users.decrementAndGet();
    way.leave(ticket);
  }

  /**
   * Starts an attempt, or returns false if the call needs the lock. What the caller then reads may
   * be torn, so it must change nothing before {@link #commit} succeeds.
   */
  boolean prepare(Proposal proposal) {
    if (proposal.refused) {
      return false;
    }
    if (!way.isHeldWith(proposal.ticket)) {
      proposal.ticket = way.take();
    }
    proposal.turn = freeTurn();
    if (proposal.turn == NEVER_FREE) {
      return false;
    }
    proposal.record.clear();
    proposal.table = null;
    proposal.counter = null;
    sink.readInto(proposal);
    return true;
  }

  /** The wall time for the proposal's event. */
  long readWallClock(Proposal proposal) {
    // Only a sound read is sure to lead to a record, this call's or another's.
    boolean recording = writer.isRecording();
    VarHandle.acquireFence();
    if (recording && turn() == proposal.turn) {
      writer.markTiming(proposal.commit >>> 1);
    }
    return writer.readWallClock();
  }

  /** Returns whether the call is done. With no record, it only checks that its reads were sound. */
  boolean commit(Proposal proposal) {
    if (proposal.length() == 0) {
      VarHandle.acquireFence(); // The reads come before their check.
      return turn() == proposal.turn;
    }
    if (!sink.place(proposal)) {
      proposal.refused = turn() == proposal.turn;
      return false;
    }
    long taken = proposal.turn + FIRST_PROPOSAL + proposal.index;
    if (!padded.compareAndSet(TURN, proposal.turn, taken)) {
      return false;
    }
    proposal.pending = true;
    carryOut(proposal, taken);
    proposal.pending = false;
    return true;
  }

  /** Fails if the lock is abandoned. Otherwise {@link SharedSink#reclaim} must follow. */
  boolean lock() {
    long free;
    do {
      free = freeTurn();
    } while (free != NEVER_FREE && !padded.compareAndSet(TURN, free, free + LOCKED));
    return free != NEVER_FREE;
  }

  void unlock() {
    sink.share();
    padded.set(TURN, following(turn()));
  }

  private long freeTurn() {
    long seen = turn();
    for (int looks = 0; (seen & HOLDER_MASK) != FREE; looks++) {
      if ((seen & HOLDER_MASK) == LOCKED) {
        if (writer.abandoned) {
          return NEVER_FREE;
        }
        Backoff.pause(looks);
      } else if (looks < LOOKS_BEFORE_HELPING) {
        Backoff.spin(SPINS_BETWEEN_LOOKS << looks);
      } else {
        help(seen);
      }
      long now = turn();
      if (now != seen) {
        seen = now;
        looks = 0;
      }
    }
    return seen;
  }

  private void help(long taken) {
    Proposal proposal = proposals.get((int) (taken & HOLDER_MASK) - FIRST_PROPOSAL);
    proposal.users.incrementAndGet();
    try {
      if (turn() == taken) { // Otherwise it may have been claimed for another call.
        carryOut(proposal, taken);
      }
    } finally {
      proposal.users.decrementAndGet();
    }
  }

  /** Each step has no effect once some thread has taken it. */
  private void carryOut(Proposal proposal, long taken) {
    sink.commit(proposal);
    long[] table = proposal.table;
    if (table != null) {
      WORDS.compareAndSet(table, proposal.tableIndex, proposal.expectedWord, proposal.newWord);
    } else if (proposal.counter != null) {
      proposal.counter.compareAndSet(proposal.expectedWord, proposal.newWord);
    }
    padded.compareAndSet(TURN, taken, following(taken));
  }

  private long turn() {
    return padded.get(TURN);
  }

  private static long following(long turn) {
    return (turn | HOLDER_MASK) + 1;
  }
}
