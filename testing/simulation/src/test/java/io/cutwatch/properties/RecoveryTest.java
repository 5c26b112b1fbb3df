package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No mix of faults stops detection for good. Once they are over and the survivors have heard from
 * each other, what is stored proves every match that lasts beyond that, and each is found.
 */
@Tag("slow")
class RecoveryTest {
  private static final List<Set<Fault>> MIXES =
      List.of(
          Set.of(Fault.BAD_STAMP, Fault.CUT_OFF),
          Set.of(Fault.BAD_STAMP, Fault.HOST_LOST),
          Set.of(Fault.BAD_STAMP, Fault.SPOOL_FULL, Fault.SPOOL_FREED),
          EnumSet.allOf(Fault.class));

  private interface Play {
    void play(
        Recovery run,
        Recording recording,
        RunFacts abandoned,
        long seed,
        Consumer<Detection> detections);
  }

  private final LongAdder dueAfterBothFaults = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void matchesAfterTheFaultsAreFoundAndVerified(StampKind kind) {
    check(
        kind,
        UnaryOperator.identity(),
        (run, recording, abandoned, seed, detections) -> {
          Consumer<Detection> verifying = Runs.verifying(run.scenario(), recording);
          var share = new Host.Share(0, 1);
          var host = new Host(Seeds.random(seed), recording, share, detections.andThen(verifying));
          host.play(Judge.watches(run.scenario()), Runs.facts(recording));
          host.tell(abandoned);
          host.settle();
        });
  }

  @ParameterizedTest
  @EnumSource
  void matchesAfterTheFaultsAreFoundOnceTheFaultsAreTrimmed(StampKind kind) {
    check(
        kind,
        Faults::inALiveRun,
        (run, recording, abandoned, seed, detections) -> {
          Scenario scenario = run.scenario();
          List<Verifier.Claim> claims = new ArrayList<>();
          Consumer<Detection> claiming =
              found -> claims.add(new Verifier.Claim(Runs.spec(scenario, found), found));
          var host =
              new TrimmingHost(
                  Seeds.random(seed), scenario, recording, detections.andThen(claiming));
          List<RunFacts.Loss> losses = Runs.namedLosses(recording);
          host.tell(new RunFacts(1, Runs.roster(recording), false, List.of(), List.of(), losses));
          Judge.watches(scenario).forEach(host::addWatch);
          host.play(0, scenario.steps().size(), 12);
          host.finish(abandoned);
          assertThat(host.verifier().verify(claims))
              .filteredOn(result -> result.outcome() != Verification.Outcome.VERIFIED)
              .allMatch(result -> result.outcome() == Verification.Outcome.UNPROVEN)
              .allMatch(result -> result.reason().contains("trimmed"));
        });
  }

  private void check(StampKind kind, UnaryOperator<Faults> setting, Play play) {
    for (Shape shape : List.of(Shape.SMALL, Shape.MEDIUM)) {
      Seeds.check(
          shape == Shape.SMALL ? 300 : 12,
          seed -> Scenarios.generate(seed, shape),
          (scenario, seed) -> {
            Set<Fault> mix = MIXES.get((int) (seed % MIXES.size()));
            var faults = new RandomFaults(seed, mix, shape.steps() / 8);
            var run = new Recovery(scenario, faults);
            var recording = new Recording(run.scenario(), kind, setting.apply(run));
            // Only a live run can have processes that it does not know of.
            for (LostHost lostHost :
                recording.isLive()
                    ? LostHost.casesOf(run.scenario(), recording)
                    : List.of(LostHost.HARMLESS)) {
              findsAllThatIsDue(run, recording, lostHost, seed, play);
            }
          });
    }
    assertThat(dueAfterBothFaults.sum()).isGreaterThan(100);
  }

  private void findsAllThatIsDue(
      Recovery run, Recording recording, LostHost lostHost, long seed, Play play) {
    var judge = new Judge(run.scenario());
    Set<List<Object>> found = new HashSet<>();
    play.play(
        run,
        recording,
        lostHost.abandoned(recording),
        seed,
        detection -> {
          Answer answer = judge.answer(detection.watch());
          Match earliest = answer.matchOf(detection.bindings());
          assertThat(Timed.trueMatch(detection, answer, earliest, recording))
              .as("the true match behind %s", detection)
              .isPresent();
          found.add(List.of(detection.watch(), earliest.instance()));
        });
    run.laterMatches()
        .forEach(
            (watch, matches) -> {
              assertThat(matches)
                  .as("matches of %s in%n%s", watch, run)
                  .filteredOn(match -> !lostHost.excuses(match))
                  .allMatch(match -> found.contains(List.of(watch, match.instance())));
              if (run.hasDamageAndLoss() && lostHost != LostHost.ACCOUNTED_FOR) {
                dueAfterBothFaults.add(matches.stream().filter(m -> m.cut().size() > 1).count());
              }
            });
  }
}
