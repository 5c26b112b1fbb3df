package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.ClockSearch;
import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Skew;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.verify.Verification;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The checker sees the times of hosts whose clocks differ, and the oracle the true ones. Each
 * detection must be true, each true match must be reported or be a gap, and there must be no gap
 * where the tolerance cannot matter.
 */
@Tag("slow")
class ClocksTest {
  private final LongAdder detections = new LongAdder();
  private final LongAdder gaps = new LongAdder();
  private final LongAdder neverHeld = new LongAdder();
  private boolean setsAClock;
  private boolean hasOneHost;

  @ParameterizedTest
  @EnumSource
  void withVariablesOrWithout(StampKind kind) {
    check(kind, seed -> withLimits(Scenarios.generate(seed, shapeOf(seed)), seed));
  }

  @ParameterizedTest
  @EnumSource
  void withAtLeast(StampKind kind) {
    check(kind, seed -> withLimits(Scenarios.generateCounting(seed, shapeOf(seed)), seed));
  }

  @ParameterizedTest
  @EnumSource
  void withOutages(StampKind kind) {
    check(
        kind,
        seed ->
            WithOutages.watching(
                withLimits(Scenarios.generate(seed, shapeOf(seed)), seed), seed, 10));
  }

  @ParameterizedTest
  @EnumSource
  void withAClockThatIsSet(StampKind kind) {
    setsAClock = true;
    withVariablesOrWithout(kind);
    withAtLeast(kind);
    withOutages(kind);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withLocksAndSemaphores(boolean alone) {
    hasOneHost = alone;
    Seeds.check(
        100,
        seed -> withLimits(TimedHoldsTest.withVariables(seed, 120), seed),
        (scenario, seed) -> new Trial(scenario, StampKind.DIRECT, Seeds.random(seed)).run());
    assertThat(detections.sum()).isGreaterThan(100);
    assertThat(neverHeld.sum()).isGreaterThan(100);
  }

  private static Shape shapeOf(long seed) {
    return seed % 2 == 0 ? Shape.TINY : Shape.SMALL;
  }

  private void check(StampKind kind, LongFunction<Scenario> scenarios) {
    Seeds.check(
        400, scenarios, (scenario, seed) -> new Trial(scenario, kind, Seeds.random(seed)).run());
    assertThat(detections.sum()).isGreaterThan(200);
    assertThat(gaps.sum()).isGreaterThan(20);
    assertThat(neverHeld.sum()).isGreaterThan(200);
  }

  /** Every process opens at a known time and ends, and every watch compares clocks. */
  private static Scenario withLimits(Scenario generated, long seed) {
    Scenario plain = WithOutages.withShortLives(generated, seed);
    List<Step> steps = new ArrayList<>();
    for (Step step : plain.steps()) {
      if (steps.stream().noneMatch(earlier -> earlier.process().equals(step.process()))) {
        steps.add(new Step(step.process(), new Step.Send("opens " + step.process()), null));
      }
      steps.add(step);
    }
    plain.unfinished().forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    Random random = Seeds.random(seed);
    List<Watch> watches = new ArrayList<>();
    for (Watch watch : plain.watches()) {
      int limits = random.nextInt(4);
      Long duration = 10L * random.nextInt(8);
      watches.add(
          watch.withLimits(
              limits < 2 ? duration : null, limits == 2 ? duration : null, limits % 2 == 1, null));
    }
    return Timed.of(new Scenario(steps, watches));
  }

  private final class Trial {
    private final Scenario truth;
    private final Random random;
    private final Clocks clocks;
    private final Scenario seen;
    private final Recording recording;
    private final List<Detection> found = new ArrayList<>();

    Trial(Scenario truth, StampKind kind, Random random) {
      this.truth = truth;
      this.random = random;
      long tolerance = List.of(4L, 25L, 100L).get(random.nextInt(3));
      int trouble = random.nextInt(6);
      long from = 1_000_000 + 10L * random.nextInt(truth.steps().size());
      // A breach from start to end, or one of a host that has no process.
      var breach =
          trouble == 0
              ? new Breach(Long.MIN_VALUE, Long.MAX_VALUE, "far off")
              : new Breach(from, from + random.nextInt(200), "idle");
      boolean alone = hasOneHost || (setsAClock && trouble > 2);
      Skew skew =
          alone
              ? Skew.ofOneHost(truth.roster())
              : Skew.draw(truth.roster(), trouble == 0 ? 1_000 : tolerance, random);
      if (setsAClock) {
        // Beside other hosts, the slowest clock stays within the tolerance unless all is a breach.
        long by =
            alone || trouble == 0 ? random.nextInt(-150, 150) : random.nextLong(tolerance + 1);
        var stretch = new Breach(from + Math.min(0, by) - 10, from + Math.max(0, by) + 1, "set");
        var jump = new ClockJump(stretch, Math.abs(by), List.of(Provenance.named("host-0").host()));
        clocks = new Clocks(tolerance, trouble < 2 ? List.of(breach) : List.of(), List.of(jump));
        seen = skew.asSeenIfSet(truth, "host-0", (int) (from - 1_000_000) / 10, by);
      } else {
        clocks = new Clocks(tolerance, trouble < 2 ? List.of(breach) : List.of());
        seen = skew.asSeen(truth);
      }
      recording =
          new Recording(
              seen,
              kind,
              new Faults() {
                @Override
                public Set<Fault> before(Step step) {
                  return Set.of();
                }

                @Override
                public boolean live() {
                  return true;
                }

                @Override
                public String hostOf(String process) {
                  return skew.hostOf(process);
                }
              });
    }

    void run() {
      List<RunFacts> facts = Runs.facts(recording, clocks);
      var host = new Host(random, recording, new Host.Share(0, 1), found::add);
      host.tell(facts.get(0));
      host.play(Judge.watches(seen), facts.subList(1, facts.size()));
      found.stream().limit(20).forEach(this::verify);
      truth.watches().forEach(watch -> judge(watch, List.of(host.conclusion(watch.name())), true));

      found.clear();
      var trimming = new TrimmingHost(random, seen, recording, found::add);
      trimming.tell(facts.get(0));
      Judge.watches(seen).forEach(trimming::addWatch);
      trimming.play(0, seen.steps().size(), 6);
      trimming.finish(facts.get(2));
      truth.watches().forEach(watch -> judge(watch, trimming.conclusions(watch.name()), false));
    }

    private void verify(Detection detection) {
      Verification result =
          Runs.verifier(recording, clocks).verify(Runs.spec(seen, detection), detection);
      assertThat(result.outcome())
          .as("%s: %s", result.reason(), detection)
          .isEqualTo(Verification.Outcome.VERIFIED);
    }

    /** {@code whole}: there is no base, which lacks receives and the count of takeovers. */
    private void judge(Watch watch, List<Conclusion> shares, boolean whole) {
      var answer = new Counting(truth, watch, Oracle::answers);
      List<Detection> own = found.stream().filter(d -> d.watch().equals(watch.name())).toList();
      for (Detection detection : own) {
        assertThat(answer.choices(detection.bindings()))
            .as("true matches like %s under %s", detection, clocks)
            .anyMatch(choice -> isTrue(detection, choice));
      }
      Set<Set<Watch.Term>> reported =
          own.stream().map(d -> answer.instanceOf(d.bindings())).collect(Collectors.toSet());
      assertThat(own.stream().map(Detection::bindings).distinct())
          .as("one binding for each instance of %s", watch)
          .hasSameSizeAs(reported);
      List<Gap> left =
          shares.stream()
              .flatMap(s -> s.gaps().stream())
              .filter(gap -> !Runs.isOfImpossibleCount(gap))
              .toList();
      if (whole && left.isEmpty() && shares.get(0).takeovers() == 0) {
        assertThat(reported)
            .as("instances of %s under %s", watch, clocks)
            .isEqualTo(answer.instances());
      }
      if (clocks.breaches().isEmpty() && !Runs.findsOutages(watch) && (whole || !setsAClock)) {
        long margin =
            2
                * (clocks.toleranceMicros()
                    + clocks.jumps().stream().mapToLong(ClockJump::sizeMicros).sum());
        if (!watch.whileAlive()) {
          assertThat(reported)
              .as("what passes %s by more than %s", watch, clocks)
              .containsAll(instances(Skew.loosened(watch, -margin)));
        }
        if (instances(Skew.loosened(watch, margin)).isEmpty()) {
          assertThat(left).as("gaps of %s under %s", watch, clocks).isEmpty();
        }
      }
      if (whole
          && !setsAClock
          && clocks.breaches().isEmpty()
          && watch.withinMicros() == null
          && watch.forMicros() == null) {
        assertThat(left).as("gaps of %s, which has only takeovers to judge", watch).isEmpty();
      }
      detections.add(own.size());
      gaps.add(left.isEmpty() ? 0 : 1);
      neverHeld.add(left.isEmpty() && own.isEmpty() ? 1 : 0);
    }

    private Set<Set<Watch.Term>> instances(Watch watch) {
      return new Counting(truth, watch, Oracle::answers).instances();
    }

    private static boolean isTrue(Detection detection, Counting.Choice choice) {
      Set<String> processes =
          detection.cut().stream().map(CutEntry::process).collect(Collectors.toSet());
      if (!processes.equals(choice.match().cut().keySet())) {
        return false;
      }
      List<List<Interval>> cut =
          detection.cut().stream()
              .map(
                  entry ->
                      choice.answer().candidates(choice.match(), entry.process()).stream()
                          .filter(interval -> interval.number() == entry.interval())
                          .toList())
              .toList();
      return new ClockSearch(choice.answer().execution())
          .earliest(cut, choice.answer().watch())
          .isPresent();
    }
  }
}
