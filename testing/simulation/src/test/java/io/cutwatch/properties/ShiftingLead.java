package io.cutwatch.properties;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Lead;
import java.util.List;
import java.util.Random;

/** Has checkers lead a seeded part of their shards, and interrupts the rounds of the rest. */
final class ShiftingLead {
  private static final List<Lead> LEADS =
      List.of(Lead.ALL, Lead.ALL, Lead.ALL, Lead.EVEN, Lead.ODD, Lead.NONE);

  private final Random random;
  private Lead lead;

  ShiftingLead(long seed) {
    random = new Random(seed);
    lead = draw();
  }

  private Lead draw() {
    return LEADS.get(random.nextInt(LEADS.size()));
  }

  boolean step(Checker checker, long nowNanos) {
    lead = random.nextInt(100) == 0 ? draw() : lead;
    checker.lead(lead, () -> random.nextInt(16) == 0);
    return checker.step(nowNanos);
  }
}
