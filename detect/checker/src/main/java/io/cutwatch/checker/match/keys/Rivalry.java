package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.match.pattern.JoinPlan;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a flag must overlap, on its key and on other processes, to be in any match of a watch. */
final class Rivalry {
  /** It needs its own flag, if this is true, or else one of the {@link #otherRivals}. */
  final boolean withItself;

  final int[] otherRivals;

  /** It needs each of these. */
  final int[] otherTwins;

  private Rivalry(int flag, BitSet rivals, BitSet twins) {
    withItself = rivals.get(flag);
    otherRivals = rivals.stream().filter(other -> other != flag).toArray();
    otherTwins = twins.stream().toArray();
  }

  /** Null if some match needs no such overlap. */
  static @Nullable Rivalry of(int flag, JoinPlan plan) {
    BitSet rivals = plan.rivalsOf(flag);
    if (rivals.isEmpty() && plan.holdersOfOneKey(flag) > 1) {
      rivals.set(flag);
    }
    return rivals.isEmpty() ? null : new Rivalry(flag, rivals, plan.otherTwinsOf(flag));
  }

  boolean isOnlyWithItself() {
    return otherRivals.length == 0 && otherTwins.length == 0;
  }

  IntStream otherFlags() {
    return IntStream.concat(IntStream.of(otherRivals), IntStream.of(otherTwins));
  }
}
