package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes a to d each lead and take a lock many times, one after another, and never talk. */
class TrimGapsTest {
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);
  private static final WatchSpec SPLIT = new WatchSpec("split", "lead@$x AND lead@$y", null);

  private static final WatchSpec SHARD =
      new WatchSpec("shard", "shard[$k]@$x AND shard[$k]@$y", null);

  /** A process raises this flag only after it has heard from e, so no base has its match. */
  private static final WatchSpec LATE = new WatchSpec("late", "late@$x AND late@$y", null);

  private static final int STEPS_EACH = 164;
  private static final long AFTER_ALL_MICROS = 1_000;

  private final Scenario scenario = turns("a", "b", "c", "d");
  private final Recording recording = Recording.of(scenario, StampKind.DIRECT);
  private final List<Detection> found = new ArrayList<>();
  private final TrimmingHost host =
      new TrimmingHost(Seeds.random(1), scenario, recording, found::add);

  static List<WatchSpec> meetingStrangers() {
    return List.of(CLASH, LATE);
  }

  @ParameterizedTest
  @MethodSource("meetingStrangers")
  void everyStrangerIsListed(WatchSpec watch) {
    host.addWatch(watch);
    playTurns(0, 2);
    // The last two come at the same base.
    assertThat(finalGaps(watch)).extracting(Gap::process).containsExactlyInAnyOrder("b", "c", "d");
  }

  static List<WatchSpec> raisedAtOnce() {
    return List.of(SPLIT, SHARD);
  }

  @ParameterizedTest
  @MethodSource("raisedAtOnce")
  void aStrangerMatchesAnIntervalThatWasTrimmed(WatchSpec watch) {
    host.addWatch(watch);
    playTurns(0, 2);
    host.finish(Runs.facts(recording).get(2));
    assertThat(found)
        .extracting(detection -> detection.bindings().get("x") + detection.bindings().get("y"))
        .containsExactlyInAnyOrder("ab", "ac", "ad", "bc", "bd", "cd");
    assertThat(found)
        .flatExtracting(Detection::cut)
        .extracting(CutEntry::interval)
        .containsOnly(1L);
    assertThat(host.conclusions(watch.name())).flatExtracting(Conclusion::gaps).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a base keeps no interval of a flag that has had over 16 keys",
      withExceptions = AssertionError.class)
  void aStrangerMatchesATrimmedIntervalOfOneOfManyKeys() {
    host.addWatch(CLASH);
    playTurns(0, 1);
    host.finish(Runs.facts(recording).get(2));
    assertThat(found)
        .extracting(detection -> detection.bindings().values())
        .anyMatch(names -> names.contains("a"));
  }

  @ParameterizedTest
  @MethodSource("meetingStrangers")
  void theStrangersStayWithTheArmingThatMetThem(WatchSpec watch) {
    host.addWatch(watch);
    playTurns(0, 3);
    String ended = host.rearm(watch.name(), AFTER_ALL_MICROS, AFTER_ALL_MICROS);
    assertThat(finalGaps(watch)).isEmpty();
    assertThat(host.conclusions(ended).get(0).gaps())
        .extracting(Gap::process)
        .containsExactlyInAnyOrder("b", "c", "d");
  }

  @ParameterizedTest
  @MethodSource("meetingStrangers")
  void soDoesWhatWasTrimmedBeforeTheWatchWasAdded(WatchSpec watch) {
    playTurns(0, 1);
    host.addWatch(watch);
    playTurns(1, 2);
    String ended = host.rearm(watch.name(), AFTER_ALL_MICROS, AFTER_ALL_MICROS);
    assertThat(finalGaps(watch)).isEmpty();
    assertThat(host.conclusions(ended).get(0).gaps())
        .extracting(Gap::process)
        .contains(Gap.WHOLE_RUN);
  }

  @ParameterizedTest
  @MethodSource("meetingStrangers")
  void aSinceWithinTheTrimmedHistoryKeepsItsGap(WatchSpec watch) {
    host.addWatch(watch);
    playTurns(0, 1);
    host.rearm(watch.name(), 1, AFTER_ALL_MICROS);
    assertThat(finalGaps(watch)).extracting(Gap::process).contains(Gap.WHOLE_RUN);
  }

  private void playTurns(int from, int to) {
    host.expectNobodyBack();
    for (int turn = from; turn < to; turn++) {
      host.play(turn * STEPS_EACH, (turn + 1) * STEPS_EACH, 4);
    }
  }

  private List<Gap> finalGaps(WatchSpec watch) {
    host.finish(Runs.facts(recording).get(2));
    return host.conclusions(watch.name()).get(0).gaps();
  }

  private static Scenario turns(String... processes) {
    List<Step> steps = new ArrayList<>();
    for (String process : processes) {
      add(steps, "e", new Step.SetFlag(new FlagId("greeted", process), true));
      add(steps, "e", new Step.Send("to " + process));
      for (int change = 0; change < 40; change++) {
        add(
            steps,
            process,
            new Step.SetFlag(new FlagId("lock", "k" + change / 2), change % 2 == 0));
        add(steps, process, new Step.SetFlag(new FlagId("shard", "1"), change % 2 == 0));
        add(steps, process, new Step.SetFlag(new FlagId("lead", null), change % 2 == 0));
      }
      add(steps, process, new Step.Receive("to " + process));
      for (int change = 0; change < 40; change++) {
        add(steps, process, new Step.SetFlag(new FlagId("late", null), change % 2 == 0));
      }
      add(steps, process, new Step.End());
    }
    add(steps, "e", new Step.End());
    return new Scenario(steps, List.of());
  }

  private static void add(List<Step> steps, String process, Step.Op op) {
    steps.add(new Step(process, op, (long) steps.size()));
  }
}
