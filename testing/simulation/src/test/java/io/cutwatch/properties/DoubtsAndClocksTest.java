package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Doubts;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Skew;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.verify.Verification;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stamps are missing where real time is known only within bounds. */
@Tag("slow")
class DoubtsAndClocksTest {
  private final LongAdder due = new LongAdder();

  private record Setting(Predicate<Step> isDoubt, UnaryOperator<String> hosts, boolean killed)
      implements Faults {
    @Override
    public Set<Fault> before(Step step) {
      return isDoubt.test(step) ? Set.of(Fault.BAD_STAMP) : Set.of();
    }

    @Override
    public boolean live() {
      return true;
    }

    @Override
    public String hostOf(String process) {
      return hosts.apply(process);
    }
  }

  @ParameterizedTest
  @EnumSource
  void clocksThatDifferRaiseNoFalseAlarmAndHideOnlyShortOverlaps(StampKind kind) {
    Seeds.check(
        400,
        seed -> withoutLimits(Timed.generate(seed, Shape.SMALL)),
        (truth, seed) -> {
          Random random = Seeds.random(seed);
          var clocks = new Clocks(List.of(4L, 25L, 100L).get(random.nextInt(3)), List.of());
          Skew skew = Skew.draw(truth.roster(), clocks.toleranceMicros(), random);
          Predicate<Step> isDoubt = oneReceiveIn(4, seed);
          var recording =
              new Recording(skew.asSeen(truth), kind, new Setting(isDoubt, skew::hostOf, false));
          List<Detection> found = new ArrayList<>();
          Host host = play(truth, recording, clocks, seed, found);
          for (Detection each : found.stream().limit(20).toList()) {
            assertThat(Runs.verifier(recording, clocks).verify(Runs.spec(truth, each), each))
                .returns(Verification.Outcome.VERIFIED, Verification::outcome);
          }
          Map<String, Answer> certain = Oracle.answers(Doubts.mostOrdered(truth, isDoubt));
          Map<String, Answer> overlaps = Oracle.answers(Doubts.inRealTime(truth));
          certain.forEach(
              (watch, answer) -> {
                Set<Object> reported = instances(found, answer);
                requireAllOrAGap(host, answer, reported);
                List<Match> longOnes = new ArrayList<>(overlaps.get(watch).matches());
                longOnes.removeIf(m -> Doubts.overlapMicros(m) <= 2 * clocks.toleranceMicros());
                assertThat(longOnes).allMatch(match -> reported.contains(match.instance()));
                due.add(longOnes.size());
              });
        });
    assertThat(due.sum()).isGreaterThan(200);
  }

  /** With its stamp, a receive may have shown that a process lived on after it was last seen. */
  @ParameterizedTest
  @EnumSource
  void aTakeoverIsAGapJustWhereAMissingStampCouldDisproveIt(StampKind kind) {
    LongAdder neverHeld = new LongAdder();
    Seeds.check(
        600,
        DoubtsAndClocksTest::takeover,
        (truth, seed) -> {
          // Shrinking may take the watch, or an end, away.
          if (truth.watches().isEmpty() || !truth.unfinished().isEmpty()) {
            return;
          }
          Predicate<Step> isDoubt = oneReceiveIn(3, seed).and(step -> step.wallMicros() != null);
          var recording = new Recording(truth, kind, new Setting(isDoubt, any -> "host", true));
          List<Detection> found = new ArrayList<>();
          Host host = play(truth, recording, Clocks.EXACT, seed, found);
          Answer atMost = Oracle.certainAnswers(Doubts.mostOrdered(truth, isDoubt)).get("both");
          Answer atLeast = Oracle.certainAnswers(Doubts.leastOrdered(truth, isDoubt)).get("both");
          boolean open = atMost.matches().size() > atLeast.matches().size();
          assertThat(found.isEmpty()).as("no detection").isEqualTo(atLeast.matches().isEmpty());
          assertThat(hasAGap(host, atMost))
              .as("a gap in %s", host.conclusion("both"))
              .isEqualTo(open);
          due.add(open ? 1 : 0);
          neverHeld.add(atMost.matches().isEmpty() ? 1 : 0);
        });
    assertThat(List.of(due, neverHeld)).allMatch(count -> count.sum() > 20);
  }

  /** Process a is last seen as it raises its flag. Among some messages, b then raises its own. */
  private static Scenario takeover(long seed) {
    Random random = Seeds.random(seed);
    List<String> processes = List.of("a", "b", "relay", "server");
    var up = new Step.SetFlag(new FlagId("up", null), true);
    List<Step> steps = new ArrayList<>();
    BiConsumer<String, Step.Op> seen =
        (process, op) -> steps.add(new Step(process, op, 1_000L * (1 + steps.size())));
    processes.forEach(process -> seen.accept(process, new Step.Send("opens " + process)));
    seen.accept("a", up);
    int start = random.nextInt(16);
    for (int message = 0; message < 16; message++) {
      if (message == start) {
        seen.accept("b", up);
      }
      steps.add(new Step(processes.get(random.nextInt(4)), new Step.Send("m" + message), null));
      String receiver = processes.get(random.nextInt(4));
      var receive = new Step.Receive("m" + message);
      steps.add(
          new Step(receiver, receive, receiver.equals("a") ? null : 1_000L * (1 + steps.size())));
    }
    if (random.nextBoolean()) {
      seen.accept("a", new Step.Restart());
    }
    processes.forEach(process -> seen.accept(process, new Step.End()));
    List<Watch.Term> terms =
        Stream.of("a", "b").map(name -> new Watch.Term(false, false, "up", null, name)).toList();
    var watch = new Watch("both", terms, null, null).withLimits(null, null, true, null);
    return new Scenario(steps, List.of(watch));
  }

  private static Scenario withoutLimits(Scenario scenario) {
    List<Watch> watches =
        scenario.watches().stream().map(w -> w.withLimits(null, null, false, null)).toList();
    return new Scenario(scenario.steps(), watches);
  }

  /** It does not go by a step's time, which differs between the truth and what is seen. */
  private static Predicate<Step> oneReceiveIn(int odds, long seed) {
    return step ->
        step.op() instanceof Step.Receive receive
            && Math.floorMod(Objects.hash(seed, step.process(), receive.message()), odds) == 0;
  }

  private static Host play(
      Scenario scenario, Recording recording, Clocks clocks, long seed, List<Detection> found) {
    List<RunFacts> facts = Runs.facts(recording, clocks);
    var host = new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found::add);
    host.tell(facts.get(0));
    host.play(Judge.watches(scenario), facts.subList(1, facts.size()));
    return host;
  }

  /** Throws at a false alarm. */
  private static Set<Object> instances(List<Detection> found, Answer answer) {
    return found.stream()
        .filter(each -> each.watch().equals(answer.watch().name()))
        .map(each -> answer.matchOf(each.bindings()).instance())
        .collect(Collectors.toSet());
  }

  private static void requireAllOrAGap(Host host, Answer answer, Set<Object> reported) {
    assertThat(reported.size() == answer.matches().size() || hasAGap(host, answer))
        .as("each match of %s is reported or a gap", answer.watch())
        .isTrue();
  }

  private static boolean hasAGap(Host host, Answer answer) {
    return !host.conclusion(answer.watch().name()).gaps().isEmpty();
  }
}
