package io.cutwatch.harness;

import static java.util.Objects.requireNonNull;

import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.probe.StampKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times a workload without Cutwatch and with each kind of stamp, in turn, and prints a row. */
public final class Timing {
  private static final int WARM_UP_ROUNDS = 2;
  private static final int ROUNDS = 3;

  /** Sets up a transport, with no adapter if the probes are null, and times it alone. */
  public interface Workload {
    long nanosFor(int operations, @Nullable Probe client, @Nullable Probe server) throws Exception;
  }

  private Timing() {}

  /** Prints each run's microseconds an operation: without Cutwatch, then for each kind. */
  public static void compare(String name, int operations, Workload workload) throws Exception {
    List<String> without = new ArrayList<>();
    List<String> vector = new ArrayList<>();
    List<String> direct = new ArrayList<>();
    for (int round = 0; round < WARM_UP_ROUNDS + ROUNDS; round++) {
      without.add(micros(workload.nanosFor(operations, null, null), operations));
      vector.add(micros(watched(workload, operations, StampKind.VECTOR), operations));
      direct.add(micros(watched(workload, operations, StampKind.DIRECT), operations));
    }
    System.out.printf("| %s | %s | %s | %s |%n", name, cell(without), cell(vector), cell(direct));
  }

  private static long watched(Workload workload, int operations, StampKind kind) throws Exception {
    WatchSpec watch = new WatchSpec("both", "up@client AND up@server", null);
    try (TestRun run = TestRun.start(List.of(watch), kind);
        Probe client = open(run, "client", kind);
        Probe server = open(run, "server", kind)) {
      // A process that has never changed a flag would have an empty vector clock.
      client.flag("up").set(true);
      server.flag("up").set(true);
      return workload.nanosFor(operations, client, server);
    }
  }

  /** As a program does, since each call of a test's own probe takes a microsecond. */
  private static Probe open(TestRun run, String process, StampKind kind) {
    Map<String, String> variables = run.environment(process);
    return Probe.builder(process)
        .run(requireNonNull(variables.get(ProbeBuilder.RUN_VARIABLE)))
        .spool(Path.of(requireNonNull(variables.get(ProbeBuilder.SPOOL_VARIABLE))))
        .stamps(kind)
        .open();
  }

  private static String micros(long nanos, int operations) {
    double micros = nanos / 1e3 / operations;
    return (micros < 10 ? "%.2f" : "%.0f").formatted(micros);
  }

  private static String cell(List<String> runs) {
    return String.join(", ", runs.subList(WARM_UP_ROUNDS, runs.size()));
  }
}
