package io.cutwatch.oracle;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Makes scenarios. The same seed and shape always give the same one. */
public final class Scenarios {
  /** From this seed on, keys have parts, and watches have conjuncts on them. */
  public static final long WITH_TOKENS = 1_000_000_000_000L;

  /** From this seed on, processes have gauges, and watches compare them. */
  public static final long WITH_GAUGES = 9 * WITH_TOKENS;

  /** From this seed on, watches spell one comparison of gauges in several ways. */
  public static final long WITH_SYNONYMS = 15 * WITH_TOKENS;

  /** From this seed on, flags have holders, and counting watches have AT MOST. */
  public static final long WITH_HOLDERS = 20 * WITH_TOKENS;

  /** From this seed on, every watch has HOLDS or TWICE too. */
  public static final long WITH_HOLD_WATCHES = 2 * WITH_HOLDERS;

  private Scenarios() {}

  /** Its watches have every form but AT LEAST. The last two have the less common ones. */
  public static Scenario generate(long seed, Shape shape) {
    return generate(
        seed,
        shape,
        (generator, i) ->
            i < shape.watches() - 2
                ? generator.generate("watch-" + i)
                : generator.generateRefined("watch-" + i));
  }

  /** Each of its watches has AT LEAST, and so is answered by {@link Counting}. */
  public static Scenario generateCounting(long seed, Shape shape) {
    return generate(seed, shape, (generator, i) -> generator.generateCounting("watch-" + i));
  }

  /** Turns most of its flags into gauges, and its terms into comparisons. */
  public static Scenario withGauges(Scenario plain, Random random) {
    return new GaugeScenarios(random, plain).generate();
  }

  /** Turns its changes of flags into the holds of several threads. */
  public static Scenario withHolders(Scenario plain, Random random) {
    return new HoldScenarios(random).withHolders(plain);
  }

  private static Scenario generate(
      long seed, Shape shape, BiFunction<WatchGenerator, Integer, Watch> watches) {
    // Random's first values barely differ between neighbouring seeds.
    Random random = new Random(new SplittableRandom(seed).nextLong());
    if (seed >= WITH_HOLDERS) {
      Scenario simpler = generate(seed - WITH_HOLDERS, shape, watches);
      var holds = new HoldScenarios(random);
      return seed >= WITH_HOLD_WATCHES
          ? holds.withHoldWatches(simpler)
          : HoldScenarios.withAtMost(holds.withHolders(simpler));
    }
    if (seed >= WITH_SYNONYMS) {
      return new SynonymScenarios(random, generate(seed - WITH_SYNONYMS, shape, watches))
          .generate();
    }
    if (seed >= WITH_GAUGES) {
      long plainSeed = seed - WITH_GAUGES + (seed % 5 == 4 ? WITH_TOKENS : 0);
      return withGauges(generate(plainSeed, shape, watches), random);
    }
    Vocabulary vocabulary = Vocabulary.draw(random, shape);
    List<Step> steps = new StepGenerator(random, vocabulary, shape).generate();
    Scenario unwatched = new Scenario(steps, List.of());
    WatchGenerator generator =
        new WatchGenerator(random, new Vocabulary(unwatched.roster(), vocabulary.keys()), steps);
    if (seed >= WITH_TOKENS) {
      var divided = new Scenario(new Tokens(random).addTo(steps), List.of());
      var onTokens = new TokenWatches(random, divided);
      return new Scenario(
          divided.steps(),
          IntStream.range(0, shape.watches())
              .mapToObj(i -> onTokens.generate(() -> watches.apply(generator, i)))
              .toList());
    }
    return new Scenario(
        steps,
        IntStream.range(0, shape.watches()).mapToObj(i -> watches.apply(generator, i)).toList());
  }
}
