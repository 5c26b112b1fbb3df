package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process of the roster has opened its probe, and has yet to declare the watch's flag. */
class NeedsTest {
  private static final long OPENED_MICROS = 1_000_000_000;

  private static final long RETAIN_MICROS = 60_000_000;

  private final ScriptedRun run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y");
  private final ScriptedProbe holder = openLive("a", 1);
  private final ScriptedProbe newcomer = openLive("b", 2);

  @BeforeEach
  void lockAndUnlock() {
    run.checker.factsChanged(
        new RunFacts(1, List.of("a", "b"), false, List.of(), List.of(), List.of()));
    holder.probe().keyedFlag("lock").set("1", true);
    holder.probe().keyedFlag("lock").set("1", false);
    run.ship(holder, newcomer);
  }

  @Test
  void allIsKeptUntilItHasBeenIdleForTenSeconds() {
    run.checker.historyGrew(newcomer.id(), newcomer.length(), OPENED_MICROS + 9_000_000);
    assertThat(sparedOfHolder()).isZero();

    run.checker.historyGrew(newcomer.id(), newcomer.length(), OPENED_MICROS + 10_000_000);
    assertThat(sparedOfHolder()).isPositive();
  }

  @Test
  void nothingIsKeptOnceItIsAtOtherWork() {
    newcomer.probe().flag("unwatched").set(true);
    run.ship(newcomer);

    assertThat(sparedOfHolder()).isPositive();
  }

  @Test
  void nothingIsKeptOnceItHasEnded() {
    newcomer.probe().close();
    run.ship(newcomer);

    assertThat(sparedOfHolder()).isPositive();
  }

  @Test
  void aDeadProcessIsGivenUpByTheCheckersOwnClock() {
    newcomer.probe().keyedFlag("lock");
    newcomer.seal();
    run.ship(newcomer);
    assertThat(sparedOfHolder(RETAIN_MICROS)).isLessThan(2);
    run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
    for (int second = 0; second < RETAIN_MICROS / 1_000_000; second++) {
      run.settle();
    }
    assertThat(sparedOfHolder(RETAIN_MICROS)).isEqualTo(2);
  }

  private static ScriptedProbe openLive(String process, long id) {
    return ScriptedProbe.openLive("run", process, "host", id, StampKind.DIRECT, OPENED_MICROS);
  }

  private long sparedOfHolder() {
    return sparedOfHolder(Long.MAX_VALUE);
  }

  private long sparedOfHolder(long goneAfterMicros) {
    run.settle();
    NeedsSurvey survey = run.checker.survey(goneAfterMicros);
    Needs needs = survey.step();
    for (; needs == null; needs = survey.step()) {
      run.settle();
    }
    return needs.spare().getOrDefault(holder.id(), 0L);
  }
}
