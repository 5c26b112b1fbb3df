package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host lists a history that has ended, and then a restart continues it. */
class ListedEarlyTest {
  /** How things stand while the restart's records are missing. */
  enum Stage {
    RUNNING,
    HOST_UNCONFIRMED,
    HOST_RETIRED,
    HOST_ABANDONED
  }

  private final ScriptedRun run = new ScriptedRun("up@a AND up@b");
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");
  private final ScriptedProbe other = run.openLive("other");

  @ParameterizedTest
  @EnumSource
  void itsOpenIntervalMayStillEnd(Stage stage) {
    a.probe().flag("up").set(true);
    endAndList(a, "a", stage);
    a.restart();
    send(a, other);
    send(other, b);
    b.probe().flag("up").set(true);
    run.ship(b);
    run.settle();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HOST_ABANDONED")
  void whatItSendsIsLateAndNotLost(Stage stage) {
    endAndList(other, "other", stage);
    other.restart();
    for (int change = 0; change < 10; change++) {
      other.probe().flag("busy").set(change % 2 == 0);
    }
    a.probe().flag("up").set(true);
    a.probe().flag("up").set(false);
    send(other, b);
    b.probe().flag("up").set(true);
    run.ship(a, b);
    run.settle();
    run.ship(other);
    run.settle();
    assertThat(run.detections).hasSize(1);
  }

  private void endAndList(ScriptedProbe probe, String name, Stage stage) {
    probe.seal();
    run.ship(probe);
    run.checker.factsChanged(
        new RunFacts(
            1,
            null,
            stage != Stage.RUNNING,
            stage == Stage.HOST_UNCONFIRMED ? List.of("host") : List.of(),
            List.of(new RunFacts.Listed(probe.id(), name, probe.length(), 0)),
            stage == Stage.HOST_ABANDONED
                ? List.of(new RunFacts.Loss(null, Gap.WHOLE_RUN, "abandoned"))
                : List.of()));
    run.settle();
  }
}
