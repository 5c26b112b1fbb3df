package io.cutwatch.oracle;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Makes scenarios. The same seed and shape always give the same one. */
public final class Scenarios {
  private Scenarios() {}

  public static Scenario generate(long seed, Shape shape) {
    // Random's first values barely differ between neighbouring seeds.
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Vocabulary vocabulary = Vocabulary.draw(random, shape);
    List<Step> steps = new StepGenerator(random, vocabulary, shape).generate();
    Scenario unwatched = new Scenario(steps, List.of());
    WatchGenerator generator =
        new WatchGenerator(random, new Vocabulary(unwatched.roster(), vocabulary.keys()), steps);
    return new Scenario(
        steps,
        IntStream.range(0, shape.watches())
            .mapToObj(i -> generator.generate("watch-" + i))
            .toList());
  }
}
