package io.cutwatch.node.checking;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * An amount that jobs take in pieces, one for each watch. The pieces are dealt out, each to the job
 * that has least so far. A job is owed those, and may have more only while no other job is owed it.
 * Not thread-safe.
 */
final class FairPool {
  private static final long NOTHING_AWAITED = Long.MAX_VALUE;

  private final Set<Part> parts = new LinkedHashSet<>();
  private long capacity;
  private long mostKept;

  // Sums over the parts.
  private long allHeld;
  private long allClaimed;

  /** What is held may stay up to {@code mostKept}, since a watch that is let go loses its work. */
  void resize(long newCapacity, long newMostKept) {
    mostKept = newMostKept;
    if (newCapacity != capacity) {
      capacity = newCapacity;
      deal();
    }
  }

  long free() {
    return capacity - allHeld;
  }

  /** What no job holds or is owed. */
  long unclaimed() {
    return capacity - allClaimed;
  }

  private void deal() {
    boolean ample = parts.stream().mapToLong(part -> part.needed).sum() <= capacity;
    Queue<Part> leastFirst =
        new PriorityQueue<>(
            Comparator.comparingLong((Part part) -> part.owed).thenComparingInt(part -> part.rank));
    for (Part part : parts) {
      part.owed = ample ? part.needed : 0;
      part.dealt = 0;
      part.rank = leastFirst.size();
      if (!ample && part.needed > 0) {
        leastFirst.add(part);
      }
    }
    for (long left = capacity; !leastFirst.isEmpty(); ) {
      Part part = leastFirst.remove();
      long piece = part.needs[part.dealt++];
      if (piece <= left) {
        part.owed += piece;
        left -= piece;
      }
      if (part.dealt < part.needs.length) {
        leastFirst.add(part);
      }
    }
    addUp();
  }

  private void addUp() {
    allHeld = parts.stream().mapToLong(Part::held).sum();
    allClaimed = parts.stream().mapToLong(Part::claimed).sum();
  }

  /** One job's part. */
  final class Part {
    private long[] needs = {};
    private long needed;
    private long owed;
    private long held;

    // While the pieces are dealt.
    private int rank;
    private int dealt;

    /** With this limit, a piece that was refused would fit. */
    private long awaited = NOTHING_AWAITED;

    /** Says which pieces it needs, and returns how much it may {@link #hold} in all. */
    long ask(long[] pieces) {
      needs = pieces;
      needed = Arrays.stream(pieces).sum();
      awaited = NOTHING_AWAITED;
      parts.add(this);
      deal();
      return limit();
    }

    /** Notes that it would have liked so much in all. */
    void await(long amount) {
      awaited = Math.min(awaited, amount);
    }

    void hold(long amount) {
      held = amount;
      if (held == 0 && needed == 0) {
        parts.remove(this);
        owed = 0;
      }
      addUp();
    }

    long held() {
      return held;
    }

    boolean waits() {
      return awaited != NOTHING_AWAITED;
    }

    /** How much it would take to have a further piece, or if none waits, to have these again. */
    long wanted() {
      return waits() ? awaited : held;
    }

    boolean couldHaveMore() {
      return limit() >= awaited;
    }

    boolean hasTooMuch() {
      return held > limit();
    }

    private long limit() {
      long othersHold = allHeld - held;
      long othersClaim = allClaimed - claimed();
      long spare = (othersClaim > othersHold ? capacity : mostKept) - othersClaim;
      long mayKeep = Math.min(held, Math.max(owed, spare));
      long mayTake = Math.max(capacity - othersClaim, Math.min(owed, mostKept - othersHold));
      return Math.max(mayKeep, mayTake);
    }

    long claimed() {
      return Math.max(owed, held);
    }
  }
}
