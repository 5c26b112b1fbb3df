package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches whose choices of processes are far too many to try one by one. */
@Tag("slow")
class ManyHoldersTest {
  private static String variables(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "permit@$p" + i)
        .collect(Collectors.joining(" AND "));
  }

  @ParameterizedTest
  @CsvSource({"10, 20, 60", "2, 600, 3000", "31, 64, 300"})
  void aCorrectSemaphoreNeverHolds(int permits, int clients, int holds) {
    var run = new ScriptedRun(variables(permits + 1), "AT LEAST " + (permits + 1) + " permit@*");
    finish(run, semaphore(run, permits, clients, holds, false));
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions).hasSize(2).allMatch(end -> end.gaps().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"10, 20, 60", "300, 600, 1000"})
  void onePermitTooManyIsCountedOnce(int permits, int clients, int holds) {
    var run = new ScriptedRun("AT LEAST " + (permits + 1) + " permit@*");
    finish(run, semaphore(run, permits, clients, holds, true));
    assertThat(run.detections).singleElement().matches(found -> found.cut().size() == permits + 1);
  }

  @Test
  void onePermitTooManyIsFoundByElevenVariables() {
    var run = new ScriptedRun(variables(11));
    finish(run, semaphore(run, 10, 20, 60, true));
    assertThat(run.detections).singleElement().matches(found -> found.cut().size() == 11);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void interchangeableKeysAreNotTriedInEveryOrder(boolean oneProcess, boolean tooMany) {
    int variables = oneProcess ? 21 : 16;
    List<String> conjuncts = new ArrayList<>();
    for (int i = 0; i < variables; i++) {
      conjuncts.add("slot[$k" + i + "]@" + (oneProcess ? "p0" : "$p" + i));
      for (int j = 0; j < i; j++) {
        conjuncts.add("$k" + i + " != $k" + j);
      }
    }
    var run = new ScriptedRun(String.join(" AND ", conjuncts));
    List<ScriptedProbe> probes = new ArrayList<>();
    for (int i = 0; i < (tooMany ? variables : variables - 1); i++) {
      if (i == 0 || !oneProcess) {
        probes.add(run.open("p" + i));
      }
      probes.get(probes.size() - 1).probe().keyedFlag("slot").set("" + i, true);
    }
    finish(run, probes);
    assertThat(run.detections).hasSize(tooMany ? 1 : 0);
    assertThat(run.conclusions).map(Conclusion::gaps).containsExactly(List.of());
  }

  /** A server hands out the permits. Its clients' releases reach it before the next grant. */
  private static List<ScriptedProbe> semaphore(
      ScriptedRun run, int permits, int clients, int holds, boolean oneTooMany) {
    var random = new Random(1);
    ScriptedProbe server = run.open("server");
    List<ScriptedProbe> idle = new ArrayList<>();
    IntStream.range(0, clients).forEach(i -> idle.add(run.open("client-" + i)));
    List<ScriptedProbe> all = new ArrayList<>(idle);
    List<ScriptedProbe> holders = new ArrayList<>();
    for (int hold = 1; hold <= holds; hold++) {
      if (holders.size() == permits && !(oneTooMany && hold == holds)) {
        ScriptedProbe leaving = holders.remove(random.nextInt(permits));
        leaving.probe().flag("permit").set(false);
        send(leaving, server);
        idle.add(leaving);
      }
      ScriptedProbe next = idle.remove(random.nextInt(idle.size()));
      send(server, next);
      next.probe().flag("permit").set(true);
      holders.add(next);
    }
    all.add(server);
    return all;
  }

  @Test
  void aWatchWithEndlessWorkSilencesNoOtherAndCanBeRemoved() {
    String hard =
        IntStream.range(0, 12)
                .mapToObj(i -> "held[$k" + i + "]@a")
                .collect(Collectors.joining(" AND "))
            + " AND NOT held[0]@a AND held[0]@a";
    var run = new ScriptedRun(hard, "late@a");
    ScriptedProbe a = run.open("a");
    a.probe().flag("late");
    IntStream.range(0, 40).forEach(key -> a.probe().keyedFlag("held").set("" + key, true));
    run.ship(a);
    IntStream.range(0, 10).forEach(step -> run.checker.step(step * 100_000_000L));
    a.probe().flag("late").set(true);
    run.ship(a);
    IntStream.range(10, 20)
        .forEach(step -> assertThat(run.checker.step(step * 100_000_000L)).isTrue());
    assertThat(run.detections).map(Detection::watch).containsExactly("late@a");
    run.checker.removeWatch(hard);
    assertThat(run.conclude(a).gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tenRollingRestartsOf600ProcessesWithEmptySpoolsAreDecided(boolean allWait) {
    var run = new ScriptedRun("ALL waiting@worker-*");
    ScriptedProbe hub = run.open("hub");
    List<ScriptedProbe> all = new ArrayList<>(List.of(hub));
    ScriptedProbe[] workers = new ScriptedProbe[600];
    for (int generation = 0; generation <= 10; generation++) {
      for (int i = 0; i < workers.length; i++) {
        if (workers[i] != null) {
          workers[i].probe().close();
          run.ship(workers[i]);
        }
        workers[i] = run.open("worker-" + i);
        all.add(workers[i]);
        send(hub, workers[i]);
        workers[i].probe().flag("waiting").set(true);
        workers[i].probe().flag("waiting").set(false);
        send(workers[i], hub);
      }
      run.ship(hub);
      run.ship(workers);
      run.settle();
    }
    for (int i = allWait ? 0 : 1; i < workers.length; i++) {
      send(hub, workers[i]);
      workers[i].probe().flag("waiting").set(true);
    }
    finish(run, all);
    assertThat(run.conclusions)
        .map(end -> end.gaps().stream().map(Gap::reason).toList())
        .containsExactly(allWait ? List.of(OpenLimitsTest.UNREPORTED) : List.of());
    assertThat(run.detections)
        .map(found -> found.cut().size())
        .isEqualTo(allWait ? List.of(600) : List.of());
  }

  @Test
  void aLiveCountWaitsOnlyUntilEveryProcessHasBeenSeenPastIt() {
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe[] probes = new ScriptedProbe[3];
    for (int i = 0; i < probes.length; i++) {
      probes[i] = ScriptedProbe.openLive("run", "p" + i, "host", i + 1, StampKind.DIRECT, 0);
    }
    run.ship(probes);
    for (int i = 0; i < probes.length; i++) {
      probes[i].setWall(10 * (i + 1));
      probes[i].probe().flag("up").set(true);
    }
    run.ship(probes[0], probes[2]);
    run.settle();
    assertThat(run.detections).isEmpty();
    run.ship(probes[1]);
    for (ScriptedProbe probe : probes) {
      run.checker.historyGrew(probe.id(), probe.length(), 40);
    }
    run.settle();
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .containsExactly("p0", "p1");
  }

  private static void finish(ScriptedRun run, List<ScriptedProbe> probes) {
    ScriptedProbe[] all = probes.toArray(ScriptedProbe[]::new);
    run.finish(List.of(), all);
    run.ship(all);
    run.settle();
  }
}
