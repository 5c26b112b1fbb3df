package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Insight;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.TermCount;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a report says beside the verdict is true too. */
class TruthfulReportsTest {
  private static final String TWO_UP = "AT LEAST 2 up@*";

  @ParameterizedTest
  @ValueSource(
      strings = {"ALL up@w*", "ALL up[7]@w*", "up@$p AND $p IN *1", "up[7]@$p AND $p IN *1"})
  void aCountLeavesOutTheProcessesThatItsTermDoes(String condition) {
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe member = run.open("w1");
    ScriptedProbe other = run.open("w2");
    for (ScriptedProbe probe : List.of(member, other)) {
      probe.probe().flag("up").set(true);
      probe.probe().keyedFlag("up").set(7, true);
    }
    run.ship(member, other);
    run.settle();
    run.checker.factsChanged(
        new RunFacts(1, List.of("w1"), false, List.of(), List.of(), List.of()));
    run.settle();
    assertThat(run.checker.progress(condition).terms()).map(TermCount::held).containsExactly(1L);
  }

  @Test
  void aPartThatALastRestartStartsAgainIsCountedTwice() {
    String condition = "NOT up@a AND up@b";
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    b.probe().flag("up").set(true);
    a.restart();
    run.conclude(a, b);
    assertThat(run.explain(condition).parts()).map(Insight.PartCount::held).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNearMissMayStartWithAFallOrARestart(boolean restarts) {
    String condition = "writing[$k]@c AND AT LEAST 2 NOT up@r*";
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe writer = run.open("c");
    ScriptedProbe[] replicas = {run.open("r1"), run.open("r2")};
    for (ScriptedProbe replica : replicas) {
      replica.probe().flag("up").set(true);
      send(replica, writer);
    }
    writer.probe().keyedFlag("writing").set(1, true);
    writer.probe().keyedFlag("writing").set(1, false);
    send(writer, replicas[0]);
    if (restarts) {
      replicas[0].restart();
    } else {
      replicas[0].probe().flag("up").set(false);
    }
    run.conclude(writer, replicas[0], replicas[1]);
    assertThat(run.explain(condition).excerpt().lanes())
        .map(lane -> lane.interval().terms())
        .containsExactly(List.of("writing[1]@c"), List.of("NOT up@r1"));
  }

  @Test
  void aFlagThatLostHistoryMayDeclareIsNotCalledMisspelt() {
    ScriptedRun run = new ScriptedRun("up@a AND writing@b");
    ScriptedProbe a = run.open("a");
    run.open("b").probe().flag("writing");
    a.probe().flag("up");
    run.finish(List.of(new RunFacts.Loss(null, "b", "abandoned")), a);
    run.ship(a);
    run.settle();
    assertThat(run.conclusions.get(0).gaps())
        .filteredOn(gap -> gap.reason().contains("writing"))
        .singleElement()
        .satisfies(gap -> assertThat(gap.reason()).endsWith("but some history is missing"))
        .satisfies(gap -> assertThat(gap.advice()).contains("late or lost"));
  }

  @Test
  void noFlagIsDoubtedWhenAllHistoryIsLost() {
    ScriptedRun run = new ScriptedRun("up@a");
    run.open("a");
    run.finish(List.of(new RunFacts.Loss(null, "a", "abandoned")));
    run.settle();
    assertThat(run.conclusions.get(0).gaps()).isNotEmpty().allMatch(gap -> gap.lost());
  }

  @Test
  void aFlagIsStillNamedWhileAllHistoryIsOnlyLate() {
    ScriptedRun run = new ScriptedRun("up@a");
    run.open("a");
    run.finish(List.of());
    run.settle();
    assertThat(run.conclusions.get(0).gaps())
        .map(gap -> gap.reason())
        .contains("no process has declared the flag up, but some history is missing");
  }

  /** Of what c did, the checker gets only so much. */
  enum Loss {
    ALL,
    TAIL,
    HOLE
  }

  @ParameterizedTest
  @EnumSource
  void aCountedCutNamesTheLossOfAProcessThatMayHaveComeFirst(Loss loss) {
    ScriptedRun run = new ScriptedRun(TWO_UP);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe c = run.open("c");
    if (loss == Loss.TAIL) {
      run.ship(c);
    } else if (loss == Loss.HOLE) {
      c.beginGap();
    }
    holdInTurn(a, c, b);
    if (loss == Loss.HOLE) {
      run.conclude(a, b, c);
    } else {
      run.finish(List.of(new RunFacts.Loss(c.id(), "c", "abandoned")), a, b);
      run.ship(a, b);
      run.settle();
    }
    assertThat(run.detections.get(0).cut()).map(CutEntry::process).containsExactly("a", "b");
    assertThat(run.detections.get(0).afterGaps()).map(Gap::process).containsExactly("c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountedCutWaitsForAHistoryInItsPastToAppear(boolean relayed) {
    ScriptedRun run = new ScriptedRun("AT LEAST 2 up@p*");
    ScriptedProbe a = run.openLive("pa");
    ScriptedProbe b = run.openLive("pb");
    ScriptedProbe c = run.openLive("pc");
    ScriptedProbe relay = run.openLive("relay");
    run.ship(relay);
    a.probe().flag("up").set(true);
    c.probe().flag("up").set(true);
    c.probe().flag("up").set(false);
    send(c, relayed ? relay : b);
    if (relayed) {
      send(relay, b);
    }
    // So late that nothing of the others is in doubt.
    b.setWall(10);
    b.probe().flag("up").set(true);
    for (int change = 0; change < 10; change++) {
      a.probe().flag("other").set(change % 2 == 0);
      b.probe().flag("other").set(change % 2 == 0);
    }
    run.sight(100, a, b);
    run.sight(200, a, b, c, relay);
    assertThat(run.detections.get(0).cut()).map(CutEntry::process).containsExactly("pa", "pc");
  }

  /** The first keeps its flag up, and the second lets go before it tells the third. */
  private static void holdInTurn(ScriptedProbe first, ScriptedProbe second, ScriptedProbe third) {
    first.probe().flag("up").set(true);
    second.probe().flag("up").set(true);
    second.probe().flag("up").set(false);
    send(second, third);
    third.probe().flag("up").set(true);
  }
}
