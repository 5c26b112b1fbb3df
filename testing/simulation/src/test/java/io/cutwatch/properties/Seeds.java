package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Shrinker;
import io.cutwatch.simulation.WorkLimit;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Runs a property over seeded scenarios, and shrinks the first that fails.
 *
 * <p>{@code -Dseed=N} replays one seed. {@code -Dscale=N} runs N times as many, and {@code
 * -Dfirst=N} starts at that seed. {@code -Dshrinks=N} limits the tries at a smaller scenario.
 */
final class Seeds {
  /** Throws if the property does not hold. All else that is random comes from the seed. */
  interface Property {
    void check(Scenario scenario, long seed);
  }

  private static final int SHRINKING_STEP_BUDGET = 5_000_000;

  private Seeds() {}

  /** Random's first values barely differ between neighbouring seeds, so they are spread out. */
  static Random random(long seed) {
    return new Random(seed * 0x9e3779b97f4a7c15L);
  }

  static void check(Shape shape, int count, Property property) {
    check(count, seed -> Scenarios.generate(seed, shape), property);
  }

  static void check(int count, LongFunction<Scenario> generator, Property property) {
    Long only = Long.getLong("seed");
    LongStream seeds = only == null ? seeds(count * Long.getLong("scale", 1)) : LongStream.of(only);
    long[] failed =
        seeds
            .parallel()
            .filter(seed -> failure(property, generator.apply(seed), seed) != null)
            .limit(1)
            .toArray();
    for (long seed : failed) {
      Scenario scenario = generator.apply(seed);
      // Shrinking can take minutes, and must not hide the failure if the run is ended.
      System.err.println("seed " + seed + " fails: " + failure(property, scenario, seed));
      Scenario smallest =
          Shrinker.shrink(
              scenario,
              candidate -> failure(property, candidate, seed) != null,
              Math.min(
                  Integer.getInteger("shrinks", 3_000),
                  SHRINKING_STEP_BUDGET / scenario.steps().size()));
      Throwable cause = failure(property, smallest, seed);
      String shown = smallest.steps().size() > 100 ? smallest.watchesFile() : smallest.toString();
      throw new AssertionError(
          "seed " + seed + ", shrunk to " + smallest.steps().size() + " steps:\n" + shown, cause);
    }
  }

  /** So many, and a sixth as many of each special kind of scenario. */
  private static LongStream seeds(long count) {
    Long first = Long.getLong("first");
    if (first != null) {
      return LongStream.range(first, first + count);
    }
    long[] kinds = {
      Scenarios.WITH_TOKENS, Scenarios.WITH_GAUGES, Scenarios.WITH_HOLDERS, Scenarios.WITH_SYNONYMS
    };
    return LongStream.range(-count, kinds.length * (count / 6))
        .map(i -> i < 0 ? i + count : kinds[(int) (i % kinds.length)] + i / kinds.length);
  }

  private static Throwable failure(Property property, Scenario scenario, long seed) {
    WorkLimit.start("seed " + seed);
    try {
      property.check(scenario, seed);
      return null;
    } catch (AssertionError | RuntimeException e) {
      return e;
    }
  }
}
