package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A match that comes after the finish waits for the other processes, as in a running run. */
class SeenAfterTheFinishTest {
  private static final List<String> ROSTER = List.of("a", "b", "c");

  private ScriptedRun run;
  private List<ScriptedProbe> all;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT LEAST 2 up@*",
        "AT LEAST 2 HOLDS up@*",
        "AT LEAST 2 up@* WITHIN 0us",
        "AT LEAST 2 up@* FOR 25us",
        "n@a > n@b"
      })
  void theCutIsTheSameInAnyOrderOfArrival(String condition) {
    int detected = 0;
    for (int seed = 0; seed < 20; seed++) {
      List<String> cut = cutOf(condition, seed, 0);
      assertThat(cutOf(condition, seed, 1)).as("seed %d", seed).isEqualTo(cut);
      assertThat(cutOf(condition, seed, 2)).as("seed %d", seed).isEqualTo(cut);
      detected += cut.isEmpty() ? 0 : 1;
    }
    assertThat(detected).isGreaterThan(10);
  }

  /** From some step on, one process's history is held back until the end. */
  private List<String> cutOf(String condition, long seed, int late) {
    open(condition);
    finish(List.of());
    var random = new Random(seed);
    int lateFrom = random.nextInt(7);
    for (int step = 0; step < 16; step++) {
      Probe probe = at(random.nextInt(all.size()), 100 + 10 * step);
      probe.flag("up").set(random.nextInt(3) > 0);
      probe.gauge("n").set(random.nextInt(5));
      List<ScriptedProbe> punctual = new ArrayList<>(all);
      if (step >= lateFrom) {
        punctual.remove(late);
      }
      Collections.rotate(punctual, step);
      for (ScriptedProbe each : punctual) {
        run.sight(105 + 10 * step, each);
      }
    }
    endAll();
    return run.detections.stream()
        .flatMap(found -> found.cut().stream())
        .map(entry -> entry.process() + "#" + entry.interval())
        .sorted()
        .toList();
  }

  @Test
  void aLossEndsTheWait() {
    open("AT LEAST 2 up@*");
    at(1, 100).flag("up").set(true);
    at(2, 200).flag("up").set(true);
    finish(List.of());
    IntStream.range(300, 330).forEach(now -> run.sight(now, all.get(1), all.get(2)));
    assertThat(run.detections).isEmpty();
    assertThat(run.checker.progress("AT LEAST 2 up@*").waitingFor()).contains("process a");

    finish(List.of(new RunFacts.Loss(all.get(0).id(), "a", "abandoned")));

    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .containsExactly("b", "c");
  }

  @Test
  void aMatchBeforeTheFinishWaitsForNoSighting() {
    open("AT LEAST 2 up@*");
    at(1, 10).flag("up").set(true);
    at(2, 20).flag("up").set(true);

    finish(List.of());

    assertThat(run.detections).hasSize(1);
  }

  /** The values 2 would match, if a were seen to outlast the doubt. */
  @Test
  void aPairThatCannotPrecedeTheDetectionIsNoGap() {
    open("up@a AND n@b = n@c");
    run.finishedMicros = 900L;
    at(0, 100).flag("up").set(true);
    at(1, 110).gauge("n").set(1);
    at(2, 120).gauge("n").set(2);
    at(1, 300).acceptLost();
    at(1, 400).gauge("n").set(2);
    at(2, 500).gauge("n").set(1);
    finish(List.of());
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::interval)
        .containsExactly(1L, 1L, 2L);

    endAll();

    assertThat(run.conclusions.get(run.conclusions.size() - 1).gaps()).isEmpty();
    assertThat(run.detections).flatMap(Detection::afterGaps).isEmpty();
  }

  @Test
  void aPairNamesALostTailThatMayHideTheFirstMatch() {
    open("n@a >= n@b");
    at(0, 10).gauge("n").set(0);
    at(1, 20).gauge("n").set(1);
    at(0, 40).gauge("n").set(1);

    finish(List.of(new RunFacts.Loss(all.get(1).id(), "b", "abandoned")));

    assertThat(run.detections).flatMap(Detection::afterGaps).map(Gap::process).containsExactly("b");
  }

  @Test
  void aPairNamesNoTailThatTheStoresStillHave() {
    open("n@a >= n@b");
    at(1, 10).gauge("n").set(1);
    at(0, 20).gauge("n").set(1);
    all.forEach(run::ship);
    at(0, 30).flag("up").set(true);
    ScriptedProbe lost = all.get(0);
    var losses = List.of(new RunFacts.Loss(lost.id(), "a", "abandoned"));
    run.checker.factsChanged(new RunFacts(1, ROSTER, false, List.of(), List.of(), losses));
    run.checker.storesHold(Map.of(lost.id(), (long) lost.length()));
    IntStream.range(300, 330).forEach(now -> run.sight(now, all.get(1)));

    run.ship(lost);
    IntStream.range(330, 360).forEach(now -> run.sight(now, all.get(1)));

    assertThat(run.detections).map(Detection::afterGaps).containsExactly(List.of());
  }

  private void open(String condition) {
    run = new ScriptedRun(condition);
    run.finishedMicros = 50L;
    all = ROSTER.stream().map(run::openLive).toList();
  }

  private Probe at(int process, long wallMicros) {
    all.get(process).setWall(wallMicros);
    return all.get(process).probe();
  }

  private void finish(List<RunFacts.Loss> losses) {
    all.forEach(run::ship);
    List<RunFacts.Listed> listed =
        IntStream.range(0, all.size())
            .mapToObj(
                i -> new RunFacts.Listed(all.get(i).id(), ROSTER.get(i), all.get(i).length(), 0))
            .toList();
    run.finishAsListed(listed, losses);
    run.settle();
  }

  private void endAll() {
    all.forEach(each -> each.setWall(1_000));
    run.finish(List.of(), all.toArray(ScriptedProbe[]::new));
    all.forEach(run::ship);
    run.settle();
  }
}
