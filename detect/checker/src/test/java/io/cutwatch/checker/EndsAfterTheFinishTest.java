package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

/** At the finish, a holder still runs, and has not been seen since another's rise. */
class EndsAfterTheFinishTest {
  private final ScriptedRun run =
      new ScriptedRun("AT LEAST 2 HOLDS up@* WITHIN 0us", "AT LEAST 2 up@* WITHIN 0us");
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");
  private final ScriptedProbe c = run.openLive("c");

  @Test
  void aChoiceThatCannotPrecedeTheDetectionIsNoGap() {
    set(a, 100, true);
    set(b, 400, true);
    set(c, 500, true);

    assertThat(gapsOnceWhole("b", "c")).isEmpty();
    assertThat(run.detections).flatExtracting(Detection::afterGaps).isEmpty();
  }

  @Test
  void historyThatAMatchFollowsIsWaitedFor() {
    finishEarly(sendAfterTheListing());
    assertThat(run.detections).isEmpty();

    assertThat(endAll()).isEmpty();
    requireCuts("a", "b");
    assertThat(run.detections).flatExtracting(Detection::afterGaps).isEmpty();
  }

  @Test
  void historyThatAMatchFollowsIsNamedOnceItIsLost() {
    long listedOfA = sendAfterTheListing();
    finishEarly(listedOfA);
    finishEarly(listedOfA, new RunFacts.Loss(a.id(), "a", "abandoned"));

    requireCuts("b", "c");
    assertThat(run.detections)
        .flatExtracting(Detection::afterGaps)
        .extracting(Gap::process)
        .containsExactly("a", "a");
  }

  @Test
  void aChoiceThatWouldPrecedeTheDetectionIsAGap() {
    set(a, 100, true);
    set(b, 400, true);
    set(b, 450, false);
    send(b, c);
    set(c, 150, true);

    assertThat(gapsOnceWhole("a", "c"))
        .hasSize(2)
        .extracting(Gap::reason)
        .containsOnly("some candidates could not be checked");
  }

  /** Returns the length at which a's host lists it. */
  private long sendAfterTheListing() {
    set(a, 100, true);
    run.sight(200, a);
    long listedOfA = a.length();
    a.probe().flag("busy").set(true);
    set(b, 400, true);
    send(a, c);
    set(c, 500, true);
    b.setWall(600);
    b.probe().close();
    return listedOfA;
  }

  private List<Gap> gapsOnceWhole(String... cut) {
    run.sight(200, a);
    finishEarly(a.length());
    requireCuts(cut);
    return endAll();
  }

  private void finishEarly(long listedOfA, RunFacts.Loss... losses) {
    run.sight(600, b, c);
    var listed =
        List.of(
            new RunFacts.Listed(a.id(), "a", listedOfA, 0),
            new RunFacts.Listed(b.id(), "b", b.length(), 0),
            new RunFacts.Listed(c.id(), "c", c.length(), 0));
    run.checker.factsChanged(
        new RunFacts(
            losses.length, List.of("a", "b", "c"), true, List.of(), listed, List.of(losses)));
    run.settle();
  }

  private void requireCuts(String... cut) {
    assertThat(run.detections).hasSize(2);
    for (Detection each : run.detections) {
      assertThat(each.cut()).extracting(CutEntry::process).containsExactly(cut);
    }
  }

  private List<Gap> endAll() {
    run.conclusions.clear();
    List.of(a, b, c).forEach(each -> each.setWall(700));
    run.finish(List.of(), a, b, c);
    run.ship(a, b, c);
    run.settle();
    assertThat(run.conclusions).hasSize(2);
    return run.conclusions.stream().flatMap(each -> each.gaps().stream()).toList();
  }

  private static void set(ScriptedProbe process, long wallMicros, boolean value) {
    process.setWall(wallMicros);
    process.probe().flag("up").set(value);
  }
}
