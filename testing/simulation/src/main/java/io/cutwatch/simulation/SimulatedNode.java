package io.cutwatch.simulation;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.Run;
import io.cutwatch.store.Store;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A node: the real store on a fake disk and, if it is one of those that check, the real checker.
 */
final class SimulatedNode {
  private static final long CHECK_MILLIS = 20;

  final String name;
  final Address address;
  String id;
  Life life;
  FakeDisk disk;
  SimulatedChecking.Workspace workspace = new SimulatedChecking.Workspace();
  boolean checks;
  boolean slowDisk;

  private final World world;
  private @Nullable Store store;
  private @Nullable SimulatedChecking checking;
  private @Nullable Run run;
  private Base base = Base.START;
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
    checking = null;
    run = null;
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
      current.every(CHECK_MILLIS, () -> tick(opened));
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
    SimulatedChecking current = checking;
    if (current != null) {
      current.historyGrew(history, length, aliveMicros);
    }
  }

  private void tick(Store opened) {
    if ((seenVersion != world.ledger.version() || base != world.trimming.base)
        && world.random.nextBoolean()
        && world.ledger.isReachableFrom(this)) {
      seenVersion = world.ledger.version();
      opened.viewChanged(world.ledger.view());
      run = world.ledger.hasRun() ? world.ledger.run() : null;
      if (base != world.trimming.base) {
        base = world.trimming.base;
        opened.trim(World.RUN, base.offsets());
        checking = null;
      }
    }
    opened.mirror(World.RUN, checks);
    if (!checks || run == null) {
      checking = null;
      return;
    }
    try {
      if (checking == null) {
        checking = new SimulatedChecking(world, this, opened, base);
      }
      checking.tick(run);
    } catch (UncheckedIOException storeLacksBytes) {
      checking = null;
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
    workspace = new SimulatedChecking.Workspace();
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
