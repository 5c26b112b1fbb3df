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
            .flatMap(
                seed -> {
                  try {
                    events.add(Simulation.run(seed, story, bug));
                    return Stream.<AssertionError>empty();
                  } catch (AssertionError failure) {
                    return Stream.of(failure);
                  }
                })
            .toList();
    return new Outcome(events.sum(), failures);
  }
}
