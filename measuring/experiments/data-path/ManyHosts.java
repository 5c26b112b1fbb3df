import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Timing;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/**
 * Plays many small hosts against a real cluster, and times detections. Each host has ten probes, a
 * spool and a shipper with its own thread and links, all in this JVM. Start one on each machine.
 *
 * <p>Arguments: CLUSTER CREDENTIAL DIRECTORY MACHINE HOSTS MESSAGES_PER_SECOND SECONDS. Machine 0
 * starts the run. It measures for SECONDS after as long again of warming up.
 */
public final class ManyHosts {
  private static final String RUN = "many-hosts";
  private static final int PROCESSES_PER_HOST = 10;
  private static final int MESSAGES_PER_HANDOFF = 100;
  private static final int MILLIS_PER_PLANT = 247;

  private final List<Probe> probes = new ArrayList<>();
  private final List<KeyedFlag> locks = new ArrayList<>();
  private final Map<String, Long> plantedNanos = new ConcurrentHashMap<>();
  private final List<Long> delayMicros = new CopyOnWriteArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private final ByteBuffer stamp = ByteBuffer.allocate(64);

  public static void main(String[] args) throws Exception {
    List<Address> nodes = Address.parseList(args[0]);
    Credential credential = Credential.load(Path.of(args[1]));
    String machine = args[3];
    Debugger cluster = new ClusterClient(nodes, credential, Duration.ofSeconds(60));
    if (machine.equals("0")) {
      var watch = new WatchSpec("double-lock", "lock[$key]@$a AND lock[$key]@$b", null);
      cluster.startRun(RUN, RunStart.watching(List.of(watch)));
    }
    ManyHosts hosts = new ManyHosts();
    List<Shipper> shippers = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(args[4]); i++) {
      String host = machine + "-" + i;
      Path spool = Path.of(args[2], host);
      hosts.open(host, spool);
      shippers.add(Shipper.start(
          new ShipperConfig(host, spool, nodes.stream().map(Address::store).toList(), credential, null)));
    }
    for (Shipper shipper : shippers) {
      shipper.awaitReady(Duration.ofMinutes(1));
    }
    System.out.println("ready at " + LocalTime.now());
    cluster.follow(RUN, 0, reported -> hosts.detected(reported.detection().bindings().get("key")));
    hosts.play(machine, Integer.parseInt(args[5]), Integer.parseInt(args[6]));
    System.out.printf("%d detections, %d awaited; ms: %s%n",
        hosts.delayMicros.size(), hosts.plantedNanos.size(), quantiles(hosts.delayMicros, delay -> delay));
    if (machine.equals("0")) {
      List<Timing> timings = cluster.timings(RUN);
      System.out.println("spool " + quantiles(timings, each -> each.shippedMicros() - each.setMicros())
          + "; wire " + quantiles(timings, each -> each.receivedMicros() - each.shippedMicros())
          + "; sync " + quantiles(timings, each -> each.confirmedMicros() - each.receivedMicros())
          + "; check " + quantiles(timings, each -> each.foundMicros() - each.confirmedMicros())
          + "; commit " + quantiles(timings, each -> each.committedMicros() - each.foundMicros()));
    }
    System.exit(0);
  }

  private void open(String host, Path spool) {
    for (int i = 0; i < PROCESSES_PER_HOST; i++) {
      Probe probe = Probe.builder("p" + host + "-" + i).run(RUN).spool(spool).open();
      probes.add(probe);
      locks.add(probe.keyedFlag("lock"));
    }
  }

  /** Messages go between any two processes of the machine, and so do its thousand locks. */
  private void play(String machine, int rate, int seconds) {
    int[] holders = new int[1_000];
    String[] keys = new String[holders.length];
    Arrays.setAll(keys, key -> machine + "-" + key);
    long startNanos = System.nanoTime();
    long messages = 0;
    for (long milli = 1; milli <= (2L * seconds + 2) * 1_000; milli++) {
      for (; messages < milli * rate / 1_000; messages++) {
        int to = random.nextInt(probes.size());
        if (messages % MESSAGES_PER_HANDOFF == 0) {
          int key = random.nextInt(holders.length);
          locks.get(holders[key]).set(keys[key], false);
          send(holders[key], to);
          locks.get(to).set(keys[key], true);
          holders[key] = to;
        } else {
          send((to + 1 + 19 * random.nextInt(30)) % probes.size(), to);
        }
      }
      if (milli % MILLIS_PER_PLANT == 0 && milli < 2_000L * seconds) {
        plant(machine + "-plant-" + milli, milli > 1_000L * seconds);
      }
      LockSupport.parkNanos(startNanos + milli * 1_000_000 - System.nanoTime());
    }
  }

  private void send(int from, int to) {
    probes.get(from).stamp(stamp.clear());
    probes.get(to).accept(stamp.flip());
  }

  private void plant(String key, boolean timed) {
    int first = random.nextInt(probes.size());
    if (timed) {
      plantedNanos.put(key, System.nanoTime());
    }
    for (boolean held : new boolean[] {true, false}) {
      locks.get(first).set(key, held);
      locks.get((first + probes.size() / 2) % probes.size()).set(key, held);
    }
  }

  private void detected(String key) {
    Long sinceNanos = plantedNanos.remove(key);
    if (sinceNanos != null) {
      delayMicros.add((System.nanoTime() - sinceNanos) / 1_000);
    }
  }

  private static <T> String quantiles(List<T> items, ToLongFunction<T> micros) {
    long[] sorted = items.stream().mapToLong(micros).sorted().toArray();
    return sorted.length == 0 ? "none" : "p50 %.1f, p99 %.1f".formatted(
        sorted[sorted.length / 2] / 1e3, sorted[sorted.length * 99 / 100] / 1e3);
  }
}
