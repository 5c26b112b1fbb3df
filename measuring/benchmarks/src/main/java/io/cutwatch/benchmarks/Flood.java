package io.cutwatch.benchmarks;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Subscription;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Times a watch with 50 detections a second, first alone and then beside one that has a great many
 * at once. Arguments: the cluster, and the number in the flood.
 */
public final class Flood {
  private static final long PAUSE_NANOS = 20_000_000;
  private static final int WARM_UP_DETECTIONS = 750;
  private static final int ALONE_DETECTIONS = 250;

  private final Map<String, Long> raisedNanos = new ConcurrentHashMap<>();
  private final Recorder delayMicros = new Recorder(2);
  private final AtomicInteger toCome;
  private long nextKey;

  private Flood(int detections) {
    toCome = new AtomicInteger(detections);
  }

  @SuppressWarnings("try") // The subscription only has to stay open.
  public static void main(String[] args) {
    var nodes = Arrays.stream(args[0].split(",")).map(Address::parse).toList();
    int detections = Integer.parseInt(args[1]);
    Flood flood = new Flood(detections);
    try (var cluster = new ClusterClient(nodes, null, Duration.ofSeconds(30));
        Subscription live = cluster.follow("flood", 0, found -> flood.take(found.detection()));
        Probe one = Probe.open("quiet-1");
        Probe other = Probe.open("quiet-2")) {
      flood.time("warming up", WARM_UP_DETECTIONS, one, other);
      flood.time("alone", ALONE_DETECTIONS, one, other);
      long beganNanos = System.nanoTime();
      new Thread(() -> holdAll("loud-1", detections)).start();
      new Thread(() -> holdAll("loud-2", detections)).start();
      while (flood.toCome.get() > 0) {
        flood.overlap(one, other);
      }
      flood.print("in a flood of " + (System.nanoTime() - beganNanos) / 1_000_000_000 + " s");
    }
  }

  private static void holdAll(String process, int keys) {
    try (Probe probe = Probe.open(process)) {
      var lock = probe.keyedFlag("loud");
      for (int key = 0; key < keys; key++) {
        lock.set(key, true);
        lock.set(key, false);
      }
    }
  }

  private void time(String phase, int detections, Probe one, Probe other) {
    for (int i = 0; i < detections; i++) {
      overlap(one, other);
    }
    print(phase);
  }

  private void overlap(Probe one, Probe other) {
    long key = nextKey++;
    one.keyedFlag("quiet").set(key, true);
    raisedNanos.put(Long.toString(key), System.nanoTime());
    other.keyedFlag("quiet").set(key, true);
    one.keyedFlag("quiet").set(key, false);
    other.keyedFlag("quiet").set(key, false);
    LockSupport.parkNanos(PAUSE_NANOS);
  }

  private void take(Detection detection) {
    if (detection.watch().equals("quiet")) {
      long delayNanos =
          System.nanoTime()
              - Objects.requireNonNull(raisedNanos.get(detection.bindings().get("key")));
      delayMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(delayNanos));
    } else {
      toCome.decrementAndGet();
    }
  }

  private void print(String phase) {
    Histogram delays = delayMicros.getIntervalHistogram();
    System.out.printf(
        "%s: %d detections, p50 %d ms, p99 %d ms, longest %d ms%n",
        phase,
        delays.getTotalCount(),
        delays.getValueAtPercentile(50) / 1000,
        delays.getValueAtPercentile(99) / 1000,
        delays.getMaxValue() / 1000);
  }
}
