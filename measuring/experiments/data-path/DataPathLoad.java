import io.cutwatch.model.Pieces;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.store.StoreServer;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.server.CredentialGenerator;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Page;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Times the data path alone, on Linux: real probes, one shipper process and some store processes,
 * with no ledger or checker. With several hosts, the one process runs a shipper for each.
 *
 * <p>Arguments: HISTORIES HOSTS STORES MESSAGES_PER_SECOND SECONDS [backlog | tls]. It measures
 * for SECONDS after as long again of warming up. With "backlog", the shipper starts only after the
 * load. With "tls", links are TLS, and the stores start once all shippers are dialling them.
 */
public final class DataPathLoad {
  private static final String RUN = "load";

  public static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "store" -> store(Path.of(args[1]), Address.parseList(args[2]), Integer.parseInt(args[3]));
      case "ship" -> ship(Path.of(args[1]), Address.parseList(args[2]), Integer.parseInt(args[3]));
      default -> drive(Arrays.stream(args).limit(5).mapToInt(Integer::parseInt).toArray(), args.length > 5 ? args[5] : "");
    }
  }

  private static void drive(int[] sizes, String mode) throws Exception {
    int hosts = sizes[1];
    int rate = sizes[3];
    int seconds = sizes[4];
    boolean backlog = mode.equals("backlog");
    Path root = Files.createTempDirectory("data-path");
    List<Process> children = new ArrayList<>();
    try {
      List<String> addresses = new ArrayList<>();
      while (addresses.size() < sizes[2]) {
        addresses.add(freeAddress());
      }
      String stores = String.join(",", addresses);
      if (mode.equals("tls")) {
        CredentialGenerator.create(root.resolve("credential"));
      }
      Probe[] probes = new Probe[sizes[0]];
      IntStream.range(0, hosts).parallel().forEach(host -> {
        for (int i = host; i < probes.length; i += hosts) {
          probes[i] = Probe.builder("p" + i).run(RUN).stamps(StampKind.DIRECT)
              .spool(root.resolve("spool-" + host)).open();
        }
      });
      if (backlog) {
        exchange(probes, rate, seconds, false);
      }
      children.add(spawn(System.getProperty("shipper"), "ship", root, stores, hosts));
      while (!Files.exists(root.resolve("dialling"))) {
        Thread.sleep(10);
      }
      for (int i = 0; i < sizes[2]; i++) {
        children.add(spawn(System.getProperty("store"), "store", root, stores, i));
      }
      if (backlog) {
        Thread.sleep(15_000);
      } else {
        exchange(probes, rate, seconds, true);
      }
      long[] before = children.stream().mapToLong(DataPathLoad::cpuMillis).toArray();
      if (!backlog) {
        tell(children, 'r');
        System.out.println("measuring");
        exchange(probes, rate, seconds, true);
      }
      for (int i = 0; i < children.size(); i++) {
        Process child = children.get(i);
        String peak = Files.readAllLines(Path.of("/proc/" + child.pid() + "/status")).stream()
            .filter(line -> line.startsWith("VmHWM")).findAny().orElseThrow();
        System.out.printf("%s: %.3f cores, %s%n", i > 0 ? "store" : "shipper",
            (cpuMillis(child) - before[i]) / 1e3 / seconds, peak.replaceAll("\\s+", " "));
      }
      System.out.printf("messages: %,d%n", (long) rate * seconds * (backlog ? 1 : 2));
      tell(children, 'p');
      Thread.sleep(500);
    } finally {
      for (Process child : children) {
        child.destroyForcibly().waitFor();
      }
      try (var files = Files.walk(root)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  /** A thread plays every 4M messages a second, among probes of its own. */
  private static void exchange(Probe[] probes, int rate, int seconds, boolean paced) {
    int threads = 1 + (rate - 1) / 4_000_000;
    int each = probes.length / threads;
    IntStream.range(0, threads).parallel().forEach(thread ->
        play(Arrays.copyOfRange(probes, thread * each, (thread + 1) * each), rate / threads, seconds, paced));
  }

  /** Each probe hears from 30 peers, and changes a flag once in 12 messages. */
  private static void play(Probe[] probes, int rate, int seconds, boolean paced) {
    SplittableRandom random = new SplittableRandom();
    ByteBuffer stamp = ByteBuffer.allocate(64);
    Flag[] flags = Arrays.stream(probes).map(probe -> probe.flag("busy")).toArray(Flag[]::new);
    boolean[] raised = new boolean[probes.length];
    long start = System.nanoTime();
    for (long milli = 1; milli <= seconds * 1_000L; milli++) {
      for (int i = 0; i < rate / 1_000; i++) {
        int to = random.nextInt(probes.length);
        probes[(to + 1 + 19 * random.nextInt(30)) % probes.length].stamp(stamp.clear());
        probes[to].accept(stamp.flip());
        if (i % 12 == 0) {
          raised[to] = !raised[to];
          flags[to].set(raised[to]);
        }
      }
      LockSupport.parkNanos(paced ? start + milli * 1_000_000 - System.nanoTime() : 0);
    }
  }

  /** The age of a page is that of its oldest byte, which the shipper's sighting gives. */
  private static void store(Path root, List<Address> stores, int index) throws Exception {
    long[] ages = new long[10_000];
    long[] growth = new long[3];
    GrowthListener listener = new GrowthListener() {
      @Override
      public void historyGrew(String run, long history, long length, long aliveMicros) {}

      @Override
      public void pageConfirmed(String run, Pieces page, Page.Transit transit) {
        long now = System.currentTimeMillis();
        growth[0] += page.bytes().length;
        growth[1] = growth[1] == 0 ? now : growth[1];
        growth[2] = now;
        ages[(int) Math.max(0, Math.min(ages.length - 1, now - page.aliveMicros()[0] / 1_000))]++;
      }
    };
    StoreServer store =
        StoreServer.start(
            new StoreConfig("n" + index, root.resolve("store-" + index), stores.get(index), credential(root)),
            listener,
            request -> CompletableFuture.completedFuture(List.of()));
    var members = IntStream.range(0, stores.size()).mapToObj(i -> new ClusterView.Member("n" + i, stores.get(i)));
    var run = new ClusterView.Run(RUN, ClusterView.RunState.RUNNING, List.of());
    store.mirror(RUN, index < 2);
    store.viewChanged(new ClusterView("load", 1, members.toList(), List.of(run)));
    for (int order = System.in.read(); order == 'r'; order = System.in.read()) {
      Arrays.fill(ages, 0);
    }
    System.out.println(String.format("%d hosts; confirmed %,d bytes of pages in %d ms, disk %,d; age p50 %d ms, p99 %d ms",
        store.status().hosts().size(), growth[0],
        growth[2] - growth[1], store.status().diskBytes(), quantile(ages, 0.5), quantile(ages, 0.99)));
  }

  private static void ship(Path root, List<Address> stores, int hosts) throws Exception {
    Credential credential = credential(root);
    for (int i = 0; i < hosts; i++) {
      Shipper.start(new ShipperConfig("h" + i, root.resolve("spool-" + i), stores, credential, RUN));
    }
    Files.createFile(root.resolve("dialling"));
    System.in.readAllBytes();
  }

  private static Credential credential(Path root) {
    Path file = root.resolve("credential");
    return Files.exists(file) ? Credential.load(file) : null;
  }

  private static int quantile(long[] counts, double share) {
    long left = (long) (Arrays.stream(counts).sum() * share);
    int value = 0;
    while (left > counts[value]) {
      left -= counts[value++];
    }
    return value;
  }

  private static Process spawn(String flags, String role, Path root, String stores, int number)
      throws Exception {
    List<String> command = new ArrayList<>(List.of(ProcessHandle.current().info().command().get()));
    command.addAll(List.of(flags.split(" ")));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "DataPathLoad"));
    command.addAll(List.of(role, root.toString(), stores, Integer.toString(number)));
    return new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE).start();
  }

  private static void tell(List<Process> children, char order) throws Exception {
    for (Process child : children) {
      child.getOutputStream().write(order);
      child.getOutputStream().flush();
    }
  }

  private static long cpuMillis(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static String freeAddress() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, java.net.InetAddress.getLoopbackAddress())) {
      return Address.LOOPBACK + ":" + socket.getLocalPort();
    }
  }
}
