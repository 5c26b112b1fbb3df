package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.STAYS_UP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * The Python program {@code permits.py} and its watches, which count and constrain. A copy of one
 * is removed while the faults go on.
 */
final class Permits implements Companion {
  private static final String COPIED = "two-permits";
  private static final String REMOVED = "removed-permits";

  private final Stage stage;
  private final FutureTask<Long> removal;
  private @Nullable Process program;

  Permits(Stage stage) {
    this.stage = stage;
    stage.roster.addAll(List.of("py-x", "py-y", "py-z"));
    double seconds = 4 + 8 * stage.random.nextDouble();
    removal = new FutureTask<>(() -> removeAfter(seconds));
  }

  @Override
  public void runStarted() throws Exception {
    Path root = Path.of(System.getProperty("audit.root"));
    List<String> python =
        List.of(
            "env",
            "PYTHONPATH=" + root.resolve("clients/python"),
            "python3",
            "-B",
            root.resolve("testing/audit/permits.py").toString());
    program = stage.hosts.get(0).run(python);
    stage.afterwards(program::destroyForcibly);
    JsonNode conditions = nextLine();
    List<Map<String, Object>> watches = new ArrayList<>();
    conditions.forEachEntry((name, text) -> watches.add(Map.of("name", name, "condition", text)));
    watches.add(Map.of("name", REMOVED, "condition", conditions.path(COPIED)));
    stage.cluster.change("watches", watches);
    new Thread(removal, "removal").start();
    stage.afterwards(() -> removal.cancel(true));
  }

  @Override
  public void beforeFinish() throws Exception {
    stage.expected.removedAtSequence.put(REMOVED, removal.get());
    requireNonNull(program).getOutputStream().close();
    JsonNode planted = nextLine();
    stage.findings.require(program.waitFor() == 0, STAYS_UP, "permits.py");
    planted.forEachEntry(this::expect);
    expect(REMOVED, planted.path(COPIED));
  }

  /** Returns the sequence number of the run's last detection, once the watch is gone. */
  private long removeAfter(double seconds) throws Exception {
    Time.pass(seconds);
    stage.cluster.delete("watches?watch=" + REMOVED);
    return stage.cluster.lastSequence();
  }

  private void expect(String watch, JsonNode planted) {
    BitSet keys = new BitSet();
    planted.forEach(key -> keys.set(key.asInt()));
    stage.expected.plants.put(watch, new Expectations.Plants(keys, key -> 1));
  }

  private JsonNode nextLine() throws IOException {
    return Http.JSON.readTree(requireNonNull(program).inputReader(UTF_8).readLine());
  }
}
