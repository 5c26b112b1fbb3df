package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A damaged stamp in a run where {@code lost} lacks history. The watch is on a and b. */
@Tag("slow")
class DamageAndLossTest {
  private static final int SEEDS = 10;

  private final List<Step> steps = new ArrayList<>();
  private final Map<Step, Set<Fault>> faults = new HashMap<>();

  static Stream<Arguments> losses() {
    return Stream.of(StampKind.values())
        .flatMap(
            kind ->
                Stream.of(Fault.CUT_OFF, Fault.HOST_LOST, Fault.SPOOL_FULL)
                    .map(loss -> Arguments.of(kind, loss)));
  }

  @ParameterizedTest
  @MethodSource("losses")
  void endsThatFollowTheDamageAndThenTheLossMatch(StampKind kind, Fault loss) {
    tell("b", "a", Fault.BAD_STAMP);
    tell("a", "lost");
    lose(loss);
    tell("lost", "a");
    tell("a", "b");
    overlap();
    requireDetections(kind, 1);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void endsThatFollowTheLossAndThenTheDamageMatch(StampKind kind, Fault loss) {
    lose(loss);
    tell("lost", "a");
    tell("b", "a", Fault.BAD_STAMP);
    tell("a", "b");
    overlap();
    requireDetections(kind, 1);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void theDamageMayBeAmongTheLostRecords(StampKind kind, Fault loss) {
    lose(loss);
    tell("b", "lost", Fault.BAD_STAMP);
    tell("lost", "a");
    tell("a", "b");
    overlap();
    requireDetections(kind, 1);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void anEndNeedNotFollowLostRecordsThatWereHeardUntainted(StampKind kind, Fault loss) {
    lose(loss);
    tell("lost", "a");
    pulse("a", "busy");
    tell("lost", "b", Fault.BAD_STAMP);
    for (int i = 0; i < 10; i++) {
      pulse("b", "busy");
    }
    tell("b", "a");
    overlap();
    requireDetections(kind, 1);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void damageAmongLostRecordsMayHideAnEndThatFollowsAllOtherDamage(StampKind kind, Fault loss) {
    lose(loss);
    tell("lost", "a", Fault.BAD_STAMP);
    for (int i = 0; i < 10; i++) {
      pulse("a", "busy");
    }
    pulse("a", "up");
    tell("a", "lost", Fault.BAD_STAMP);
    tell("lost", "b");
    pulse("b", "up");
    requireDetections(kind, 0);
  }

  @ParameterizedTest
  @MethodSource("losses")
  void damageThatNobodyHeardOfHoldsUpNothing(StampKind kind, Fault loss) {
    tell("b", "a", Fault.BAD_STAMP);
    tell("a", "lost", Fault.BAD_STAMP);
    lose(loss);
    tell("a", "b");
    overlap();
    requireDetections(kind, 1);
  }

  @Test
  void withVectorStampsAGapThatDroppedNoDamageHidesNothing() {
    overlapAcrossAGap(false);
    requireDetectionsUntrimmed(StampKind.VECTOR, 1);
    requireDetectionsUntrimmed(StampKind.DIRECT, 0);
  }

  @Test
  void norDoesOneWhoseDamageCameAfterAllThatTheStartsHeardOfIt() {
    overlapAcrossAGap(false);
    tell("b", "lost", Fault.BAD_STAMP);
    requireDetectionsUntrimmed(StampKind.VECTOR, 1);
  }

  @Test
  void butOneWhoseDamageCameBeforeMayHideAnEnd() {
    overlapAcrossAGap(true);
    requireDetectionsUntrimmed(StampKind.VECTOR, 0);
  }

  @Test
  void aGapThatDroppedNoDamageHidesNothingOnceItIsTrimmed() {
    overlapAcrossAGap(false);
    int beforeTheLastStart = steps.size() - 3;
    steps.add(
        beforeTheLastStart,
        new Step("lost", new Step.Send("freed"), steps.get(beforeTheLastStart).wallMicros()));
    faults.put(steps.get(beforeTheLastStart), Set.of(Fault.SPOOL_FREED));
    Scenario scenario = bothUp();
    var recording = new Recording(scenario, StampKind.VECTOR, faults::get);
    assertThat(withARetention(scenario, recording, 0)).hasSize(1);
  }

  /** The stamp that b got from within the gap is trimmed before b starts. */
  @ParameterizedTest
  @EnumSource
  void damageThatAGapDroppedStillCountsOnceItIsTrimmed(StampKind kind) {
    tell("b", "a", Fault.BAD_STAMP);
    tell("a", "b");
    for (int i = 0; i < 20; i++) {
      pulse("a", "busy");
    }
    pulse("a", "up");
    lose(Fault.SPOOL_FULL);
    tell("a", "lost", Fault.BAD_STAMP);
    tell("lost", "b");
    pulse("b", "busy");
    pulse("lost", "busy");
    add("lost", new Step.SetFlag(new FlagId("busy", null), true), Fault.SPOOL_FREED);
    pulse("lost", "busy");
    pulse("b", "busy");
    pulse("b", "up");
    requireDetections(kind, 0);
  }

  /** All are tainted. Only b, before it starts, hears from the process that is in a gap. */
  private void overlapAcrossAGap(boolean damageInGap) {
    tell("b", "a", Fault.BAD_STAMP);
    tell("a", "lost");
    tell("a", "b");
    pulse("a", "up");
    lose(Fault.SPOOL_FULL);
    if (damageInGap) {
      tell("a", "lost", Fault.BAD_STAMP);
    }
    for (int i = 0; i < 10; i++) {
      pulse("lost", "busy");
    }
    tell("lost", "b");
    pulse("b", "up");
  }

  /** A prelude keeps only its latest news of damage, and b follows just the first. */
  @ParameterizedTest
  @EnumSource
  void oldNewsOfDamageStillCountsOnceItIsTrimmed(StampKind kind) {
    tell("lost", "a", Fault.BAD_STAMP);
    add("a", new Step.SetFlag(new FlagId("up", null), true));
    add("a", new Step.Send("from a"));
    add("a", new Step.SetFlag(new FlagId("up", null), false));
    tell("a", "faulty", Fault.BAD_STAMP);
    tell("faulty", "relay");
    pulse("relay", "busy");
    add("relay", new Step.Send("slow"));
    for (int i = 0; i < 12; i++) {
      tell("lost", "faulty", Fault.BAD_STAMP);
      tell("faulty", "relay");
      pulse("relay", "busy");
    }
    add("b", new Step.Receive("from a"));
    add("b", new Step.Receive("slow"));
    pulse("b", "up");
    requireDetections(kind, 0);
  }

  private void lose(Fault loss) {
    pulse("lost", "busy");
    add("lost", new Step.SetFlag(new FlagId("busy", null), true), loss);
  }

  private void overlap() {
    pulse("a", "up");
    pulse("b", "up");
  }

  private void pulse(String process, String flag) {
    add(process, new Step.SetFlag(new FlagId(flag, null), true));
    add(process, new Step.SetFlag(new FlagId(flag, null), false));
  }

  private void tell(String sender, String receiver, Fault... atReceiver) {
    String message = "m" + steps.size();
    add(sender, new Step.Send(message));
    add(receiver, new Step.Receive(message), atReceiver);
  }

  private void add(String process, Step.Op op, Fault... before) {
    Step step = new Step(process, op, 1_000_000 + 10L * steps.size());
    steps.add(step);
    faults.put(step, Set.of(before));
  }

  /** The same while the history is only late, once it is abandoned, and with a retention. */
  private Scenario bothUp() {
    List<Watch.Term> terms =
        Stream.of("a", "b").map(name -> new Watch.Term(false, false, "up", null, name)).toList();
    return new Scenario(steps, List.of(new Watch("both", terms, null, null)));
  }

  private void requireDetections(StampKind kind, int count) {
    requireDetectionsUntrimmed(kind, count);
    Faults scripted = faults::get;
    var recording = new Recording(bothUp(), kind, scripted.inALiveRun());
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(withARetention(bothUp(), recording, seed)).as("trimmed").hasSize(count);
    }
  }

  private void requireDetectionsUntrimmed(StampKind kind, int count) {
    add("lost", new Step.SetFlag(new FlagId("done", null), true), Fault.SPOOL_FREED);
    Scenario scenario = bothUp();
    var recording = new Recording(scenario, kind, faults::get);
    for (int seed = 0; seed < SEEDS; seed++) {
      List<Detection> found = new ArrayList<>();
      var host = new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found::add);
      host.play(Judge.watches(scenario), Runs.facts(recording).subList(0, 1));
      assertThat(found.stream().map(Detection::instance).distinct()).as("late").hasSize(count);
      host.tell(Runs.abandoned(recording));
      host.settle();
      assertThat(found.stream().map(Detection::instance).distinct()).as("lost").hasSize(count);
      found.forEach(Runs.verifying(scenario, recording));
    }
  }

  private List<Detection> withARetention(Scenario scenario, Recording recording, int seed) {
    List<Detection> found = new ArrayList<>();
    var host = new TrimmingHost(Seeds.random(seed), scenario, recording, found::add);
    host.tell(
        new RunFacts(
            1, scenario.roster(), false, List.of(), List.of(), Runs.namedLosses(recording)));
    Judge.watches(scenario).forEach(host::addWatch);
    host.play(0, steps.size(), steps.size());
    host.finish(Runs.abandoned(recording));
    return found;
  }
}
