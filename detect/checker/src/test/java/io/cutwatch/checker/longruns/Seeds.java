package io.cutwatch.checker.longruns;

import io.cutwatch.probe.StampKind;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** {@code -Dseed=N} replays one seed. {@code -Dscale=N} runs N times as many. */
final class Seeds {
  private Seeds() {}

  static LongStream first(int count) {
    Long only = Long.getLong("seed");
    return only == null
        ? LongStream.range(0, count * Long.getLong("scale", 1))
        : LongStream.of(only);
  }

  /** Mostly direct, which leaves the checker far more to do. */
  static StampKind kind(long seed) {
    return seed % 4 == 3 ? StampKind.VECTOR : StampKind.DIRECT;
  }

  static Shipping.Mode mode(long seed) {
    return Shipping.Mode.values()[(int) (seed % 3)];
  }

  static int pick(SplittableRandom random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
