package io.cutwatch.opentelemetry;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs processes under the real Java agent. */
@Timeout(180)
@Tag("slow")
class AgentTest {
  private static final List<WatchSpec> WATCHES =
      List.of(
          new WatchSpec("ordered", "ordered@giver AND ordered@taker", null),
          new WatchSpec("overlapping", "overlapping@giver AND overlapping@taker", null),
          new WatchSpec("end", "end@taker", null));

  /** The agent is to send nothing anywhere, and to look nothing up about its host. */
  private static final List<String> OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-Xshare:off",
          "-Dotel.javaagent.logging=none",
          "-Dotel.traces.exporter=none",
          "-Dotel.metrics.exporter=none",
          "-Dotel.logs.exporter=none",
          "-Dotel.java.enabled.resource.providers=none");

  private static Path extension;

  private final List<Process> started = new ArrayList<>();

  /** The build makes the jar only after the tests. */
  @BeforeAll
  static void packTheExtension(@TempDir Path directory) {
    extension = directory.resolve("extension.jar");
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    assertThat(jar.run(System.out, System.err, "cf", "" + extension, "-C", "target/classes", "."))
        .isZero();
  }

  @AfterEach
  void endProcesses() {
    started.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @ValueSource(strings = {"newest", "oldest"})
  void theAgentStampsAcceptsAndCounts(String agent) throws Exception {
    try (TestRun run = TestRun.start(WATCHES)) {
      Process taker = start(run, agent, extension.toString(), "taker");
      String port = taker.inputReader().readLine();
      AgentProgram.call(Integer.parseInt(port));
      assertSucceeds(start(run, agent, extension.toString(), "giver", port));
      AgentProgram.call(Integer.parseInt(port));
      taker.getOutputStream().close();
      assertSucceeds(taker);

      Map<String, WatchReport> watches =
          run.finish().watches().stream().collect(toMap(WatchReport::name, watch -> watch));
      assertThat(watches.get("ordered").verdict()).isEqualTo(Verdict.NEVER_HELD);
      assertThat(watches.get("overlapping").verdict()).isEqualTo(Verdict.DETECTED);
      assertThat(watches.get("end").detections().get(0).detection().cut().get(0).unstamped())
          .as("the two calls from this JVM, before and after the probe was attached")
          .isEqualTo(2);
    }
  }

  /** The consumer's program is given a stamp from after the giver's release. */
  @ParameterizedTest
  @CsvSource({
    "reader, false, INCOMPLETE",
    "reader, true, DETECTED",
    "copier, false, NEVER_HELD",
    "copier, true, DETECTED"
  })
  void aKafkaBatchRaisesNoFalseAlarmAndHidesNoOverlapInRealTime(
      String consumer, boolean giverHoldsAgain, Verdict verdict) throws Exception {
    WatchSpec both = new WatchSpec("both", "holds@giver AND holds@" + consumer, null);
    try (TestRun run = TestRun.start(List.of(both))) {
      Probe giver = run.probe("giver");
      giver.flag("holds").set(true);
      giver.flag("holds").set(false);
      String grant = giver.stampText();
      giver.flag("holds").set(giverHoldsAgain);
      assertSucceeds(start(run, "newest", extension.toString(), consumer, grant));
      giver.flag("holds").set(false);
      assertThat(run.finish().verdict()).isEqualTo(verdict);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"newest", "oldest"})
  void aPublicationLeavesNoDoubt(String agent) throws Exception {
    WatchSpec both = new WatchSpec("both", "holds@giver AND holds@publisher", null);
    try (TestRun run = TestRun.start(List.of(both))) {
      run.probe("giver").flag("holds").set(true);
      run.probe("giver").flag("holds").set(false);
      assertSucceeds(start(run, agent, extension.toString(), "publisher"));
      assertThat(run.finish().verdict()).isEqualTo(Verdict.DETECTED);
    }
  }

  @Test
  void aStampThatArrivesBeforeTheProbeIsAttachedIsADoubt() throws Exception {
    WatchSpec both = new WatchSpec("both", "holds@giver AND holds@late", null);
    try (TestRun run = TestRun.start(List.of(both))) {
      Probe giver = run.probe("giver");
      giver.flag("holds").set(true);
      giver.flag("holds").set(false);
      assertSucceeds(start(run, "newest", extension.toString(), "late", giver.stampText()));
      assertThat(run.finish().verdict()).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void anAgentThatWouldStampNothingIsRefused() throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      Process attaching = start(run, "newest", "", "giver", "0");
      Process ignored = start(run, "newest", "", "own-propagator");
      assertThat(errorsOf(attaching)).contains("has not loaded the extension", AgentStamps.SET_UP);
      assertThat(errorsOf(ignored)).contains("ignores this propagator", AgentStamps.SET_UP);
    }
  }

  @Test
  void attachingWithNoAgentIsRefused() {
    try (TestRun run = TestRun.start(List.of())) {
      assertThatThrownBy(() -> AgentStamps.attach(run.probe("p")))
          .hasMessageContaining("no agent is running");
    }
  }

  private Process start(TestRun run, String agent, String extensions, String... arguments)
      throws IOException {
    ProcessBuilder java =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-javaagent:target/agents/" + agent + ".jar",
            "-Dotel.javaagent.extensions=" + extensions,
            "-cp",
            System.getProperty("java.class.path"));
    java.command().addAll(OPTIONS);
    java.command().add(AgentProgram.class.getName());
    java.command().addAll(List.of(arguments));
    java.environment().putAll(run.environment(arguments[0]));
    Process process = java.start();
    started.add(process);
    return process;
  }

  private static void assertSucceeds(Process process) throws Exception {
    String errors = errorsOf(process);
    assertThat(process.waitFor()).as(errors).isZero();
  }

  private static String errorsOf(Process process) {
    return String.join("\n", process.errorReader().lines().toList());
  }
}
