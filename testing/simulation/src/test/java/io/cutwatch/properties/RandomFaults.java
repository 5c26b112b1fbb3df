package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Faults that depend only on the seed and the step itself, so that they survive shrinking. */
record RandomFaults(long seed, Set<Fault> kinds, int oneStepIn) implements Faults {
  @Override
  public Set<Fault> before(Step step) {
    Set<Fault> faults = EnumSet.noneOf(Fault.class);
    for (Fault fault : kinds) {
      long hash = (seed * 31 + fault.ordinal()) * 1_000_003 + step.toJson().hashCode();
      int odds =
          switch (fault) {
            case SPOOL_FREED -> Math.min(oneStepIn, 6);
            case HOST_LOST -> 4 * oneStepIn;
            default -> oneStepIn;
          };
      if (new SplittableRandom(hash).nextInt(odds) == 0
          && (fault != Fault.BAD_STAMP || step.op() instanceof Step.Receive)) {
        faults.add(fault);
      }
    }
    return faults;
  }

  @Override
  public boolean live() {
    return seed % 3 == 0;
  }

  @Override
  public boolean overChannels() {
    return seed % 5 % 2 == 1;
  }

  /** The faults of a short scenario, for a failure's message. */
  String in(Scenario scenario) {
    return scenario.steps().stream()
        .filter(step -> !before(step).isEmpty())
        .limit(20)
        .map(step -> "\n" + before(step) + " before " + step.toJson())
        .collect(Collectors.joining());
  }
}
