package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A process that is gone for good holds up no later match of the living. */
class AfterALossTest {
  @Test
  void aKilledLifeIsPassedOverWhole() {
    assertThat(effortOfMoreRises(2_000))
        .as("with 100 times the turns")
        .isLessThan(10 * effortOfMoreRises(20));
  }

  /** Leaves out what is done once for each of the dead holder's turns. */
  private static long effortOfMoreRises(int turns) {
    return effortAfterAKill(turns, 200) - effortAfterAKill(turns, 100);
  }

  /** For a standby's rises, after a holder that it never heard from took so many turns and died. */
  private static long effortAfterAKill(int turns, int rises) {
    var run = new ScriptedRun("up@$x AND up@$y WHILE ALIVE");
    ScriptedProbe killed = run.openLive("a");
    ScriptedProbe standby = run.openLive("b");
    ScriptedProbe third = run.openLive("c");
    takeTurns(killed, turns);
    killed.seal(100);
    run.ship(killed, standby, third);
    run.settle();
    long before = run.checker.effort();

    List.of(standby, third).forEach(probe -> probe.setWall(1_000));
    takeTurns(standby, rises);
    standby.probe().flag("up").set(true);
    send(standby, third);
    third.probe().flag("up").set(true);
    run.sight(2_000, standby, third);

    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut()).map(CutEntry::process).containsOnly("b", "c");
    return run.checker.effort() - before;
  }

  private static void takeTurns(ScriptedProbe holder, int turns) {
    for (int change = 0; change < 2 * turns; change++) {
      holder.probe().flag("up").set(change % 2 == 0);
    }
  }

  @Test
  void aCountDoesNotWaitForAHistoryThatAnAbandonedHostMayHaveHad() {
    var run = new ScriptedRun("AT LEAST 2 up@w*");
    ScriptedProbe one = run.openLive("w1");
    ScriptedProbe other = run.openLive("w2");
    ScriptedProbe unshipped = run.openLive("z");
    takeTurns(unshipped, 1);
    send(unshipped, one);
    for (int round = 0; round < 5; round++) {
      one.probe().flag("other").set(round % 2 == 0);
      send(one, other);
      other.probe().flag("other").set(round % 2 == 0);
      send(other, one);
    }
    for (ScriptedProbe worker : List.of(one, other)) {
      worker.probe().flag("up").set(true);
    }
    var loss = new RunFacts.Loss(null, Gap.WHOLE_RUN, "host \"h\" was abandoned");
    run.checker.factsChanged(new RunFacts(1, null, false, List.of(), List.of(), List.of(loss)));

    run.sight(100, one, other);

    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).afterGaps()).map(Gap::reason).contains(loss.cause());
  }
}
