package io.cutwatch.benchmarks;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Subscription;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Times matches of {@code ALL} over 600 processes that talk at random, from the last raise to a
 * subscriber. Arguments: the cluster, the number of watches, and over how many messages the starts
 * of a match are spread. The first half of the matches warms up.
 */
public final class WideCuts {
  private static final int PROCESSES = 600;
  private static final int MESSAGES_EACH_MILLI = 300;
  private static final int MESSAGES_EACH_CHANGE = 8;
  private static final int MESSAGES_BETWEEN_MATCHES = 60_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Probe> probes =
      IntStream.rangeClosed(1, PROCESSES).mapToObj(i -> Probe.open("w-" + i)).toList();
  private final BlockingQueue<Long> arrivedNanos = new LinkedBlockingQueue<>();
  private long sent;

  private WideCuts() {}

  @SuppressWarnings("try") // The subscription only has to stay open.
  public static void main(String[] args) throws InterruptedException {
    var nodes = Arrays.stream(args[0].split(",")).map(Address::parse).toList();
    int matches = Integer.parseInt(args[1]);
    WideCuts load = new WideCuts();
    load.probes.forEach(probe -> probe.flag("busy").set(true));
    List<Long> millis = new ArrayList<>();
    try (var cluster = new ClusterClient(nodes, null, Duration.ofSeconds(30));
        Subscription live = cluster.follow("wide", 0, found -> load.take(found.detection()))) {
      for (int match = 1; match <= matches; match++) {
        millis.add(load.time("up-" + match, Integer.parseInt(args[2])));
      }
    }
    load.probes.forEach(Probe::close);
    List<Long> warm = millis.subList(matches / 2, matches).stream().sorted().toList();
    System.out.printf(
        "first %d ms; once warm, median %d ms and longest %d ms; all: %s%n",
        millis.get(0), warm.get(warm.size() / 2), warm.get(warm.size() - 1), millis);
  }

  private long time(String flag, int spread) throws InterruptedException {
    talk(MESSAGES_BETWEEN_MATCHES);
    for (Probe probe : probes) {
      talk(spread / PROCESSES);
      probe.flag(flag).set(true);
    }
    long raisedNanos = System.nanoTime();
    while (arrivedNanos.isEmpty()) {
      talk(MESSAGES_EACH_MILLI);
    }
    return (arrivedNanos.take() - raisedNanos) / 1_000_000;
  }

  private void talk(int messages) {
    for (int i = 0; i < messages; i++) {
      Probe sender = probes.get(random.nextInt(PROCESSES));
      if (sent % MESSAGES_EACH_CHANGE == 0) {
        sender.flag("busy").set(random.nextBoolean());
      }
      probes.get(random.nextInt(PROCESSES)).accept(sender.stamp());
      if (++sent % MESSAGES_EACH_MILLI == 0) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private void take(Detection detection) {
    arrivedNanos.add(System.nanoTime());
    for (CutEntry entry : detection.cut()) {
      if (entry.clock().size() != PROCESSES || entry.clockIsBound()) {
        System.out.println("not a whole, exact clock: " + entry.process());
        return;
      }
    }
  }
}
