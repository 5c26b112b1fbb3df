package io.cutwatch.load.soak;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.Timing;
import io.cutwatch.load.rig.Product;
import io.cutwatch.load.rig.Progress;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Service;
import io.cutwatch.load.rig.Usage;
import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of the service: warm-up, the measured window, the finish, and the check of its answers.
 */
public final class Trial {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long POLL_MS = 250;

  /** How long the load goes on after the window, at most, for the last plants to be found live. */
  private static final Duration LIVE_GRACE = Duration.ofSeconds(30);

  private static final Duration VERDICT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(30);
  private static final int PAGE = 2_000;

  /** Told what happens in a trial. */
  public interface Observer {
    /** How many seconds are to lie between calls of {@link #progressed}; 0 for no calls. */
    default int periodSeconds() {
      return 0;
    }

    default void windowOpened(Snapshot first) throws IOException {}

    /** Counts from the opening of the window. */
    default void secondPassed(int second) throws IOException {}

    /**
     * A period has ended.
     *
     * @param delays all those of the run so far
     * @param unreported how many plants are still to be reported
     */
    default void progressed(Window period, List<Delay> delays, int unreported) throws IOException {}

    /** The service runs on until this returns. */
    default void windowClosed() throws IOException, InterruptedException {}

    /** Called on another thread. */
    default void detected(Reported detection) {}
  }

  /**
   * What came of a run with the library.
   *
   * @param opening the start of the window, as long as the whole of a short run's
   * @param stages how long each stage of the latest detections took
   * @param messages all that were delivered, outside the window too
   * @param historyBytes the length of all histories
   * @param diskBytes how much the nodes' disks grew in all
   * @param nodesDown those that were down at the end, and so could not be asked for detections
   */
  public record Outcome(
      String run,
      Window window,
      Window opening,
      Answers answers,
      List<Delay> delays,
      Map<String, List<Delay>> stages,
      Report report,
      double finishSeconds,
      long messages,
      long historyBytes,
      long diskBytes,
      int nodesDown,
      long accountsLocked,
      Usage finalUsage) {}

  private final Rig rig;
  private final Workload workload;
  private final StampKind stamps;
  private final int perJvm;
  private final int spread;
  private final @Nullable Duration retention;
  private final Service service;
  private final Layout layout;
  private final Scorecard scorecard;
  private final Stages stages = new Stages();
  private @Nullable Window opening;

  public Trial(
      Rig rig,
      Workload workload,
      StampKind stamps,
      int perJvm,
      int spread,
      @Nullable Duration retention) {
    this.retention = retention;
    this.spread = spread;
    this.rig = rig;
    this.workload = workload;
    this.stamps = stamps;
    this.perJvm = perJvm;
    service = rig.service();
    layout = Layouts.of(workload);
    scorecard = new Scorecard(layout.plants());
  }

  /** Runs the same service, and reads the same meters, with no probe. */
  Window runWithoutLibrary() throws IOException, InterruptedException {
    Window window = measure(service.start(workload, null, stamps, perJvm), new Observer() {});
    service.stop();
    return window;
  }

  /**
   * Runs an alternating workload, and returns {@link Progress#phases}. The shippers drain its
   * spools as ever, but it has no watches, since half of its causes go unrecorded.
   */
  List<Long> runInPhases() throws IOException, InterruptedException {
    String run = newRunName();
    Debugger debugger = rig.debugger();
    debugger.startRun(run, new RunStart(null, rig.shippers(), List.of(), true));
    sleepUntil(service.start(workload, run, stamps, perJvm) + workload.windowEndMicros());
    Progress last = service.stop();
    scorecard.record(last.marks());
    debugger.finishRun(run, RunFinish.of(wholeRoster()));
    debugger.awaitVerdicts(run, VERDICT_TIMEOUT);
    debugger.deleteRun(run);
    return last.phases();
  }

  private static String newRunName() {
    return "soak-" + UUID.randomUUID().toString().substring(0, 13);
  }

  private List<String> wholeRoster() {
    List<String> roster = new ArrayList<>(layout.roster());
    roster.addAll(scorecard.latecomers());
    return roster;
  }

