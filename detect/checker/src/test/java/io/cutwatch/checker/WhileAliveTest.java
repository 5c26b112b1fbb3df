package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An owner lowers its flag and sends no stamp. Later another takes over. What became of the first?
 */
class WhileAliveTest {
  private static final long LOWERED = 100;
  private static final long TAKEN_OVER = 3_000_000;
  private static final List<String> CONDITIONS =
      List.of(
          "owns@a AND owns@b WHILE ALIVE",
          "owns@$x AND owns@$y WHILE ALIVE",
          "AT LEAST 2 owns@* WHILE ALIVE");

  private final ScriptedRun run = new ScriptedRun(CONDITIONS.toArray(String[]::new));
  private final ScriptedProbe owner = run.openLive("a");
  private final ScriptedProbe successor = run.openLive("b");

  WhileAliveTest() {
    owner.setWall(LOWERED);
    owner.probe().flag("owns").set(true);
    owner.probe().flag("owns").set(false);
    successor.setWall(TAKEN_OVER);
    successor.probe().flag("owns").set(true);
    run.sight(LOWERED, owner);
    run.sight(TAKEN_OVER + 1, successor);
  }

  @Test
  void itWasKilledBeforeItsStamp() {
    owner.seal(LOWERED + 100_000);
    finish(List.of(), owner, successor);
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions).allMatch(conclusion -> conclusion.gaps().isEmpty());
    assertThat(run.explain(CONDITIONS.get(0)).excerpt().lanes()).hasSize(2);
  }

  @Test
  void itWasKilledAndItsNextLifeClosedInGoodOrder() {
    owner.seal(LOWERED + 100_000);
    owner.setWall(2 * TAKEN_OVER);
    owner.restart();
    finish(List.of(), owner, successor);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void itLivedOn() {
    assertThat(run.detections).isEmpty();
    run.sight(TAKEN_OVER + 1, owner);
    assertThat(run.detections).hasSameSizeAs(CONDITIONS).allMatch(found -> found.allAlive());
  }

  @Test
  void itWasKilledOnlyAfterTheTakeover() {
    owner.setWall(TAKEN_OVER);
    owner.seal();
    finish(List.of(), owner, successor);
    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void itClosedItsProbeAndWasStartedAgain() {
    owner.probe().close();
    owner.setWall(2 * TAKEN_OVER);
    owner.restart();
    finish(List.of(), owner, successor);

    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions).allMatch(conclusion -> conclusion.gaps().isEmpty());
  }

  @Test
  void itClosedItsProbeOnlyAfterTheTakeover() {
    owner.setWall(TAKEN_OVER);
    finish(List.of(), owner, successor);

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void itDiedUnseen() {
    owner.seal(2 * TAKEN_OVER);
    finish(List.of(), owner, successor);
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions)
        .allSatisfy(
            end ->
                assertThat(end.gaps())
                    .map(Gap::reason)
                    .containsExactly("it died unseen, and a match depends on when"));
  }

  @Test
  void itsHostWasLost() {
    finish(List.of(new RunFacts.Loss(owner.id(), "a", "abandoned")), successor);
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions)
        .allSatisfy(end -> assertThat(end.gaps()).map(Gap::reason).containsExactly("abandoned"));
  }

  @Test
  void itHeardOfTheTakeoverBeforeItsHostWasLost() {
    ScriptedRun.send(successor, owner);
    run.ship(owner);
    finish(List.of(new RunFacts.Loss(owner.id(), "a", "abandoned")), successor);
    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  private void finish(List<RunFacts.Loss> losses, ScriptedProbe... listed) {
    run.finish(losses, listed);
    run.ship(listed);
    run.settle();
    assertThat(run.conclusions).hasSameSizeAs(CONDITIONS);
  }
}
