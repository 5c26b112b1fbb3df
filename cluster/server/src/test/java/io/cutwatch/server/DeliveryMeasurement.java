package io.cutwatch.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Subscription;
import io.cutwatch.ledger.Findings;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Times the way from a checker's finding to a subscriber, with three nodes in this JVM, and counts
 * their threads' CPU; not a test. Arguments: an empty directory, then any of {@code idle}, {@code
 * status}, {@code trickle}, {@code flood}, {@code wide} and {@code readers}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The subscriber shows each outcome.
final class DeliveryMeasurement {
  private static final String RUN = "soak";
  private static final int WATCHES = 20;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final TestCluster cluster;
  private final Map<String, Long> foundNanos = new ConcurrentHashMap<>();
  private final List<Long> delayNanos = Collections.synchronizedList(new ArrayList<>());
  private final Semaphore delivered = new Semaphore(0);
  private long next;

  private interface Phase {
    void run() throws InterruptedException;
  }

  private DeliveryMeasurement(TestCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Path root = Files.createDirectories(Path.of(args[0], "delivery"));
    try (var cluster = new TestCluster(root, 3, null)) {
      new DeliveryMeasurement(cluster).run(List.of(args).subList(1, args.length));
    } finally {
      Directories.deleteTree(root);
    }
  }

  private void run(List<String> phases) throws InterruptedException {
    List<WatchSpec> watches =
        IntStream.range(0, WATCHES)
            .mapToObj(i -> new WatchSpec("w" + i, "up[$key]@a", null))
            .toList();
    cluster.client.startRun(RUN, RunStart.watching(watches));
    try (Subscription unused = cluster.client.follow(RUN, 0, found -> take(found.detection()))) {
      find(300, 1, 10, 2);
      for (String name : phases) {
        measure(
            name,
            switch (name) {
              case "idle" -> () -> Thread.sleep(10_000);
              case "status" -> this::pollStatus;
              case "trickle" -> () -> find(200, 1, 80, 2);
              case "flood" -> () -> find(1_500, 10, 10, 2);
              case "wide" -> () -> find(10, 1, 700, 600);
              case "readers" -> this::readAtOnce;
              default -> throw new IllegalArgumentException(name);
            });
      }
    }
  }

  private void take(Detection detection) {
    long startNanos = Objects.requireNonNull(foundNanos.remove(detection.instance()));
    delayNanos.add(System.nanoTime() - startNanos);
    delivered.release();
  }

  /** Each of 64 readers takes 30 detections over 600 processes from one node, as JSON. */
  private void readAtOnce() throws InterruptedException {
    long first = next;
    find(30, 1, 100, 600);
    var refusals = new AtomicInteger();
    List<Thread> readers = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < 64; i++) {
      readers.add(Daemons.start("reader", () -> read(first, refusals)));
    }
    for (Thread reader : readers) {
      reader.join();
    }
    System.out.printf(
        "all were read in %.1f s, with %s refusals%n",
        (System.nanoTime() - startNanos) / 1e9, refusals);
  }

  private void read(long first, AtomicInteger refusals) {
    for (long after = first; after < next; ) {
      String target = HttpNode.target("/api/detections", "run", RUN, "after", after, "limit", 2);
      URI uri = URI.create("http://" + cluster.addresses.get(0) + target);
      try {
        var http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (http.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
          refusals.incrementAndGet();
        } else {
          http.getInputStream().transferTo(OutputStream.nullOutputStream());
          after += 2;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void pollStatus() throws InterruptedException {
    for (int i = 0; i < 10; i++) {
      cluster.client.status();
      Thread.sleep(1_000);
    }
  }

  /** At each tick a follower finds so many detections, each of another watch. */
  private void find(int ticks, int each, int tickMillis, int width) throws InterruptedException {
    long dueNanos = System.nanoTime();
    for (int tick = 0; tick < ticks; tick++) {
      int follower = cluster.addresses.get(0).equals(cluster.ledger(0).status().leader()) ? 1 : 0;
      for (int i = 0; i < each; i++) {
        long watch = next % WATCHES;
        Detection found = Findings.of("w" + watch, next++, width, true);
        foundNanos.put(found.instance(), System.nanoTime());
        Findings.record(cluster.ledger(follower), RUN, watch + 1, List.of(found));
      }
      dueNanos += MILLISECONDS.toNanos(tickMillis);
      Thread.sleep(Math.max(0, (dueNanos - System.nanoTime()) / 1_000_000));
    }
    delivered.acquire(ticks * each);
  }

  private void measure(String name, Phase phase) throws InterruptedException {
    delayNanos.clear();
    Map<Long, Long> before = new HashMap<>();
    for (long id : THREADS.getAllThreadIds()) {
      before.put(id, THREADS.getThreadCpuTime(id));
    }
    long startNanos = System.nanoTime();
    phase.run();
    double wallNanos = System.nanoTime() - startNanos;
    Map<String, Double> cores = new HashMap<>();
    for (ThreadInfo thread : THREADS.dumpAllThreads(false, false, 0)) {
      long id = thread.getThreadId();
      long nanos = Math.max(0, THREADS.getThreadCpuTime(id) - before.getOrDefault(id, 0L));
      if (id != Thread.currentThread().getId()) {
        cores.merge(role(thread.getThreadName()), nanos / wallNanos, Double::sum);
      }
    }
    print(name, cores);
  }

  private static String role(String thread) {
    return thread.replaceAll(".*@group-\\w+|\\p{XDigit}{8}[-\\p{XDigit}]*|[\\d.:@]+", "");
  }

  private void print(String name, Map<String, Double> cores) {
    System.out.printf("%s: %.3f cores", name, cores.values().stream().reduce(0.0, Double::sum));
    List<Double> millis = delayNanos.stream().sorted().map(nanos -> nanos / 1e6).toList();
    int n = millis.size();
    if (n > 0) {
      System.out.printf(
          "; first %.1f ms, p50 %.1f ms, p99 %.1f ms",
          delayNanos.get(0) / 1e6, millis.get(n / 2), millis.get(n * 99 / 100));
    }
    System.out.printf("%n ");
    cores.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(Integer.getInteger("roles", 0))
        .forEach(role -> System.out.printf(" %s %.4f,", role.getKey(), role.getValue()));
    System.out.println();
  }
}
