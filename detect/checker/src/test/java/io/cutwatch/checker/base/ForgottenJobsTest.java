package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A manager hands a lock to one job after another, and the run forgets those that have ended. */
class ForgottenJobsTest extends ScriptedBases {
  private final ScriptedProbe manager = open("manager");
  private final ScriptedProbe reader = open("reader");
  private MemoryBase base = MemoryBase.START;
  private int jobs;

  @BeforeEach
  void addTheWatch() {
    add(new WatchSpec("w", "lock[$k]@$a AND lock[$k]@$b", null));
  }

  @Test
  void lateStampsAndRepeatedBytesLeaveTheVerdictAndItsCountsAsTheyWere() {
    ScriptedProbe early = runAJob();
    reader.probe().accept(early.probe().stamp());
    ScriptedProbe second = runAJob();
    forgetWhatCanBe();
    assertThat(base.base().forgotten().has(early.id())).isTrue();
    assertThat(checker.histories()).isEqualTo(3);

    reader.probe().accept(second.probe().stamp());
    runAJob();
    finish();

    assertThat(detections).isEmpty();
    assertThat(conclusions.get(0).gaps()).isEmpty();
    assertThat(conclusions.get(0).terms().get(0).held()).isEqualTo(4);
  }

  @Test
  void aTermWithNotOnceStillCountsTheForgotten() {
    manager.probe().keyedFlag("banned");
    add(new WatchSpec("w", "lock[$k]@$a AND lock[$k]@$b AND NOT ONCE banned[$k]@$a", null));
    runAJob();
    runAJob();
    forgetWhatCanBe();
    finish();

    assertThat(base.base().forgotten().isEmpty()).isFalse();
    assertThat(conclusions.get(0).terms().get(2).held()).isEqualTo(5);
  }

  @Test
  void aJobThatDiedWithTheLockStaysAndMatchesALaterHolder() {
    runAJob();
    ScriptedProbe dead = newJob();
    dead.probe().keyedFlag("lock").set(2, true);
    manager.probe().accept(dead.probe().stamp());
    dead.seal();
    runAJob();
    forgetWhatCanBe();
    assertThat(base.base().forgotten().isEmpty()).isFalse();

    newJob().probe().keyedFlag("lock").set(2, true);
    catchUp();

    assertThat(detections).hasSize(1);
  }

  @Test
  void aJobThatHasNotHeardOfTheForgottenIsAGap() {
    runAJob();
    runAJob();
    forgetWhatCanBe();

    open("deaf").probe().keyedFlag("lock").set(1, true);
    finish();

    assertThat(conclusions.get(0).gaps()).map(Gap::process).containsExactly("deaf");
  }

  @Test
  void aStampOfAProcessThatDrewAForgottenIdIsAGap() {
    ScriptedProbe early = runAJob();
    runAJob();
    forgetWhatCanBe();

    var unlucky = ScriptedProbe.open("run", "unlucky", early.id(), StampKind.DIRECT, 0);
    unlucky.probe().accept(manager.probe().stamp());
    reader.probe().accept(unlucky.probe().stamp());
    finish();

    assertThat(conclusions.get(0).gaps())
        .map(Gap::reason)
        .anyMatch(reason -> reason.contains("a forgotten process's id"));
  }

  /** It trims the jobs so far, and forgets them once another has followed. */
  private void forgetWhatCanBe() {
    Base trimmed = nextBase(Integer.MAX_VALUE);
    checker.rebase(KeptBases.of(trimmed));
    runAJob();
    checker.rebase(new KeptBases(trimmed, nextBase(Integer.MAX_VALUE)));
    nextBase(1);
    startAt(base);
    catchUp();
  }

  private Base nextBase(int leastForgotten) {
    catchUp();
    NeedsSurvey survey = checker.survey(Long.MAX_VALUE, 0, leastForgotten);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    BaseMaker maker = makerFrom(base.base(), needs);
    maker.forget(needs.forgettable());
    base = base.next(maker, Map.of("w", lastArming));
    return base.base();
  }

  private ScriptedProbe newJob() {
    ScriptedProbe job = open("job-" + ++jobs);
    job.probe().accept(manager.probe().stamp());
    return job;
  }

  private ScriptedProbe runAJob() {
    ScriptedProbe job = newJob();
    job.probe().keyedFlag("lock").set(1, true);
    job.probe().keyedFlag("lock").set(1, false);
    manager.probe().accept(job.probe().stamp());
    job.probe().close();
    return job;
  }
}
