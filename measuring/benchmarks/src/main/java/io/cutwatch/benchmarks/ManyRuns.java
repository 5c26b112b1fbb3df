package io.cutwatch.benchmarks;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Many live runs at once, in each of which two processes hand over locks on ever new keys.
 *
 * <p>Arguments: the cluster; runs; seconds; new keys a second in each run; the retention in
 * seconds, or 0.
 */
public final class ManyRuns {
  private static final int TICKS_PER_SECOND = 100;
  private static final int TICKS_PER_REPORT = 3_000;
  private static final int TICKS_PER_PLANT = 500;
  private static final List<String> ROSTER = List.of("a", "b");
  private static final List<WatchSpec> WATCHES =
      List.of(new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null));

  private ManyRuns() {}

  private static final class Service {
    final String run;
    final Probe giver;
    final Probe taker;
    private final KeyedFlag given;
    private final KeyedFlag taken;
    private long keys;
    long planted;

    Service(String run) {
      this.run = run;
      giver = Probe.builder("a").run(run).open();
      taker = Probe.builder("b").run(run).open();
      given = giver.keyedFlag("lock");
      taken = taker.keyedFlag("lock");
    }

    void handOver(boolean silently) {
      String key = "order-" + keys++;
      given.set(key, true);
      given.set(key, false);
      if (silently) {
        planted++;
      } else {
        taker.accept(giver.stamp());
      }
      taken.set(key, true);
      taken.set(key, false);
    }

    void tick(int keysPerTick, boolean plant) {
      for (int i = 0; i < keysPerTick; i++) {
        handOver(plant && i == 0);
      }
      // Or every interval of the taker could still match, and a retention could trim none.
      giver.accept(taker.stamp());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    try (Debugger cluster = new ClusterClient(Address.parseList(arguments[0]))) {
      int keysPerTick = Integer.parseInt(arguments[3]) / TICKS_PER_SECOND;
      Duration retention = Duration.ofSeconds(Long.parseLong(arguments[4]));
      var start =
          new RunStart(ROSTER, List.of(), WATCHES).retaining(retention.isZero() ? null : retention);
      List<Service> services = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
        cluster.startRun("run-" + i, start);
        services.add(new Service("run-" + i));
      }
      long startNanos = System.nanoTime();
      for (int tick = 0; tick < TICKS_PER_SECOND * Integer.parseInt(arguments[2]); tick++) {
        for (int i = 0; i < services.size(); i++) {
          services.get(i).tick(keysPerTick, (tick + i) % TICKS_PER_PLANT == 0);
        }
        if ((tick + 1) % TICKS_PER_REPORT == 0) {
          System.out.printf("after %,d keys in each run:%n", services.get(0).keys);
          cluster.status().nodes().forEach(ManyRuns::print);
        }
        TimeUnit.NANOSECONDS.sleep(
            startNanos + tick * 1_000_000_000L / TICKS_PER_SECOND - System.nanoTime());
      }
      finish(cluster, services);
    }
  }

  static void print(Status.Node node) {
    System.out.printf(
        "%s: %d jobs, %d behind, MiB: %d of heap, %d of histories, %d of scratch;  %d problems %s%n",
        node.address(),
        node.jobs().size(),
        node.jobs().stream().filter(Status.Job::behind).count(),
        node.heapUsedBytes() >> 20,
        node.diskUsedBytes() >> 20,
        node.checkerDiskBytes() >> 20,
        node.problems().size(),
        node.problems().stream().limit(1).toList());
  }

  private static void finish(Debugger cluster, List<Service> services) {
    long startNanos = System.nanoTime();
    for (Service service : services) {
      service.giver.close();
      service.taker.close();
      cluster.finishRun(service.run, RunFinish.of(null));
    }
    for (Service service : services) {
      if (!cluster.awaitVerdicts(service.run, Duration.ofMinutes(2))
          || cluster.report(service.run, 0).lastSequence() != service.planted) {
        throw new IllegalStateException(service.run + " did not end with its planted overlaps");
      }
    }
    System.out.printf(
        "All verdicts were right, in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
  }
}
