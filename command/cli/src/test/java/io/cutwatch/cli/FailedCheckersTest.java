package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Report;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.notify.Cursors;
import io.cutwatch.cli.notify.Notifier;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;

/** Every checker of a run fails, as on full disks. What they have committed can still be read. */
@Timeout(120)
class FailedCheckersTest {
  private final ReportOptions options = new ReportOptions();
  private Path spool;
  private EmbeddedNode node;
  private Debugger failing;

  @BeforeEach
  void start(@TempDir Path root) {
    spool = root.resolve("spool");
    node = EmbeddedNode.shipping(root.resolve("node"), spool, "r");
    node.startRun("r", RunStart.watching(List.of(new WatchSpec("bad-state", "bad@a", null))));
    failing =
        (Debugger)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Debugger.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("awaitVerdicts")) {
                    throw new DebuggerException("the checker failed");
                  }
                  return method.invoke(node, arguments);
                });
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  @StdIo
  void aReportShowsTheirDetections(StdOut printed) throws Exception {
    detect();

    assertThat(report()).isEqualTo(ExitStatus.DETECTED);
    assertThat(printed.capturedString()).contains("bad-state");
  }

  @Test
  void withNoneItSaysThatTheDebuggerFailed() throws IOException {
    assertThat(report()).isEqualTo(ExitStatus.FAILED);
  }

  @Test
  @StdIo
  void aFollowerShowsThemToo(StdOut printed) throws Exception {
    assertThat(reportCommand().follow(failing)).isEqualTo(ExitStatus.FAILED);
    detect();

    assertThat(reportCommand().follow(failing)).isEqualTo(ExitStatus.DETECTED);
    assertThat(printed.capturedString()).contains("Detection 1 of bad-state");
  }

  @Test
  @StdIo
  void runStillGivesItsReport(StdOut printed) throws Exception {
    detect();

    assertThat(finishRun(0, null)).isEqualTo(ExitStatus.DETECTED);
    assertThat(printed.capturedString()).contains("bad-state: DETECTED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withNoDetectionRunSaysThatTheDebuggerFailed(int programStatus) throws IOException {
    assertThat(finishRun(programStatus, null)).isEqualTo(ExitStatus.FAILED);
  }

  @Test
  @StdIo
  void runWritesNoExport(StdOut printed, @TempDir Path directory) throws Exception {
    detect();

    assertThat(finishRun(0, directory.resolve("r.cutwatch"))).isEqualTo(ExitStatus.FAILED);
    assertThat(printed.capturedString()).contains("bad-state: DETECTED");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aNotifierDeliversThem() throws Exception {
    detect();
    var notifier = new AtomicReference<Notifier>();
    notifier.set(new Notifier(failing, "r", json -> notifier.get().stop(), Cursors.open(null)));

    assertThat(notifier.get().run()).as("whether the whole job was done").isFalse();
  }

  @Test
  void aNotifierDeliversAndThenFailsIfAWatchWasGivenUp() throws Exception {
    detect();
    node.finishRun("r", RunFinish.of(List.of("a")));
    List<byte[]> delivered = new ArrayList<>();
    var notifier = new Notifier(withAWatchGivenUp(), "r", delivered::add, Cursors.open(null));

    assertThatThrownBy(notifier::run)
        .isInstanceOf(DebuggerException.class)
        .hasMessageContaining("watch big could not be checked: no room");
    assertThat(delivered).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run", "report", "follow"})
  @StdIo
  void theReportIsNotGreenThoughEachWatchHasPassed(
      String name, StdOut printed, @TempDir Path directory) throws Exception {
    node.removeWatch("r", "bad-state");
    node.addWatches("r", List.of(new WatchSpec("reached", "bad@a", null, "detected", null)));
    detect();
    node.finishRun("r", RunFinish.of(null));
    options.junit = directory.resolve("junit.xml");

    int status =
        switch (name) {
          case "run" -> finishRun(0, null);
          case "report" -> report();
          default -> reportCommand().follow(failing);
        };

    assertThat(status).isEqualTo(ExitStatus.FAILED);
    assertThat(options.junit).content().contains("failures=\"0\" errors=\"1\"", "checker failed");
    assertThat(printed.capturedString())
        .contains("ERROR: the checker failed")
        .doesNotContain("All passed");
  }

  private Debugger withAWatchGivenUp() {
    List<Gap> gaps = List.of(Gap.late(Gap.WHOLE_RUN, Gap.UNCHECKED + "no room"));
    var big =
        new WatchReport(
            "big", "up@a", null, Verdict.INCOMPLETE, gaps, List.of(), 0, List.of(), 0, List.of());
    return (Debugger)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Debugger.class},
            (proxy, method, arguments) -> {
              Object answer = method.invoke(node, arguments);
              return answer instanceof Report report
                  ? report.with(List.of(report.watches().get(0), big))
                  : answer;
            });
  }

  private int report() throws IOException {
    return reportCommand().print(failing);
  }

  private ReportCommand reportCommand() {
    var command = new ReportCommand();
    command.run = "r";
    command.wait = Duration.ofMinutes(1);
    command.report = options;
    return command;
  }

  private int finishRun(int programStatus, Path export) throws IOException {
    var command = new RunCommand();
    command.report = options;
    command.exportFile = export;
    return command.finish(
        failing,
        "r",
        null,
        List.of(),
        OptionalInt.of(programStatus),
        ending -> node.recordEnding("r", ending));
  }

  private void detect() throws InterruptedException {
    try (Probe a = Probe.builder("a").run("r").spool(spool).open()) {
      a.flag("bad").set(true);
    }
    while (node.detections("r", null, 0, 1).isEmpty()) {
      Thread.sleep(1);
    }
  }
}
