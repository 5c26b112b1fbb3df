package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watches that are known to be slow take turns: none holds up another. Work is counted. */
class CostlyWatchesTest {
  private static final String CHEAP = "ping[$k]@bystander";
  private static final int PINGS = 30;

  /** Some tens of milliseconds. */
  private static final long MOST_EFFORT_PER_PING = 10_000_000;

  private final ScriptedRun run = new ScriptedRun(64 << 20, CHEAP);
  private final ScriptedProbe bystander = run.open("bystander");
  private final List<ScriptedProbe> all = new ArrayList<>();
  private final Random random = new Random(1);
  private long wallMicros;

  @Test
  void aCountOverGroupsThatNeverTalk() {
    List<List<ScriptedProbe>> groups =
        IntStream.range(0, 8).mapToObj(g -> open("p" + g + "-", 5)).toList();
    ScriptedProbe last = open("q", 1).get(0);
    for (int turn = 0; turn < 2_000; turn++) {
      for (List<ScriptedProbe> group : groups) {
        holdAndHandOver("up", group.get(turn % 5), group.get((turn + 1) % 5));
      }
    }
    groups.forEach(group -> send(group.get(0), last));
    last.probe().flag("done").set(true);
    assertHoldsUpNoOther("AT LEAST 8 up@p* AND done@q0");
  }

  @Test
  void manyVariablesWhoseFlagsNeverAllOverlap() {
    List<ScriptedProbe> processes = open("p", 40);
    for (ScriptedProbe process : open("silent", 40)) {
      IntStream.range(0, 1_000).forEach(key -> process.probe().keyedFlag("warm-up").mark(key));
      for (int flag = 0; flag < 8; flag++) {
        now(process).probe().flag("f" + flag).set(true);
      }
    }
    // Any two of the last three flags overlap at some time, but never all three.
    for (int turn = 0; turn < 80; turn++) {
      ScriptedProbe holder = processes.get(turn % 40);
      holder.probe().flag("f" + (8 + turn % 3)).set(true);
      holder.probe().flag("f" + (8 + (turn + 1) % 3)).set(true);
      holder.probe().flag("f" + (8 + turn % 3)).set(false);
      holder.probe().flag("f" + (8 + (turn + 1) % 3)).set(false);
      send(holder, processes.get((turn + 1) % 40));
    }
    assertHoldsUpNoOther(joined(11, "f%1$s@$v%1$s"));
  }

  @Test
  void twoCountsOverHundredsOfProcesses() {
    List<ScriptedProbe> processes = open("p", 400);
    for (int turn = 0; turn < 20_000; turn++) {
      holdAndHandOver(
          random.nextBoolean() ? "read" : "write",
          processes.get(turn % 400),
          processes.get((turn + 1) % 400));
    }
    assertHoldsUpNoOther("AT LEAST 1 read@p* AND AT LEAST 1 write@p*");
  }

  @Test
  void aKeyedCountBesideAnotherKey() {
    List<ScriptedProbe> processes = open("p", 50);
    for (int turn = 0; turn < 10_000; turn++) {
      now(any(processes)).probe().keyedFlag("lock").mark(random.nextInt(100));
      now(any(processes)).probe().keyedFlag("job").mark(turn);
    }
    run.clocks = new Clocks(50_000, List.of());
    assertHoldsUpNoOther("AT LEAST 5 lock[$k]@p* AND job[$j]@$a WITHIN 1ms");
  }

