package io.cutwatch.simulation;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.store.Store;
import io.cutwatch.wire.Address;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A node: the real store on a fake disk and, if it is one of those that check, the real checking.
 */
final class SimulatedNode {
  private static final long FOLLOW_MILLIS = 20;

  final String name;
  final Address address;
  String id;
  Life life;
  FakeDisk disk;
  SimulatedResumption.Workspace workspace = new SimulatedResumption.Workspace();
  Base base = Base.START;
  boolean checks;
  boolean slowDisk;

  private final World world;
  private @Nullable Store store;
  private Checkers checkers = new Checkers();
  private @Nullable CheckerHost host;
  private long seenVersion;

  SimulatedNode(String name, World world) {
    this.name = name;
    this.id = name;
    this.address = new Address(name, 1);
    this.world = world;
    disk = new FakeDisk(world.random, world.bug);
    life = new Life(name, world.time, () -> {});
    life.end();
  }

  /** Null unless it is running or paused. */
  @Nullable Store store() {
    return life.isAlive() ? store : null;
  }

  void start() {
    if (life.isAlive()) {
      return;
    }
    life = new Life(name, world.time, this::dieAndRestart);
    store = null;
    checkers = new Checkers();
    host = null;
    base = Base.START;
    seenVersion = -1;
    life.runNow(this::open);
  }

  private void open() {
    Life current = life;
    var environment =
        new Store.Environment(
            world.time,
            disk,
            world.network.dialerOf(current),
            worker -> new FakeWorker(current, world.time, this::diskDelayMillis),
            current);
    try {
      Store opened =
          new Store(
              id,
              environment,
              world.limits,
              this::historyGrew,
              request ->
                  world.ledger.commit(
                      this, () -> world.ledger.apply(DataPath.commandFor(request))));
      store = opened;
      world.network.listen(address, current, opened::accept);
      current.every(Store.TICK_MILLIS, opened::tick);
      var replica = new SimulatedReplica(world, this);
      current.every(FOLLOW_MILLIS, () -> followLedger(opened, replica));
    } catch (IOException diskIsFull) {
      throw new Life.Death();
    }
  }

  private long diskDelayMillis() {
    return world.random.nextInt(slowDisk ? 800 : 4);
  }

  private void historyGrew(String runName, long history, long length, long aliveMicros) {
    if (!runName.equals(World.RUN)) {
      return;
    }
    world.promises.checkGrowth(history, length, aliveMicros);
    checkers.historyGrew(runName, history, length, aliveMicros);
  }

  private void followLedger(Store opened, SimulatedReplica replica) {
    if ((seenVersion != world.ledger.version() || base != world.trimming.base)
        && world.random.nextBoolean()
        && world.ledger.isReachableFrom(this)) {
      seenVersion = world.ledger.version();
      opened.viewChanged(world.ledger.view());
      replica.catchUp();
      if (base != world.trimming.base) {
        base = world.trimming.base;
        opened.trim(World.RUN, base.offsets());
      }
      if (host == null) {
        host = SimulatedChecking.start(world, this, opened, replica, checkers);
      }
    }
  }

  void kill() {
    life.end();
    world.network.closeLinksOf(life);
  }

  void losePower() {
    life.end();
    disk = disk.afterPowerLoss();
    workspace.pages = workspace.pages.afterPowerLoss(world.random);
  }

  /** Swaps the disk of a node that is down. Its checker's workspace goes too. */
  void replaceDisk(FakeDisk replacement) {
    disk = replacement;
    workspace = new SimulatedResumption.Workspace();
  }

  private void dieAndRestart() {
    if (world.random.nextBoolean()) {
      kill();
    } else {
      losePower();
    }
    world.time.after(1 + world.random.nextInt(500), this::start);
  }
}
