package io.cutwatch.junit;

import io.cutwatch.api.Report;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.probe.StampKind;
import io.cutwatch.report.TextReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run on a node inside this JVM. {@link Watch} makes one for each test; any other framework can
 * call {@link #start}, {@link #finish} and {@link #close} itself. Thread-safe.
 *
 * <p>The roster is every process named to {@link #probe} or {@link #environment}. A run with none
 * has checked nothing, so its watches are incomplete. A thread's interrupt is kept for it.
 */
public final class TestRun implements AutoCloseable {
  private static final Duration VERDICT_PATIENCE = Duration.ofMinutes(1);
  private static final int DETECTIONS_SHOWN = 10;
  private static final String NOBODY_JOINED =
      "\nNo probe joined this run, so nothing was checked. Probe.open does not join it: take probes"
          + " from @ProbeFor or TestRun.probe, and give a child process TestRun.environment.\n";

  // Stamps are keyed by the run's name, so one left over from another test cannot pass for ours.
  private final String name = "test-" + UUID.randomUUID();
  private final Path directory;
  private final @Nullable StampKind stamps;
  private final EmbeddedNode node;
  private final Map<String, Probe> probes = new HashMap<>();
  private final Set<String> roster = new LinkedHashSet<>();
  private @Nullable Report report;

  private TestRun(Path directory, @Nullable StampKind stamps) {
    this.directory = directory;
    this.stamps = stamps;
    this.node = EmbeddedNode.shipping(directory.resolve("node"), directory.resolve("spool"), name);
  }

  public static TestRun start(List<WatchSpec> watches) {
    return start(watches, null);
  }

  /**
   * @param stamps null for the probe's default
   */
  public static TestRun start(List<WatchSpec> watches, @Nullable StampKind stamps) {
    return keepingInterrupt(() -> create(watches, stamps));
  }

  private static TestRun create(List<WatchSpec> watches, @Nullable StampKind stamps) {
    TestRun run;
    try {
      run = new TestRun(Files.createTempDirectory("cutwatch-test-"), stamps);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      run.node.startRun(run.name, RunStart.watching(watches));
      return run;
    } catch (RuntimeException e) {
      run.close();
      throw e;
    }
  }

  /** The probe of a process in this JVM: the same one each time. The finish closes it. */
  public synchronized Probe probe(String process) {
    return probes.computeIfAbsent(process, this::open);
  }

  /** Closes a process's probe and opens its successor, whose flags are all false. */
  public synchronized Probe restart(String process) {
    probe(process).close();
    probes.remove(process);
    return probe(process);
  }

  private Probe open(String process) {
    requireUnfinished();
    ProbeBuilder builder = Probe.builder(process).run(name).spool(directory.resolve("spool"));
    Probe probe = keepingInterrupt((stamps == null ? builder : builder.stamps(stamps))::open);
    roster.add(process);
    return probe;
  }

  /**
   * The variables to give a child process, so that the probes which it opens join this run. The
   * child must have ended by the finish.
   *
   * @param processes the names of those probes
   */
  public synchronized Map<String, String> environment(String... processes) {
    requireUnfinished();
    roster.addAll(List.of(processes));
    Map<String, String> variables = new HashMap<>();
    variables.put(ProbeBuilder.RUN_VARIABLE, name);
    variables.put(ProbeBuilder.SPOOL_VARIABLE, directory.resolve("spool").toString());
    if (stamps != null) {
      variables.put(ProbeBuilder.STAMPS_VARIABLE, stamps.toString());
    }
    return variables;
  }

  /** Closes the probes and waits for the verdicts. A later call returns the same report. */
  public synchronized Report finish() {
    if (report == null) {
      report = keepingInterrupt(this::awaitReport);
    }
    return report;
  }

  private Report awaitReport() {
    probes.values().forEach(Probe::close);
    node.finishRun(name, RunFinish.of(roster.isEmpty() ? null : List.copyOf(roster)));
    // If time runs out, the report says incomplete and names what it still waits for.
    node.awaitVerdicts(name, VERDICT_PATIENCE);
    return node.report(name, DETECTIONS_SHOWN);
  }

  /** Finishes the run, and gives its report and each watch's first detection in plain words. */
  public synchronized String explain() {
    StringBuilder text = new StringBuilder(TextReport.of(finish()));
    if (roster.isEmpty()) {
      text.append(NOBODY_JOINED);
    }
    for (WatchReport watch : finish().watches()) {
      if (!watch.detections().isEmpty()) {
        long first = watch.detections().get(0).sequence();
        text.append('\n')
            .append(
                TextReport.of(
                    keepingInterrupt(() -> node.explainDetection(name, first, List.of()))));
      }
    }
    return text.toString();
  }

  private void requireUnfinished() {
    if (report != null) {
      throw new IllegalStateException("the run has finished, so no process can join it");
    }
  }

  /** Stops the node and deletes the run's files. */
  @Override
  public synchronized void close() {
    boolean interrupted = Thread.interrupted();
    try {
      probes.values().forEach(Probe::close);
      node.close();
      Directories.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      restore(interrupted);
    }
  }

  /** A test may leave its thread interrupted, which would end any wait and close any file. */
  private static <T> T keepingInterrupt(Supplier<T> work) {
    boolean interrupted = Thread.interrupted();
    try {
      return work.get();
    } finally {
      restore(interrupted);
    }
  }

  private static void restore(boolean interrupted) {
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
