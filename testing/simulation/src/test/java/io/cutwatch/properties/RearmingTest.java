package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A watch is re-armed while the history of its time is still on its way, and is being trimmed. */
@Tag("slow")
class RearmingTest {
  private static final int ROUNDS = 6;

  /** Later than any step, so that the new arming finds nothing. */
  private static final long FAR_OFF_MICROS = Long.MAX_VALUE / 2;

  private final LongAdder foundLate = new LongAdder();
  private final LongAdder leftOut = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void anEarlierArmingFindsExactlyWhatStartedWhileItWasArmed(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL, Shape.MEDIUM)) {
      Seeds.check(
          shape == Shape.MEDIUM ? 10 : 150,
          seed -> Timed.generate(seed, shape),
          (scenario, seed) -> new Trial(scenario, Seeds.random(seed)).run(kind, seed));
    }
    assertThat(foundLate.sum()).isGreaterThan(100);
    assertThat(leftOut.sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void soItDoesWithOutages(StampKind kind) {
    Seeds.check(
        150,
        seed -> WithOutages.of(Scenarios.generate(seed, Shape.SMALL), seed),
        (scenario, seed) -> new Trial(scenario, Seeds.random(seed)).run(kind, seed));
    assertThat(foundLate.sum()).isGreaterThan(20);
  }

  private final class Trial {
    private final Scenario scenario;
    private final Random random;
    private final Judge judge;
    private final int rearmedAt;
    private final long untilMicros;
    private boolean rearmed;

    Trial(Scenario scenario, Random random) {
      this.scenario = scenario;
      this.random = random;
      judge = new Judge(scenario);
      rearmedAt = random.nextInt(scenario.steps().size());
      untilMicros = scenario.steps().get(rearmedAt).wallMicros();
    }

    void run(StampKind kind, long seed) {
      var faults = new RandomFaults(seed, Set.of(), 1);
      var recording = new Recording(scenario, kind, faults);
      var host =
          new TrimmingHost(
              random,
              scenario,
              recording,
              detection -> {
                judge.detected(detection);
                if (rearmed) {
                  assertThat(detection.cut()).map(CutEntry::startMicros).allMatch(this::wasArmed);
                  foundLate.increment();
                }
              });
      List<RunFacts> facts = Runs.facts(recording);
      List<WatchSpec> watches = Judge.watches(scenario);
      int shipped = random.nextInt(rearmedAt + 1);
      host.trim(
          seed % 2 == 0 ? TrimmingHost.Trimming.AT_ONCE : TrimmingHost.Trimming.SOME_BASES_LATER);
      host.tell(facts.get(0));
      watches.forEach(host::addWatch);
      host.play(0, shipped, ROUNDS);
      rearmed = true;
      List<String> keys =
          watches.stream().map(w -> host.rearm(w.name(), FAR_OFF_MICROS, untilMicros)).toList();
      host.play(shipped, scenario.steps().size(), ROUNDS);
      host.finish(facts.get(2));

      for (WatchSpec watch : watches) {
        assertThat(judge.missed(watch.name()))
            .as("missed by %s, armed until %s", watch, untilMicros)
            .filteredOn(
                match ->
                    !faults.live()
                        || !Runs.needsMoreOfALife(scenario, judge.answer(watch.name()), match))
            .noneMatch(
                match ->
                    match.cut().values().stream()
                        .map(
                            i ->
                                i.from() == 0
                                    ? i.openedMicros()
                                    : scenario.steps().get(i.startStep()).wallMicros())
                        .allMatch(this::wasArmed));
        leftOut.add(judge.missed(watch.name()).size());
      }
      assertThat(keys.stream().flatMap(key -> host.conclusions(key).stream()))
          .map(end -> end.gaps().stream().map(Gap::process).collect(Collectors.toSet()))
          .allMatch(scenario.unfinished()::equals);
    }

    private boolean wasArmed(Long startMicros) {
      return startMicros == null || startMicros <= untilMicros;
    }
  }
}
