package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks of a wide cut cost a few units of effort for each entry, however long the run. */
class WideCutTest {
  private static final int PROCESSES = 200;
  private static final int ENTRIES = PROCESSES * PROCESSES;

  private final ScriptedRun run = new ScriptedRun(64 << 20);
  private final Random random = new Random(1);
  private final ScriptedProbe[] probes =
      IntStream.range(0, PROCESSES)
          .mapToObj(i -> run.open("w-%03d".formatted(i)))
          .toArray(ScriptedProbe[]::new);

  @Test
  void theStartsShareOneSweep() {
    talk(0, PROCESSES, 200_000);
    assertThat(cutWithin(9 * ENTRIES)).allMatch(entry -> entry.clock().size() == PROCESSES);
  }

  @Test
  void aProcessThatFellSilentLongAgoIsFoundByItsWitness() {
    talk(0, PROCESSES, 10_000);
    talk(10, PROCESSES, 200_000);
    assertThat(cutWithin(9 * ENTRIES)).allMatch(entry -> entry.clock().containsKey("w-000"));
  }

  @Test
  void groupsThatNeverTalkAreNotSweptBackToTheirBeginning() {
    for (int first = 0; first < PROCESSES; first += 10) {
      talk(first, first + 10, 40_000);
    }
    assertThat(cutWithin(30 * ENTRIES)).allMatch(entry -> entry.clock().size() == 10);
  }

  @Test
  void whatLiesBetweenDistantStartsIsSkipped() {
    talk(0, PROCESSES, 10_000);
    probes[0].probe().flag("up").set(true);
    talk(0, PROCESSES, 400_000);
    assertThat(cutWithin(9 * ENTRIES)).allMatch(entry -> entry.clock().size() == PROCESSES);
  }

  @Test
  void startsThatAreAllFarApartEachCostOneShortSweep() {
    talk(0, PROCESSES, 10_000);
    for (ScriptedProbe probe : probes) {
      talk(0, PROCESSES, 10_000);
      probe.probe().flag("up").set(true);
    }
    assertThat(cutWithin(150 * ENTRIES)).allMatch(entry -> entry.clock().size() == PROCESSES);
  }

  @Test
  void withTooManyMessagesOnTheirWayEachStartGetsACone() {
    int senders = PROCESSES / 2;
    int rounds = 2_000;
    List<byte[]> stamps = new ArrayList<>();
    for (int i = 0; i < rounds * senders; i++) {
      probes[i % senders].probe().flag("busy").set(i / senders % 2 == 0);
      stamps.add(probes[i % senders].probe().stamp());
    }
    // This puts every receive after every send in Lamport time.
    probes[0].probe().flag("busy").set(true);
    for (int i = senders; i < PROCESSES; i++) {
      send(probes[0], probes[i]);
    }
    for (int i = 0; i < stamps.size(); i++) {
      probes[senders + i / senders % senders].probe().accept(stamps.get(i));
    }
    List<CutEntry> cut = cutWithin(1_000 * ENTRIES);
    assertThat(cut.subList(0, senders)).allMatch(entry -> entry.clock().size() == 1);
    for (int i = senders; i < PROCESSES; i++) {
      long lastRound = rounds - PROCESSES + i + 1L;
      assertThat(cut.get(i).clock()).hasSize(senders + 1).containsEntry("w-042", lastRound);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALL up[1]@*", "ALL up[$k]@*", "AT LEAST 200 up[$k]@*"})
  void aLongSweepHoldsUpNoOtherWatch(String condition) {
    run.checker.addWatch(new WatchSpec("wide", condition, null));
    run.checker.addWatch(new WatchSpec("alarm", "alarm@w-000 AND alarm@w-001", null));
    run.goBy(Clocks.EXACT);
    for (ScriptedProbe probe : probes) {
      talk(0, PROCESSES, 2_000);
      run.ship(probes);
      run.settle();
      probe.probe().keyedFlag("up").set(1, true);
    }
    talk(0, PROCESSES, 10_000);
    run.ship(probes);
    run.stepWithoutTime();
    for (ScriptedProbe probe : probes) {
      probe.probe().keyedFlag("up").set(1, false);
      probe.probe().flag("alarm").set(true);
    }
    run.ship(probes);
    run.settle();
    run.finish(List.of(), probes);
    run.ship(probes);
    run.settle();
    run.checker.addWatch(new WatchSpec("afterwards", "ALL up[1]@*", null));
    run.settle();

    assertThat(run.detections).map(Detection::watch).containsExactly("alarm", "wide", "afterwards");
    assertThat(run.detections.get(1).cut())
        .map(CutEntry::clock)
        .isEqualTo(run.detections.get(2).cut().stream().map(CutEntry::clock).toList());
  }

  private void talk(int from, int to, int messages) {
    for (int i = 0; i < messages; i++) {
      ScriptedProbe sender = probes[random.nextInt(from, to)];
      if (i % 4 == 0) {
        sender.probe().flag("busy").set(random.nextBoolean());
      }
      send(sender, probes[random.nextInt(from, to)]);
    }
  }

  private List<CutEntry> cutWithin(long effort) {
    for (ScriptedProbe probe : probes) {
      probe.probe().flag("up").set(true);
    }
    run.finish(List.of(), probes);
    run.ship(probes);
    run.settle();
    long before = run.checker.effort();
    run.checker.addWatch(new WatchSpec("all", "ALL up@*", null));
    run.settle();
    assertThat(run.checker.effort() - before).isLessThan(effort);
    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut()).hasSize(PROCESSES).noneMatch(CutEntry::clockIsBound);
    return run.detections.get(0).cut();
  }
}
