package io.cutwatch.simulation;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.Projects;
import io.cutwatch.shipper.Dispatcher;
import io.cutwatch.shipper.OneRunSpools;
import io.cutwatch.shipper.Ticker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An application's host: its spools, and the real shipper. */
final class SimulatedHost extends OneRunSpools {
  final String name;
  final Map<Long, FakeSpool> spools = new LinkedHashMap<>();
  Life life;

  /** Its machine will never run again. */
  boolean gone;

  /** The ledger has given up whatever more it has of the run. */
  boolean abandoned;

  private int boots;
  private List<Address> seeds = List.of();
  private @Nullable Dispatcher shipper;
  private final World world;
  private final List<Long> ids = new ArrayList<>();

  SimulatedHost(String name, String run, World world) {
    super(run);
    this.name = name;
    this.world = world;
    life = new Life(name, world.time, () -> {});
    life.end();
  }

  void startShipper() {
    startShipper(world.ledger.members().stream().map(member -> member.store()).toList());
  }

  /** As a service manager does, with the addresses that it had before. */
  void restartShipper() {
    killShipper();
    startShipper(seeds);
  }

  private void startShipper(List<Address> stores) {
    if (life.isAlive() || gone) {
      return;
    }
    world.note(name + " starts its shipper");
    life = new Life(name, world.time, () -> {});
    seeds = stores;
    var ticker = new Ticker(life, this::tick);
    var environment =
        new Dispatcher.Environment(
            world.time,
            this,
            world.network.dialerOf(life),
            ticker::wake,
            world.random::nextLong,
            Math.max(world.leastWindowBytes, 1_024 << world.random.nextInt(8)),
            world.random.nextInt(3));
    String onlyRun = run.equals(World.RUN) ? null : run;
    shipper = new Dispatcher(name, Projects.NONE, seeds, onlyRun, environment);
    ticker.wake();
  }

  /** A shipper that was away while all the nodes were replaced must be told of the new ones. */
  void restartIfAllSeedsLeft() {
    if (world.ledger.memberNodes().stream()
        .noneMatch(node -> !node.gone && seeds.contains(node.address.store()))) {
      killShipper();
      startShipper();
    }
  }

  private long tick() {
    Dispatcher running = Objects.requireNonNull(shipper);
    if (running.isDrained()) {
      killShipper();
      return 0;
    }
    return running.tick();
  }

  /** As by `retire`: the shipper sends what is left, takes its host off the list, and exits. */
  void retireIfAllHaveEnded() {
    if (shipper != null && spools.values().stream().allMatch(FakeSpool::hasEnded)) {
      life.execute(shipper::retire);
    }
  }

  /** As on SIGTERM: the shipper exits once it has handed everything over, unless it is killed. */
  void drainShipper() {
    if (shipper != null) {
      life.execute(shipper::drain);
    }
  }

  void killShipper() {
    world.note(name + " loses its shipper");
    life.end();
    world.network.closeLinksOf(life);
  }

  /** Its processes end for good. */
  void losePower() {
    world.note(name + " loses power");
    boots++;
    life.end();
    for (FakeSpool spool : spools.values()) {
      spool.reboot(world.random.nextBoolean());
    }
  }

  /** Whether the ledger has ever heard of this very spool. */
  boolean isRegistered() {
    return world.ledger.hosts().stream().anyMatch(this::has);
  }

  boolean has(HostId id) {
    return ids.contains(id.spool());
  }

  @Override
  public List<Long> renewIds() {
    long drawn = world.random.nextLong(1, Long.MAX_VALUE);
    ids.add(0, world.bug == PlantedBug.SPOOL_KNOWN_BY_NAME ? 1 : drawn);
    return ids.stream().distinct().toList();
  }

  /** It is right, so the shipper's checks of it may delay history but must never stop it. */
  @Override
  public Provenance clock() {
    long bootMicros = world.time.wallMicros() - world.time.micros();
    return new Provenance(name.hashCode() + boots, 1, bootMicros);
  }

  @Override
  protected boolean isEmpty() {
    return spools.isEmpty();
  }

  @Override
  public List<Long> histories(boolean fresh) {
    return spools.values().stream()
        .filter(spool -> spool.hasStarted() && !spool.deleted)
        .map(spool -> spool.history.id())
        .toList();
  }

  @Override
  public Map<Long, Archived> archivedAmong(Set<Long> histories) {
    Map<Long, Archived> found = new LinkedHashMap<>();
    spools.forEach((id, spool) -> found.put(id, spool::discard));
    found.keySet().retainAll(histories);
    return found;
  }

  @Override
  public History open(long id) throws IOException {
    if (world.faulty && world.random.nextInt(10) == 0) {
      throw new IOException("Too many open files");
    }
    return Objects.requireNonNull(spools.get(id));
  }

  @Override
  public void delete() {
    Promises.require(!run.equals(World.RUN), "the shipper deleted a run that the ledger still has");
    spools.clear();
  }
}
