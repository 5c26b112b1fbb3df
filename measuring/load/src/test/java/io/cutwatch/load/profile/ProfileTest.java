package io.cutwatch.load.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileTest {
  private static ThreadCounters.Reading thread(String name, int userTicks, int systemTicks) {
    return ThreadCounters.parse(
        "7 (%s) S 1 1 1 0 -1 64 9 0 0 0 %d %d 0 0 20".formatted(name, userTicks, systemTicks),
        "1 500000000 10");
  }

  @ParameterizedTest
  @CsvSource({
    "GC Thread#12,GC Thread",
    "ForkJoinPool-1-,ForkJoinPool",
    "C2 CompilerThre,C2 CompilerThre",
    "G1 Refine#0,G1 Refine",
    "dbcb41f0a9e2@gr,ratis",
    "odd) (name,odd) (name"
  })
  void threadsThatDoTheSameWorkHaveOneRole(String name, String role) {
    assertThat(thread(name, 250, 50))
        .isEqualTo(new ThreadCounters.Reading(role, new Effort(2.5, 0.5, 0.5, 10)));
  }

  @Test
  void theTimeOfThreadsThatBeganOrEndedIsCounted() {
    var before =
        new ThreadCounters(
            new Effort(3, 0, 0, 0),
            Map.of(1L, thread("store-1", 100, 0), 2L, thread("short", 200, 0)));
    var after =
        new ThreadCounters(
            new Effort(10, 0, 0, 0),
            Map.of(1L, thread("store-1", 300, 0), 3L, thread("store-2", 100, 0)));
    assertThat(after.since(before))
        .isEqualTo(
            Map.of(
                "store", new Effort(3, 0, 0.5, 10), ThreadCounters.ENDED, new Effort(4, 0, 0, 0)));
  }

  @Test
  void interruptsCountAsTheKernel() {
    assertThat(MachineCounters.parse("cpu  100 100 300 400 500 600 700 800 0 0"))
        .isEqualTo(new MachineCounters(2, 16, 5, 8, 4));
  }

  @Test
  void samplesDivideTheKernelsCountAndOnlyBusyThreadsWaitsAreShown() {
    var stacks = new Stacks();
    List<String> search =
        List.of("java.util.Arrays.fill", "io.cutwatch.checker.causality.Cone.add");
    stacks.addSample("checker", search);
    stacks.addSample("checker", search);
    stacks.addSample("checker", List.of("io.cutwatch.checker.match.keys.Turns.add"));
    stacks.addWait("checker", List.of("sun.Unsafe.park", "io.cutwatch.node.Batch.await"), false, 4);
    stacks.addWait("checker", List.of("io.cutwatch.store.Log.sync"), true, 1);
    stacks.addWait("timer", List.of("io.cutwatch.node.Timer.sleep"), false, 10);
    var threads = Map.of("checker", new Effort(30, 10, 2, 100), "timer", Effort.NONE);
    var machine =
        new MachineProfile(
            "db1",
            10,
            new MachineCounters(30, 10, 0, 0, 40),
            List.of(new MachineProfile.Node("db1:7400", threads, stacks)),
            0,
            Map.of());
    assertThat(TimeTables.of(List.of(machine), 1e6, Map.of(), 0).lines())
        .contains(
            "| db1 | 1 | 0 | 3.00 | 1.00 | 0.00 | 0.00 | 4.00 |",
            "| node db1:7400 | 3.00 | 1.00 | 0.20 | 0.10 | 10 |",
            "| checker | checker.causality | 2.00 | 2,000 |",
            "| checker | checker.match | 1.00 | 1,000 |",
            "| checker | kernel | 1.00 | 1,000 |",
            "| checker | `Batch.await` | 0.40 |")
        .noneMatch(row -> row.contains("Timer.sleep"));
  }
}
