package io.cutwatch.simulation;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs many seeds, each on one thread. */
final class Campaign {
  /** The failures are in the order of their seeds. */
  record Outcome(long events, List<AssertionError> failures) {}

  private Campaign() {}

  static Outcome run(long firstSeed, long seeds, Story story, PlantedBug bug) {
    LongAdder events = new LongAdder();
    List<AssertionError> failures =
        LongStream.range(firstSeed, firstSeed + seeds)
            .parallel()
            .boxed()
            .flatMap(seed -> failureOf(seed, story, bug, events))
            .toList();
    return new Outcome(events.sum(), failures);
  }

  /** Whether one of so many seeds fails with this symptom. It stops at the first that does. */
  static boolean shows(String symptom, long seeds, Story story, PlantedBug bug) {
    return LongStream.range(0, seeds)
        .parallel()
        .anyMatch(
            seed ->
                failureOf(seed, story, bug, new LongAdder())
                    .anyMatch(failure -> String.valueOf(failure).contains(symptom)));
  }

  private static Stream<AssertionError> failureOf(
      long seed, Story story, PlantedBug bug, LongAdder events) {
    try {
      events.add(Simulation.run(seed, story, bug));
      return Stream.empty();
    } catch (AssertionError failure) {
      return Stream.of(failure);
    }
  }
}
