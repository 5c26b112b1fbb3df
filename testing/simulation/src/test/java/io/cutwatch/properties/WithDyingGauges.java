package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Random;

/** Turns scenarios into ones whose watches see gauges lose their values at the ends of lives. */
final class WithDyingGauges {
  private WithDyingGauges() {}

  /** The scenario must have no gauges yet. Half of its watches get WITHIN. */
  static Scenario of(Scenario plain, long seed) {
    Scenario outages = WithOutages.of(plain, seed);
    Random random = Seeds.random(seed + 1);
    List<Watch> watches = outages.watches().stream()
        .map(w -> w.withLimits(random.nextBoolean() ? w.forMicros() / 2 : null, null, false, w.sinceMicros())).toList();
    return Scenarios.withGauges(new Scenario(outages.steps(), watches), random);
  }
}
