package io.cutwatch.node.checking;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * An amount that jobs take in pieces, one for each watch. Each job is owed the pieces that fit an
 * equal part, and may have more only while no other job is owed it. Not thread-safe.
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
    capacity = newCapacity;
    mostKept = newMostKept;
    divide();
  }

  long free() {
    return capacity - allHeld;
  }

  private void divide() {
    List<Part> modestFirst =
        parts.stream().sorted(Comparator.comparingLong(p -> p.needed)).toList();
    long left = capacity;
    allHeld = 0;
    allClaimed = 0;
    for (int i = 0; i < modestFirst.size(); i++) {
      Part part = modestFirst.get(i);
      long equalPart = left / (modestFirst.size() - i);
      part.owed = part.needsWithin(equalPart);
      left -= Math.min(part.needed, equalPart);
      allHeld += part.held;
      allClaimed += part.claimed();
    }
  }

  /** One job's part. */
  final class Part {
    private long[] needs = {};
    private long needed;
    private long owed;
    private long held;

    /** With this limit, a piece that was refused would fit. */
    private long awaited = NOTHING_AWAITED;

    /** Says which pieces it needs, and returns how much it may {@link #hold} in all. */
    long ask(long[] pieces) {
      needs = pieces;
      needed = Arrays.stream(pieces).sum();
      awaited = NOTHING_AWAITED;
      parts.add(this);
      divide();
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
      divide();
    }

    long held() {
      return held;
    }

    boolean waits() {
      return awaited != NOTHING_AWAITED;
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

    private long claimed() {
      return Math.max(owed, held);
    }

    private long needsWithin(long most) {
      if (needed <= most) {
        return needed;
      }
      long sum = 0;
      for (long piece : needs) {
        sum += sum + piece <= most ? piece : 0;
      }
      return sum;
    }
  }
}
