package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Doubts;
import io.cutwatch.oracle.Execution;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The verifier is shown what a careless checker would report: one that takes a missing stamp or
 * record for no message at all. It must accept only what holds whatever those messages were.
 */
@Tag("slow")
class VerifyingDoubtsTest {
  private final LongAdder accepted = new LongAdder();
  private final LongAdder uncertain = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void itAcceptsNoMatchThatAMissingStampCouldRuleOut(StampKind kind) {
    check(kind, Set.of(Fault.BAD_STAMP));
  }

  @ParameterizedTest
  @EnumSource
  void norOneThatLostRecordsRuleOut(StampKind kind) {
    check(kind, Set.of(Fault.BAD_STAMP, Fault.CUT_OFF));
  }

  private void check(StampKind kind, Set<Fault> kinds) {
    Seeds.check(
        250,
        seed -> Timed.generate(seed, Shape.SMALL),
        (scenario, seed) -> {
          Faults random = new RandomFaults(seed, kinds, kinds.size() == 1 ? 4 : 25)::before;
          Faults faults = random.inALiveRun();
          Predicate<Step> isDoubt = step -> faults.before(step).contains(Fault.BAD_STAMP);
          var certain = new Execution(Doubts.mostOrdered(scenario, isDoubt));
          Scenario careless = carelessly(scenario, faults);
          Map<String, Answer> answers = Oracle.answers(careless);
          Verifier verifier = Runs.verifier(new Recording(scenario, kind, faults));
          for (Detection found : detections(careless, kind, seed)) {
            Verification result = verifier.verify(Runs.spec(scenario, found), found);
            Match match = answers.get(found.watch()).matchOf(found.bindings());
            boolean holds = holds(certain, answers.get(found.watch()).watch(), match, found);
            assertThat(holds || result.outcome() != Outcome.VERIFIED).as("%s", found).isTrue();
            accepted.add(result.outcome() == Outcome.VERIFIED && found.cut().size() > 1 ? 1 : 0);
            uncertain.add(holds ? 0 : 1);
          }
        });
    assertThat(List.of(accepted, uncertain)).allMatch(count -> count.sum() > 50);
  }

  /** A doubt is an event, so an unwatched change takes its place. */
  private static Scenario carelessly(Scenario scenario, Faults faults) {
    List<Step> steps = new ArrayList<>();
    Set<String> cutOff = new HashSet<>();
    for (Step step : scenario.steps()) {
      String unique = "step " + steps.size();
      Step.Op op = step.op();
      if (faults.before(step).contains(Fault.CUT_OFF)) {
        cutOff.add(step.process());
      }
      if (faults.before(step).contains(Fault.BAD_STAMP)) {
        op = new Step.SetFlag(new FlagId("doubt", unique), true);
      } else if (op instanceof Step.Receive && cutOff.contains(step.process())) {
        op = new Step.Send(unique);
      }
      steps.add(new Step(step.process(), op, step.wallMicros()));
    }
    return new Scenario(steps, scenario.watches());
  }

  private static List<Detection> detections(Scenario scenario, StampKind kind, long seed) {
    var recording = new Recording(scenario, kind, Faults.NONE.inALiveRun());
    List<Detection> found = new ArrayList<>();
    new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found::add)
        .play(Judge.watches(scenario), Runs.facts(recording));
    return found.stream().distinct().limit(20).toList();
  }

  private static boolean holds(Execution execution, Watch watch, Match match, Detection found) {
    List<Interval> cut = new ArrayList<>();
    for (CutEntry entry : found.cut()) {
      cut.add(
          execution.intervals(match.part(entry.process()), watch).stream()
              .filter(each -> each.number() == entry.interval())
              .min(Comparator.comparingLong(each -> Math.abs(each.from() - entry.from())))
              .orElseThrow());
    }
    return cut.stream()
        .allMatch(a -> cut.stream().allMatch(b -> execution.clock(b, a.process()) < a.until()));
  }
}
