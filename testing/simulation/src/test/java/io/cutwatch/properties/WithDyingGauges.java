package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Random;

/** Scenarios whose watches see gauges lose their values at the ends of lives. */
final class WithDyingGauges {
  private WithDyingGauges() {}

  static Scenario generate(long seed) {
    return of(WithOutages.of(Scenarios.generate(plain(seed), Shape.SMALL), seed), seed);
  }

  /** A seed whose scenario has only flags. */
  static long plain(long seed) {
    return seed % (Scenarios.WITH_TOKENS - 1_000_000);
  }

  /** From one of {@link WithOutages}, with WITHIN in place of half of the FORs. */
  static Scenario of(Scenario outages, long seed) {
    Random random = Seeds.random(seed + 1);
    List<Watch> watches =
        outages.watches().stream()
            .map(
                w ->
                    w.withLimits(
                        random.nextBoolean() ? w.forMicros() / 2 : null,
                        null,
                        false,
                        w.sinceMicros()))
            .toList();
    return Scenarios.withGauges(new Scenario(outages.steps(), watches), random);
  }
}
