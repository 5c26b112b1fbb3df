package io.cutwatch.load.soak;

import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Status;
import io.cutwatch.api.Timing;
import io.cutwatch.load.rig.Hosts;
import io.cutwatch.load.rig.Progress;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Usage;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One play of the service, or of several copies at once: warm-up, the measured window, the finish,
 * and the check of its answers.
 */
public final class Trial {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long POLL_MS = 250;

  /** How long the load goes on after the window, at most, for the last plants to be found live. */
  private static final Duration LIVE_GRACE = Duration.ofSeconds(30);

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

    /**
     * The wait for the last plants is over. A run that has collapsed may get no further.
     *
     * @param delays by stage, and last the whole of each
     */
    default void liveEnded(Window window, Map<String, List<Delay>> delays, int unreported)
        throws IOException {}

    /** Called on another thread. */
    default void detected(Reported detection) {}
  }

  /**
   * What came of a run with the library.
   *
   * @param opening the start of the window, as long as the whole of a short run's
   * @param stages how long each stage of the latest detections took
   * @param report that of a run which has not settled, or else of the first
   * @param messages all that were delivered, outside the window too
   * @param historyBytes the length of all histories
   * @param diskBytes how much the nodes' disks grew in all
   * @param nodesDown those that were down at the end, and so could not be asked for detections
   */
  public record Outcome(
      List<String> runs,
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
  private final Setup setup;
  private final List<WatchedRun> runs = new ArrayList<>();
  private @Nullable Window opening;

  public Trial(Rig rig, Workload workload, Setup setup) {
    this.rig = rig;
    this.workload = workload;
    this.setup = setup;
    for (int run = 0; run < setup.runs(); run++) {
      runs.add(new WatchedRun(rig, rig.service(run), workload.withSeed(workload.seed() + run)));
    }
  }

  /** Runs the same service, and reads the same meters, with no probe. */
  Window runWithoutLibrary() throws IOException, InterruptedException {
    Window window = measure(startServices(false), new Observer() {});
    stopServices();
    return window;
  }

  /**
   * Runs an alternating workload, and returns {@link Progress#phases}. The shippers drain its
   * spools as ever, but it has no watches, since half of its causes go unrecorded.
   */
  List<Long> runInPhases() throws IOException, InterruptedException {
    runs.forEach(WatchedRun::startWithNoWatches);
    sleepUntil(startServices(true) + workload.windowEndMicros());
    Progress last = stopServices();
    finishRuns();
    runs.forEach(run -> rig.debugger().deleteRun(run.name));
    return last.phases();
  }

  public Outcome run(Observer observer) throws IOException, InterruptedException {
    return run(observer, diskBytes(rig.debugger().status()));
  }

  Outcome run(Observer observer, long diskBefore) throws IOException, InterruptedException {
    try {
      runs.forEach(run -> run.start(setup, observer::detected));
      Window window = measure(startServices(true), observer);
      awaitLastPlants();
      List<List<Timing>> timings = runs.stream().map(WatchedRun::timings).toList();
      Map<String, List<Delay>> delays = stages(timings);
      delays.put("all", delays());
      observer.liveEnded(window, delays, unreported());
      return conclude(window, timings, diskBefore);
    } finally {
      runs.forEach(WatchedRun::close);
    }
  }

  private Outcome conclude(Window window, List<List<Timing>> timings, long diskBefore)
      throws IOException, InterruptedException {
    Progress last = stopServices();
    long finishMicros = Mark.nowMicros();
    finishRuns();
    double finishSeconds = (Mark.nowMicros() - finishMicros) / 1e6;
    List<Report> reports = new ArrayList<>();
    for (WatchedRun run : runs) {
      reports.add(run.finalReport());
    }
    Status status = rig.debugger().status();
    List<Address> up =
        status.nodes().stream()
            .filter(Status.Node::up)
            .map(node -> Address.parse(node.address()))
            .toList();
    Answers answers = Answers.NONE;
    for (int at = 0; at < runs.size(); at++) {
      answers = answers.plus(runs.get(at).answers(reports.get(at), up));
    }
    return new Outcome(
        runs.stream().map(run -> run.name).toList(),
        window,
        opening == null ? window : opening,
        answers,
        delays(),
        stages(timings),
        reports.stream().filter(report -> !report.settled()).findFirst().orElse(reports.get(0)),
        finishSeconds,
        last.count(Counter.DELIVERED),
        runs.stream().mapToLong(WatchedRun::historyBytes).sum(),
        diskBytes(status) - diskBefore,
        status.nodes().size() - up.size(),
        last.count(Counter.ACCOUNTS_LOCKED),
        rig.usage());
  }

  private Map<String, List<Delay>> stages(List<List<Timing>> timings) {
    Map<String, List<Delay>> stages = new LinkedHashMap<>();
    for (int at = 0; at < runs.size(); at++) {
      runs.get(at)
          .stagesOf(timings.get(at))
          .forEach(
              (stage, spans) ->
                  stages.computeIfAbsent(stage, name -> new ArrayList<>()).addAll(spans));
    }
    return stages;
  }

  /** Returns the wall time at which all of them begin to work. */
  private long startServices(boolean probed) throws IOException {
    long noticeMicros = 0;
    for (WatchedRun run : runs) {
      noticeMicros +=
          run.service.launch(
              run.workload, probed ? run.name : null, setup.stamps(), setup.perJvm());
    }
    long beginMicros = Mark.nowMicros() + noticeMicros;
    for (WatchedRun run : runs) {
      run.service.begin(beginMicros);
    }
    return beginMicros;
  }

  private Progress sample() throws IOException {
    return Progress.sum(Hosts.onEach(runs, WatchedRun::sample));
  }

  private Progress stopServices() throws IOException {
    return Progress.sum(Hosts.onEach(runs, WatchedRun::stop));
  }

  private void finishRuns() {
    runs.forEach(WatchedRun::finish);
    runs.forEach(WatchedRun::awaitVerdicts);
  }

  private List<Delay> delays() {
    return runs.stream().flatMap(run -> run.scorecard.delays().stream()).toList();
  }

  private int unreported() {
    return runs.stream().mapToInt(run -> run.scorecard.unreported()).sum();
  }

  static long diskBytes(Status status) {
    return status.nodes().stream().mapToLong(Status.Node::diskUsedBytes).sum();
  }

  private Window measure(long beginMicros, Observer observer)
      throws IOException, InterruptedException {
    long openMicros = beginMicros + workload.warmUpMillis() * 1000;
    long closeMicros = openMicros + workload.windowMillis() * 1000;
    // A worker's first answer loads and compiles code, which must not fall in the window.
    sleepUntil((beginMicros + openMicros) / 2);
    sample();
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
        observer.progressed(new Window(previous, next), delays(), unreported());
        previous = next;
      } else if (Mark.nowMicros() < closeMicros) {
        rig.readNodeMeters();
      }
    }
    sleepUntil(closeMicros);
    Snapshot last = snapshot();
    observer.progressed(new Window(previous, last), delays(), unreported());
    observer.windowClosed();
    return new Window(first, last);
  }

  private Snapshot snapshot() throws IOException {
    return new Snapshot(sample(), rig.usage());
  }

  private void awaitLastPlants() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + LIVE_GRACE.toNanos();
    do {
      sample();
      Thread.sleep(POLL_MS);
    } while (!runs.stream().allMatch(run -> run.scorecard.caughtUp())
        && System.nanoTime() - deadline < 0);
    runs.forEach(run -> run.scorecard.endLive());
  }

  private static void sleepUntil(long wallMicros) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(wallMicros - Mark.nowMicros());
  }
}
