package io.cutwatch.load;

import io.cutwatch.launch.ExitStatus;
import io.cutwatch.load.rig.ClusterAccess;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Workspace;
import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.soak.Figures;
import io.cutwatch.load.soak.OutputFiles;
import io.cutwatch.load.soak.Setup;
import io.cutwatch.load.soak.Soak;
import io.cutwatch.load.soak.TimeSeries;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Spread;
import io.cutwatch.probe.StampKind;
import io.cutwatch.report.Units;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutwatch soak}. */
@Command(
    name = "soak",
    sortOptions = false,
    description = {
      "Run the standard load against a cluster, check every answer, and measure the cost.",
      "Exits 0 if every answer was right, and 4 if not."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch soak --scale 0.02 --seconds 10",
      "  cutwatch soak --seconds 60 --seed 7 --faults nodes --json"
    })
public final class SoakCommand implements Callable<Integer> {
  /** A paused process must be awake again in time for the split brain. */
  private static final int PAUSE_MARGIN_SECONDS = 4;

  private static final int ALTERNATE_SECONDS = 20;
  private static final int ALTERNATE_SECONDS_ON_SOCKETS = 60;
  private static final int MAX_PER_JVM = 100_000;

  private static final int MAX_NODES = 100;
  private static final int MAX_RUNS = 100;

  /** So 10,000 processes have three hosts on one machine, as they would on agents. */
  private static final double PROCESSES_PER_SHIPPER = 3_500;

  /** In memory, further shippers share these JVMs, since each would compile the service again. */
  private static final int LEAST_SHARED_JVMS = 3;

  private static final double FLEET_SHIPPERS = 300;
  private static final int FLEET_NODES = 6;

  /** What can be made to fail. */
  enum Faults {
    NONE,
    NODES
  }

