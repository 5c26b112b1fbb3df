package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checkers that get the same histories in different orders name the same doubts and matches. */
@Tag("slow")
class ArrivalOrderTest {
  enum Kind {
    SMALL(120, seed -> Scenarios.generate(seed, Shape.SMALL)),
    MEDIUM(6, seed -> Scenarios.generate(seed, Shape.MEDIUM)),
    COUNTS(180, seed -> Scenarios.generateCounting(seed, Shape.SMALL)),
    MANY_HOLDERS(6, SharedHoldsTest::mixed);

    final int seeds;
    final LongFunction<Scenario> generator;

    Kind(int seeds, LongFunction<Scenario> generator) {
      this.seeds = seeds;
      this.generator = generator;
    }
  }

  @ParameterizedTest
  @EnumSource
  void theGapsOfDoubtsAreTheSame(Kind kind) {
    LongAdder doubts = new LongAdder();
    Seeds.check(
        kind.seeds,
        seed -> Timed.of(DoubtsTest.finished(kind.generator.apply(seed))),
        (scenario, seed) -> {
          Random random = Seeds.random(seed);
          Faults faults =
              new RandomFaults(seed, Set.of(Faults.Fault.BAD_STAMP), 2 + random.nextInt(8));
          StampKind stamps = random.nextBoolean() ? StampKind.DIRECT : StampKind.VECTOR;
          var recording = new Recording(scenario, stamps, faults.inALiveRun());
          // Each part of a divided watch names its own matches.
          int threads = 1 + random.nextInt(3);
          Host one = play(scenario, recording, random, threads);
          Host other = play(scenario, recording, random, threads);
          for (var watch : Judge.watches(scenario)) {
            List<Gap> gaps = one.conclusion(watch.name()).gaps();
            assertThat(other.conclusion(watch.name()).gaps())
                .as(watch.condition())
                .containsExactlyInAnyOrderElementsOf(gaps);
            doubts.add(gaps.stream().filter(Gap::hasADoubt).count());
          }
        });
    assertThat(doubts.sum()).isGreaterThan(20);
  }

  private static Host play(Scenario scenario, Recording recording, Random random, int threads) {
    var host =
        new Host(
            random,
            recording,
            new Host.Share(0, 1),
            found -> {},
            seed -> new ShuffledRunner(seed, threads),
            Limits.draw(random, recording));
    host.play(Judge.watches(scenario), Runs.facts(recording));
    return host;
  }
}