  @Test
  void aCountOfAbsencesOverAStandbyThatKeepsRestarting() {
    List<ScriptedProbe> processes = open("p", 3);
    processes.get(0).probe().flag("up").set(true);
    for (int turn = 0; turn < 5_000; turn++) {
      ScriptedProbe next = processes.get((turn + 1) % 2);
      now(next).probe().flag("up").set(true);
      send(next, now(processes.get(turn % 2)));
      processes.get(turn % 2).probe().flag("up").set(false);
      now(processes.get(2)).restart();
    }
    assertHoldsUpNoOther("AT LEAST 3 NOT up@p* FOR 1ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AT LEAST 101 permit[$k]@p*", "AT LEAST 101 HOLDS permit[$k]@p*"})
  void aLargeSemaphoreThatIsAlwaysFull(String watch) {
    List<ScriptedProbe> idle = new ArrayList<>(open("p", 300));
    List<ScriptedProbe> holders = new ArrayList<>();
    for (int turn = 0; turn < 20_000; turn++) {
      ScriptedProbe next = idle.remove(random.nextInt(idle.size()));
      if (holders.size() == 100) {
        ScriptedProbe last = holders.remove(random.nextInt(100));
        now(last).probe().keyedFlag("permit").set(1, false);
        send(last, now(next));
        idle.add(last);
      }
      now(next).probe().keyedFlag("permit").set(1, true);
      holders.add(next);
    }
    assertHoldsUpNoOther(watch);
  }

  @Test
  void manyGaugesWhoseRangesOverlap() {
    List<ScriptedProbe> processes = open("p", 400);
    for (int turn = 0; turn < 20_000; turn++) {
      now(any(processes)).probe().gauge("term").set(turn);
    }
    assertHoldsUpNoOther("term@$a = term@$b");
  }

  /** A watch that has slept has a turn now and then, and those turns may not all fit one step. */
  @Test
  void thousandsOfIdleWatchesLeaveTheCheckerLevel() {
    List<ScriptedProbe> processes = open("p", 2);
    for (int i = 0; i < 2_000; i++) {
      add("AT LEAST 2 lock" + i + "[$k]@p*");
      for (ScriptedProbe process : processes) {
        process.probe().keyedFlag("lock" + i).mark(1);
      }
    }
    run.checker.resize(1 << 20);
    shipAll();

    assertThat(IntStream.range(0, 200).anyMatch(step -> !run.checker.step(step * 100_000_000L)))
        .as("it has nothing more to do at once")
        .isTrue();
  }

  private void assertHoldsUpNoOther(String costly) {
    add(costly);
    shipAll();
    for (int ping = 1; ping <= PINGS; ping++) {
      bystander.probe().keyedFlag("ping").mark(ping);
      run.ship(bystander);
      long before = run.checker.effort();
      for (int steps = 0;
          run.detections.stream().filter(d -> d.watch().equals(CHEAP)).count() < ping;
          steps++) {
        assertThat(steps).as("steps until a detection").isLessThan(20);
        run.checker.step(1_000 * (wallMicros += 10_000));
      }
      assertThat(run.checker.effort() - before).isLessThan(MOST_EFFORT_PER_PING);
    }
  }

  private void add(String watch) {
    run.checker.addWatch(new WatchSpec(watch, watch, null));
  }

  private void shipAll() {
    run.goBy(run.clocks);
    all.forEach(process -> run.ship(process));
  }

  private List<ScriptedProbe> open(String prefix, int count) {
    List<ScriptedProbe> opened =
        IntStream.range(0, count).mapToObj(i -> run.openLive(prefix + i, "host" + i % 4)).toList();
    all.addAll(opened);
    return opened;
  }

  private void holdAndHandOver(String flag, ScriptedProbe holder, ScriptedProbe next) {
    now(holder).probe().flag(flag).set(true);
    now(holder).probe().flag(flag).set(false);
    send(holder, now(next));
  }

  private ScriptedProbe now(ScriptedProbe process) {
    wallMicros += 1_000;
    process.setWall(wallMicros);
    return process;
  }

  private ScriptedProbe any(List<ScriptedProbe> processes) {
    return processes.get(random.nextInt(processes.size()));
  }

  private static String joined(int count, String term) {
    return IntStream.range(0, count).mapToObj(term::formatted).collect(Collectors.joining(" AND "));
  }
}
