package io.cutwatch.benchmarks;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Subscription;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * One run in which jobs start, take a lock from a dispatcher, give it back and end, one after the
 * other. Now and then a job takes the lock unasked, and the time to its detection is printed.
 *
 * <p>Arguments: the cluster; processes; how many start in a second; the retention in seconds, or 0.
 */
public final class ManyProcesses {
  private static final String RUN = "jobs";
  private static final int REPORTS = 10;
  private static final int MOST_JOBS_ON_THE_ROSTER = 99_999;
  private static final int PLANTS_PER_REPORT = 20;

  private final Probe dispatcher = Probe.builder("dispatcher").run(RUN).open();
  private final KeyedFlag dispatchersLock = dispatcher.keyedFlag("lock");
  private final Map<String, Long> plantedNanos = new ConcurrentHashMap<>();
  private final Histogram delayMillis = new SynchronizedHistogram(2);

  private final int jobs;

  private ManyProcesses(int jobs) {
    this.jobs = jobs;
  }

  public static void main(String[] arguments) throws InterruptedException {
    int processes = Integer.parseInt(arguments[1]);
    long nanosPerJob = 1_000_000_000L / Integer.parseInt(arguments[2]);
    Duration retention = Duration.ofSeconds(Long.parseLong(arguments[3]));
    var watches = List.of(new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null));
    try (Debugger cluster = new ClusterClient(Address.parseList(arguments[0]))) {
      cluster.startRun(
          RUN, RunStart.watching(watches).retaining(retention.isZero() ? null : retention));
      // The dispatcher is a process too.
      var jobs = new ManyProcesses(processes - 1);
      try (Subscription unused = cluster.follow(RUN, 0, jobs::found)) {
        for (int first = 0; first < processes; first += processes / REPORTS) {
          jobs.runJobs(first, processes / REPORTS, nanosPerJob);
          cluster.status().nodes().forEach(ManyRuns::print);
        }
      }
      jobs.finish(cluster);
    }
  }

  private void runJobs(int first, int count, long nanosPerJob) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int job = 0; job < count && first + job < jobs; job++) {
      runJob(first + job, job % (count / PLANTS_PER_REPORT) == 0);
      TimeUnit.NANOSECONDS.sleep(startNanos + job * nanosPerJob - System.nanoTime());
    }
    System.out.printf(
        "%,d ended, %.0f a second; delay p50 %d ms, longest %d ms; %d plants not yet found%n",
        first + count,
        count * 1e9 / (System.nanoTime() - startNanos),
        delayMillis.getValueAtPercentile(50),
        delayMillis.getMaxValue(),
        plantedNanos.size());
    delayMillis.reset();
  }

  private void runJob(int number, boolean plant) {
    String key = Integer.toString(number);
    try (Probe job = Probe.builder("job-" + number).run(RUN).open()) {
      KeyedFlag lock = job.keyedFlag("lock");
      dispatchersLock.set(key, true);
      dispatchersLock.set(key, plant);
      job.accept(dispatcher.stamp());
      if (plant) {
        plantedNanos.put(key, System.nanoTime());
      }
      lock.set(key, true);
      lock.set(key, false);
      dispatcher.accept(job.stamp());
      dispatchersLock.set(key, false);
    }
  }

  private void found(Reported reported) {
    Long nanos = plantedNanos.remove(reported.detection().bindings().get("k"));
    delayMillis.recordValue((System.nanoTime() - Objects.requireNonNull(nanos)) / 1_000_000);
  }

  private void finish(Debugger cluster) {
    dispatcher.close();
    long startNanos = System.nanoTime();
    // A roster has a limit. Those that it lacks are checked all the same.
    Stream<String> names =
        IntStream.range(Math.max(0, jobs - MOST_JOBS_ON_THE_ROSTER), jobs)
            .mapToObj(number -> "job-" + number);
    cluster.finishRun(RUN, RunFinish.of(Stream.concat(names, Stream.of("dispatcher")).toList()));
    if (!cluster.awaitVerdicts(RUN, Duration.ofMinutes(2))
        || cluster.report(RUN, 0).lastSequence() != REPORTS * PLANTS_PER_REPORT
        || !cluster.report(RUN, 0).watches().get(0).gaps().isEmpty()) {
      throw new IllegalStateException("the run did not end with just its planted overlaps");
    }
    System.out.printf("The verdict was right, in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
  }
}
