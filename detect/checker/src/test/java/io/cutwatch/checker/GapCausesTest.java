package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class GapCausesTest {
  @Test
  void eachGapOfAHistoryHasItsOwnReason() {
    ScriptedRun run = new ScriptedRun("up@a");
    ScriptedProbe a = run.openLive("a");
    a.probe().flag("up");
    a.beginGap();
    a.endGap();
    a.probe().stamp(ByteBuffer.allocate(0));

    assertThat(run.conclude(a).gaps())
        .extracting(Gap::reason)
        .containsExactlyInAnyOrder("spool space ran out", "a message left without its stamp");
  }

  @Test
  void aHostThatIsAwayIsNoGapOfTheHistoriesThatOthersListed() {
    ScriptedRun run = new ScriptedRun("up@a");
    ScriptedProbe a = run.openLive("a");
    a.probe().flag("up");
    a.probe().close();
    var listed = List.of(new RunFacts.Listed(a.id(), "a", a.length(), 0));
    run.checker.factsChanged(
        new RunFacts(1, List.of("a"), true, List.of("away"), listed, List.of()));
    run.ship(a);
    run.settle();

    assertThat(run.checker.progress("up@a").gaps())
        .extracting(Gap::reason)
        .containsExactly("host away has not listed its histories");

    a.restart();
    a.probe().close();
    run.ship(a);
    run.settle();

    assertThat(run.checker.progress("up@a").gaps())
        .extracting(Gap::reason)
        .contains("history went on after its host listed it");
  }

  @Test
  void aChangeAfterTheCloseHidesNoMatchOfOtherProcesses() {
    ScriptedRun run = overlapAfterALateChange(false);

    assertThat(run.detections).hasSize(1);
    assertThat(run.conclusions.get(0).gaps())
        .extracting(Gap::reason)
        .containsExactly("a call of the probe could not be recorded");
  }

  @Test
  void recordsThatWereLostBeforeTheCloseStillHideIt() {
    assertThat(overlapAfterALateChange(true).detections).isEmpty();
  }

  private static ScriptedRun overlapAfterALateChange(boolean spoolWasFull) {
    ScriptedRun run = new ScriptedRun("leader@a AND leader@b");
    ScriptedProbe p = run.openLive("p");
    if (spoolWasFull) {
      p.beginGap();
    }
    Flag busy = p.probe().flag("busy");
    for (int i = 0; i <= 100; i++) {
      busy.set(i % 2 == 0);
    }
    p.probe().close();
    busy.set(false);
    p.seal();
    p.restart();
    ScriptedProbe b = run.open("b");
    ScriptedRun.send(p, b);
    ScriptedProbe a = run.open("a");
    a.probe().flag("leader").set(true);
    ScriptedRun.send(a, b);
    b.probe().flag("leader").set(true);
    a.probe().flag("leader").set(false);
    run.conclude(p, b, a);
    return run;
  }
}