  public Outcome run(Observer observer) throws IOException, InterruptedException {
    String run = newRunName();
    Debugger debugger = rig.debugger();
    Map<String, String> watches = layout.watches();
    List<WatchSpec> specs = new ArrayList<>();
    watches.forEach((name, condition) -> specs.add(new WatchSpec(name, condition, null)));
    List<String> roster = layout.grows() ? null : layout.roster();
    long diskBefore = diskBytes(debugger.status());
    debugger.startRun(
        run,
        new RunStart(roster, rig.shippers(), specs, true).withSpread(spread).retaining(retention));

    try (Subscription live = debugger.follow(run, 0, detection -> receive(detection, observer))) {
      Window window = measure(service.start(workload, run, stamps, perJvm), observer);
      awaitLastPlants();
      List<Timing> timings = timings(run);
      Progress last = service.stop();
      scorecard.record(last.marks());

      long finishMicros = Mark.nowMicros();
      debugger.finishRun(run, RunFinish.of(layout.grows() ? wholeRoster() : null));
      debugger.awaitVerdicts(run, VERDICT_TIMEOUT);
      double finishSeconds = (Mark.nowMicros() - finishMicros) / 1e6;
      Report report = debugger.report(run, 1);
      awaitStream(live, report);
      Status status = debugger.status();
      List<Status.Node> up = status.nodes().stream().filter(Status.Node::up).toList();
      long lastSequence = report.settled() ? Long.MAX_VALUE : live.lastSequence();
      up.parallelStream()
          .forEach(node -> compare(Address.parse(node.address()), run, lastSequence));
      return new Outcome(
          run,
          window,
          opening == null ? window : opening,
          scorecard.finish(watches.keySet(), report),
          scorecard.delays(),
          stages.of(timings),
          report,
          finishSeconds,
          last.count(Counter.DELIVERED),
          debugger.histories(run).stream().mapToLong(StoredHistory::length).sum(),
          diskBytes(status) - diskBefore,
          status.nodes().size() - up.size(),
          last.count(Counter.ACCOUNTS_LOCKED),
          rig.usage());
    }
  }

  static long diskBytes(Status status) {
    return status.nodes().stream().mapToLong(Status.Node::diskUsedBytes).sum();
  }

  private void receive(Reported detection, Observer observer) {
    long arrivalMicros = Mark.nowMicros();
    scorecard.reported(detection, arrivalMicros);
    stages.arrived(detection.detection(), arrivalMicros);
    observer.detected(detection);
  }

  /** Another build may have none to give. */
  private List<Timing> timings(String run) {
    return Product.chosen().isPresent() ? List.of() : rig.debugger().timings(run);
  }

  private Window measure(long beginMicros, Observer observer)
      throws IOException, InterruptedException {
    long openMicros = beginMicros + workload.warmUpMillis() * 1000;
    long closeMicros = openMicros + workload.windowMillis() * 1000;
    // A worker's first answer loads and compiles code, which must not fall in the window.
    sleepUntil((beginMicros + openMicros) / 2);
    scorecard.record(service.sample().marks());
    sleepUntil(openMicros);
    Snapshot first = snapshot();
    observer.windowOpened(first);
    Snapshot previous = first;
    int period = observer.periodSeconds();
    for (int second = 1; openMicros + second * SECOND_MICROS < closeMicros; second++) {
      sleepUntil(openMicros + second * SECOND_MICROS);
      observer.secondPassed(second);
      if (second == Rise.windowSeconds(workload)) {
        opening = new Window(first, snapshot());
      }
      if (period > 0 && second % period == 0) {
        Snapshot next = snapshot();
        observer.progressed(new Window(previous, next), scorecard.delays(), scorecard.unreported());
        previous = next;
      } else if (Mark.nowMicros() < closeMicros) {
        rig.readNodeMeters();
      }
    }
    sleepUntil(closeMicros);
    Snapshot last = snapshot();
    observer.progressed(new Window(previous, last), scorecard.delays(), scorecard.unreported());
    observer.windowClosed();
    return new Window(first, last);
  }

  private Snapshot snapshot() throws IOException {
    Progress progress = service.sample();
    scorecard.record(progress.marks());
    return new Snapshot(progress, rig.usage());
  }

  private void awaitLastPlants() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + LIVE_GRACE.toNanos();
    do {
      scorecard.record(service.sample().marks());
      Thread.sleep(POLL_MS);
    } while (!scorecard.caughtUp() && System.nanoTime() - deadline < 0);
    scorecard.endLive();
  }

  private static void awaitStream(Subscription live, Report report) throws InterruptedException {
    long deadline = System.nanoTime() + STREAM_TIMEOUT.toNanos();
    while (live.lastSequence() < report.lastSequence()) {
      if (live.ended().isDone() || System.nanoTime() - deadline > 0) {
        throw new DebuggerException(
            "the subscriber got %d of %d detections"
                .formatted(live.lastSequence(), report.lastSequence()));
      }
      Thread.sleep(POLL_MS);
    }
    live.close();
  }

  private void compare(Address node, String run, long lastSequence) {
    try (Debugger one = rig.debuggerAt(node)) {
      List<Reported> kept = new ArrayList<>();
      for (List<Reported> page = one.detections(run, null, 0, PAGE);
          !page.isEmpty();
          page = one.detections(run, null, kept.get(kept.size() - 1).sequence(), PAGE)) {
        kept.addAll(page);
      }
      kept.removeIf(detection -> detection.sequence() > lastSequence);
      scorecard.compareWithFinal(kept);
    }
  }

  private static void sleepUntil(long wallMicros) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(wallMicros - Mark.nowMicros());
  }
}
