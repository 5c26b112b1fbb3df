package io.cutwatch.simulation;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Recording;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Everything in one simulation. The seed picks its shape as well as its schedule. */
final class World {
  static final String RUN = "scenario";

  private static final List<Integer> CLUSTER_SIZES = List.of(1, 3, 3, 3, 3, 4, 5);
  private static final List<Integer> LARGE_CLUSTER_SIZES = List.of(5, 5, 6, 6, 7, 9);
  private static final List<Integer> ZONE_COUNTS = List.of(0, 0, 2, 3, 3, 3, 4);
  private static final int SPARES = 2;

  final Random random;
  final PlantedBug bug;
  final Timeline time = new Timeline();
  private final List<String> diary = new ArrayList<>();
  final FakeNetwork network;
  final Scenario scenario;
  final StampKind stamps;
  final Recording recording;

  /** How much faster than the world's the clock of snapshots runs. */
  final int snapshotHaste;

  /** A node that is silent for so long is absent, for the nodes that start from now on. */
  Duration patience;

  final SimulatedLedger ledger;
  final Promises promises;
  final Custody custody;
  final Neighbour neighbour;
  final RunRetention retention;
  final SimulatedSpreading spreading = new SimulatedSpreading(this);

  /** Members, former members and spares. */
  final List<SimulatedNode> nodes = new ArrayList<>();

  final List<SimulatedHost> hosts = new ArrayList<>();

  /** Machines with empty spools that have taken the names of hosts. */
  final List<SimulatedHost> namesakes = new ArrayList<>();

  final Map<Long, FakeSpool> spools = new LinkedHashMap<>();

  /** Those of the stores that start from now on. */
  StoreLimits limits;

  /** Of the shippers that start from now on. */
  int leastWindowBytes;

  /** True until the healing. */
  boolean faulty = true;

  World(long seed, PlantedBug bug) {
    this(seed, bug, Story.ANY_FAULT);
  }

  World(long seed, PlantedBug bug, Story story) {
    // Random's first outputs are alike for seeds that are close.
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.bug = bug;
    network = new FakeNetwork(time, random);
    Scenario plain = Scenarios.generate(seed, random.nextInt(50) == 0 ? Shape.MEDIUM : Shape.SMALL);
    scenario = story == Story.FORGETTING ? Errands.addTo(plain, random) : plain;
    stamps = story == Story.FORGETTING ? StampKind.DIRECT : pick(List.of(StampKind.values()));
    recording = Recording.of(scenario, stamps);
    int logBytes = 64 << random.nextInt(7);
    limits =
        new StoreLimits(
            8 << random.nextInt(4),
            logBytes,
            2 * logBytes,
            16 << random.nextInt(8),
            2 << random.nextInt(3),
            logBytes / 2);
    snapshotHaste = 1_024 >> random.nextInt(6);
    patience = Duration.ofMillis(600L << Math.floorMod(seed, 5));
    ledger = new SimulatedLedger(this);
    promises = new Promises(this);
    custody = new Custody(this);
    neighbour = new Neighbour(this);
    retention = new RunRetention(this, seed, story);

    boolean large = story == Story.SILENT_HOLDERS;
    int size = pick(large ? LARGE_CLUSTER_SIZES : CLUSTER_SIZES);
    int zones = large ? pick(ZONE_COUNTS) : 0;
    for (int i = 0; i < size + SPARES; i++) {
      nodes.add(new SimulatedNode("node-" + i, zones == 0 ? "" : "zone-" + i % zones, this));
    }
    ledger.enrol(nodes.subList(0, size));
    pick(ledger.memberNodes()).checks = true;
    pick(ledger.memberNodes()).checks = true;
    for (int i = random.nextInt(3); i >= 0; i--) {
      hosts.add(new SimulatedHost("host-" + i, RUN, this));
    }
    for (Recording.History history : recording.histories()) {
      FakeSpool spool = new FakeSpool(history, time, bug);
      spools.put(history.id(), spool);
      pick(hosts).spools.put(history.id(), spool);
    }
  }

  /** Adds to the story that a failure tells. */
  void note(String event) {
    diary.add(time.millis() + " ms: " + event);
  }

  String diary() {
    Stream<String> end =
        Stream.concat(
            ledger.memberNodes().stream().map(SimulatedNode::describe),
            spools.values().stream().map(this::describe));
    return Stream.concat(diary.stream(), end).collect(Collectors.joining("\n"));
  }

  private String describe(FakeSpool spool) {
    long id = spool.history.id();
    return "%s (history=%d, group %d) is %s, has written %d and freed %d, and the ledger records %s"
        .formatted(
            spool.process(),
            id,
            Placement.groupOf(id),
            spool.state(),
            spool.length(),
            spool.everReleased(),
            ledger.state().confirmedLengths(RUN).get(id));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  FakeSpool spool(long history) {
    return Objects.requireNonNull(spools.get(history), "a history that nobody wrote");
  }

  @Override
  public String toString() {
    int losses = ledger.hasRun() ? ledger.run().facts().losses().size() : 0;
    return "%d nodes, %d hosts, %s stamps, %d lost histories"
        .formatted(ledger.members().size(), hosts.size(), stamps, losses);
  }
}