  @Mixin private WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--stamps",
      paramLabel = "KIND",
      description = "vector or direct (default: ${DEFAULT-VALUE}).")
  private StampKind stamps = StampKind.DEFAULT;

  @Option(
      names = "--faults",
      paramLabel = "WHAT",
      description = "nodes: kill, pause and wipe nodes, one at a time.")
  private Faults faults = Faults.NONE;

  @Option(
      names = "--spread",
      paramLabel = "N",
      description = "As for start: divide the checking into N shares.")
  private int spread;

  @Option(
      names = "--retain",
      paramLabel = "SECONDS",
      description = "As for start: trim history that is older than this and that no watch needs.")
  private int retainSeconds;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "MILLISECONDS",
      description = "As for start: the most by which the clocks of two agents differ.")
  private @Nullable Integer clockToleranceMillis;

  @Option(
      names = "--delay-budget",
      paramLabel = "MILLISECONDS",
      description = "As for start: how soon 99 detections in 100 should come.")
  private @Nullable Integer delayBudgetMillis;

  @Option(
      names = "--pause",
      paramLabel = "SECONDS",
      description = "Stop one watched process for this long, in the middle of the measured time.")
  private int pauseSeconds;

  @Option(
      names = "--pairs",
      paramLabel = "N",
      description =
          "Pairs of runs without and with the library, for its CPU cost, in place of --alternate. 0 is the main run alone.")
  private @Nullable Integer givenPairs;

  @Option(
      names = "--alternate",
      paramLabel = "SECONDS",
      description =
          "Switch the library off and on for this long, for its CPU cost (default: 60, or 20 in memory).")
  private @Nullable Integer givenAlternateSeconds;

  @Option(
      names = "--per-jvm",
      paramLabel = "N",
      description =
          "Processes of the service in each OS process (default: 1; in memory, all of a host's).")
  private @Nullable Integer givenPerJvm;

  @Option(
      names = "--shippers",
      paramLabel = "N",
      description =
          "Divide the service on this machine among N spools and shippers (default: 1; in memory, one for every 3,500 processes; 300 for a fleet).")
  private @Nullable Integer givenShippers;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes to start (default: 3; for a fleet, 6).")
  private @Nullable Integer givenNodes;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description =
          "Play N copies of the service at once on the same hosts, each a run with its own seed (default: 1).")
  private int runs = 1;

  @Option(names = "--json", description = "Print the figures as one JSON object.")
  private boolean json;

  @Option(
      names = "--series",
      paramLabel = "FILE",
      description =
          "Also write a CSV row for every 5 s of the main run, and FILE.plants with each delay.")
  private @Nullable Path seriesFile;

  @Option(
      names = "--profile",
      paramLabel = "FILE",
      description = "Also write tables, in Markdown, of where each node's and shipper's time went.")
  private @Nullable Path profileFile;

  @Mixin private ProductOption product = new ProductOption();

  @Mixin private ScratchOption scratch = new ScratchOption();

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT[,...]",
      description = "Use this running cluster, in place of new nodes.")
  private @Nullable String cluster;

  @Option(
      names = "--agents",
      paramLabel = "HOST:PORT[,...]",
      description = "Run the service at these soak-agents, in place of here.")
  private @Nullable String agents;

  @Option(
      names = "--credential",
      defaultValue = "${env:CUTWATCH_CREDENTIAL}",
      paramLabel = "FILE",
      description =
          "The cluster's credential, which its agents share. Default: CUTWATCH_CREDENTIAL.")
  private @Nullable Path credential;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cluster == null && agents != null) {
      throw new BadInputException("--agents needs --cluster");
    }
    if (cluster != null && faults == Faults.NODES) {
      throw new BadInputException(
          "--faults breaks only nodes that soak starts, so not with --cluster");
    }
    if (cluster != null && givenNodes != null) {
      throw new BadInputException("--nodes counts nodes that soak starts, so not with --cluster");
    }
    if (profileFile != null && faults == Faults.NODES) {
      throw new BadInputException("--profile needs the nodes to stay up, so not with --faults");
    }
    WorkloadOptions.requireWithin("--runs", runs, 1, MAX_RUNS);
    if (agents != null && runs > 1) {
      throw new BadInputException(
          "an agent plays one run at a time, so --runs is not for --agents");
    }
    Workload load = workload.toWorkload();
    if (agents != null && product.isGiven()) {
      throw new BadInputException("with --agents, give --product to each soak-agent");
    }
    product.apply();
    Soak.Plan plan = plan(load);
    List<Integer> shippers = shippersByHost(load);
    int nodes =
        Objects.requireNonNullElse(givenNodes, load.shape() == Shape.FLEET ? FLEET_NODES : 3);
    WorkloadOptions.requireWithin("--nodes", nodes, faults == Faults.NODES ? 3 : 1, MAX_NODES);
    Figures figures;
    try (TimeSeries series =
            seriesFile == null ? null : new TimeSeries(seriesFile, load.rate() * runs);
        Writer profile = profileFile == null ? null : OutputFiles.create(profileFile);
        Workspace workspace = scratch.open();
        Rig rig = openRig(workspace, nodes, shippers)) {
      figures = new Soak(rig, plan, series, profile, SoakCommand::log).run();
    }
    System.out.print(json ? figures.toJson() : figures.toText());
    return figures.allRight() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private Soak.Plan plan(Workload load) {
    if (givenPairs != null && givenAlternateSeconds != null) {
      throw new BadInputException("--alternate replaces --pairs, so give only one of them");
    }
    boolean inMemory = load.transport() == Transport.MEMORY;
    int pairs = 0;
    int alternateSeconds = 0;
    if (givenPairs == null) {
      alternateSeconds =
          Objects.requireNonNullElse(
              givenAlternateSeconds, inMemory ? ALTERNATE_SECONDS : ALTERNATE_SECONDS_ON_SOCKETS);
      WorkloadOptions.requireWithin("--alternate", alternateSeconds, 1, 3600);
    } else {
      pairs = givenPairs;
      WorkloadOptions.requireWithin("--pairs", pairs, 0, 100);
    }
    int perJvm = Objects.requireNonNullElse(givenPerJvm, inMemory ? MAX_PER_JVM : 1);
    WorkloadOptions.requireWithin("--per-jvm", perJvm, 1, inMemory ? MAX_PER_JVM : 1000);
    WorkloadOptions.requireWithin("--spread", spread, 0, Spread.MAX);
    WorkloadOptions.requireWithin("--retain", retainSeconds, 0, Integer.MAX_VALUE);
    return new Soak.Plan(
        load,
        new Setup(
            stamps,
            perJvm,
            spread,
            retention(),
            inMillis(clockToleranceMillis),
            inMillis(delayBudgetMillis),
            runs),
        pairs,
        alternateSeconds,
        faults == Faults.NODES,
        pause(load, perJvm));
  }

  private Soak.@Nullable Pause pause(Workload load, int perJvm) {
    int seconds = (int) (load.windowMillis() / 1000);
    WorkloadOptions.requireWithin(
        "--pause", pauseSeconds, 0, Math.max(0, seconds - 2 * PAUSE_MARGIN_SECONDS));
    if (pauseSeconds == 0) {
      return null;
    }
    if (load.transport() == Transport.MEMORY) {
      throw new BadInputException("--pause stops a whole OS process, so only on sockets");
    }
    if (perJvm > 1) {
      throw new BadInputException("--pause stops a whole OS process, so not with --per-jvm");
    }
    int from = (seconds - pauseSeconds) / 2;
    return new Soak.Pause(from, from + pauseSeconds);
  }

  /** How many shippers each host on this machine has. */
  private List<Integer> shippersByHost(Workload load) {
    if (givenShippers != null && agents != null) {
      throw new BadInputException("with --agents, give --shippers to each soak-agent");
    }
    boolean inMemory = load.transport() == Transport.MEMORY;
    int needed =
        inMemory ? (int) Math.ceil(Layouts.of(load).processes() / PROCESSES_PER_SHIPPER) : 1;
    int usual =
        load.shape() == Shape.FLEET
            ? (int) Math.min(Rig.MAX_SHIPPERS, Math.ceil(FLEET_SHIPPERS * load.scale()))
            : needed;
    int shippers = Objects.requireNonNullElse(givenShippers, usual);
    WorkloadOptions.requireWithin("--shippers", shippers, 1, Rig.MAX_SHIPPERS);
    int hosts = inMemory ? Math.min(shippers, Math.max(LEAST_SHARED_JVMS, needed)) : shippers;
    return IntStream.range(0, hosts).mapToObj(host -> (shippers + host) / hosts).toList();
  }

  private Rig openRig(Workspace workspace, int nodes, List<Integer> shippers)
      throws IOException, InterruptedException {
    if (cluster == null) {
      int count = shippers.stream().mapToInt(each -> each).sum();
      log("starting " + Units.count(nodes, "node") + " and " + Units.count(count, "shipper"));
      return Rig.local(workspace, nodes, shippers);
    }
    List<Address> hosts = agents == null ? List.of() : Address.parseList(agents);
    if (Set.copyOf(hosts).size() < hosts.size()) {
      throw new BadInputException("--agents names an agent twice");
    }
    return Rig.against(
        workspace, new ClusterAccess(Address.parseList(cluster), credential), hosts, shippers);
  }

  private static void log(String news) {
    System.err.println("soak: " + news);
  }

  private static @Nullable Duration inMillis(@Nullable Integer millis) {
    return millis == null ? null : Duration.ofMillis(millis);
  }

  private @Nullable Duration retention() {
    return retainSeconds == 0 ? null : Duration.ofSeconds(retainSeconds);
  }
}
