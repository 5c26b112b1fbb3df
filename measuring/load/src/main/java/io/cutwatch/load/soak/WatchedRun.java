package io.cutwatch.load.soak;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.Timing;
import io.cutwatch.load.rig.Product;
import io.cutwatch.load.rig.Progress;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Service;
import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One copy of the service in a {@link Trial}: its run in the cluster, and its answers. */
final class WatchedRun implements AutoCloseable {
  private static final long POLL_MS = 250;
  private static final Duration VERDICT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(30);
  private static final int PAGE = 2_000;

  final String name = "soak-" + UUID.randomUUID().toString().substring(0, 13);
  final Service service;
  final Workload workload;
  final Scorecard scorecard;
  private final Rig rig;
  private final Debugger debugger;
  private final Layout layout;
  private final Stages stages = new Stages();
  private @Nullable Subscription live;
  private boolean awaitsRoster;

  WatchedRun(Rig rig, Service service, Workload workload) {
    this.rig = rig;
    this.service = service;
    this.workload = workload;
    debugger = rig.debugger();
    layout = Layouts.of(workload);
    scorecard = new Scorecard(layout.plants());
  }

  void startWithNoWatches() {
    debugger.startRun(name, new RunStart(null, rig.shippers(), List.of(), true));
  }

  void start(Setup setup, Consumer<Reported> listener) {
    List<WatchSpec> specs = new ArrayList<>();
    layout
        .watches()
        .forEach((watch, condition) -> specs.add(new WatchSpec(watch, condition, null)));
    // ALL holds trimming back until the roster is known. Later processes are checked without being
    // on it.
    awaitsRoster = layout.grows() && setup.retention() == null;
    List<String> roster = awaitsRoster ? null : layout.roster();
    debugger.startRun(
        name,
        new RunStart(roster, rig.shippers(), specs, true)
            .withSpread(setup.spread())
            .retaining(setup.retention())
            .detectingWithin(setup.delayBudget())
            .tolerating(setup.clockTolerance()));
    Consumer<Reported> scoring = this::receive;
    live = debugger.follow(name, 0, scoring.andThen(listener));
  }

  private void receive(Reported detection) {
    long arrivalMicros = Mark.nowMicros();
    scorecard.reported(detection, arrivalMicros);
    stages.arrived(detection.detection(), arrivalMicros);
  }

  Progress sample() throws IOException {
    return recorded(service.sample());
  }

  Progress stop() throws IOException {
    return recorded(service.stop());
  }

  private Progress recorded(Progress progress) {
    scorecard.record(progress.marks());
    return progress;
  }

  /** Another build may have none to give. */
  List<Timing> timings() {
    return Product.chosen().isPresent() ? List.of() : debugger.timings(name);
  }

  Map<String, List<Delay>> stagesOf(List<Timing> timings) {
    return stages.of(timings);
  }

  void finish() {
    List<String> roster = new ArrayList<>(layout.roster());
    roster.addAll(scorecard.latecomers());
    boolean rosterIsKnown = live != null && !awaitsRoster;
    debugger.finishRun(name, RunFinish.of(rosterIsKnown ? null : roster));
  }

  void awaitVerdicts() {
    debugger.awaitVerdicts(name, VERDICT_TIMEOUT);
  }

  /** Returns once the subscriber has all of the report's detections. */
  Report finalReport() throws InterruptedException {
    Report report = debugger.report(name, 1);
    Subscription stream = Objects.requireNonNull(live);
    long deadline = System.nanoTime() + STREAM_TIMEOUT.toNanos();
    while (stream.lastSequence() < report.lastSequence()) {
      if (stream.ended().isDone() || System.nanoTime() - deadline > 0) {
        throw new DebuggerException(
            "the subscriber got %d of %d detections"
                .formatted(stream.lastSequence(), report.lastSequence()));
      }
      Thread.sleep(POLL_MS);
    }
    stream.close();
    return report;
  }

  Answers answers(Report report, List<Address> nodesUp) {
    long lastSequence =
        report.settled() ? Long.MAX_VALUE : Objects.requireNonNull(live).lastSequence();
    nodesUp.parallelStream().forEach(node -> compare(node, lastSequence));
    return scorecard.finish(layout.watches().keySet(), report);
  }

  private void compare(Address node, long lastSequence) {
    try (Debugger one = rig.debuggerAt(node)) {
      List<Reported> kept = new ArrayList<>();
      for (List<Reported> page = one.detections(name, null, 0, PAGE);
          !page.isEmpty();
          page = one.detections(name, null, kept.get(kept.size() - 1).sequence(), PAGE)) {
        kept.addAll(page);
      }
      kept.removeIf(detection -> detection.sequence() > lastSequence);
      scorecard.compareWithFinal(kept);
    }
  }

  long historyBytes() {
    return debugger.histories(name).stream().mapToLong(StoredHistory::length).sum();
  }

  @Override
  public void close() {
    if (live != null) {
      live.close();
    }
  }
}
