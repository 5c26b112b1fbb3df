package io.cutwatch.simulation;

import io.cutwatch.ledger.DataPath;
import io.cutwatch.model.Pieces;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.handover.AbsenceMarker;
import io.cutwatch.node.handover.CopyVerifier;
import io.cutwatch.node.handover.LengthRecorder;
import io.cutwatch.store.Store;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Page;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node: the real store on a fake disk and, if it is one of those that check, the real checking.
 */
final class SimulatedNode {
  private static final long FOLLOW_MILLIS = 20;

  final String name;
  final Address address;
  final String id;
  final String zone;
  Life life;
  FakeDisk disk;

  FakeCacheDisk caches = new FakeCacheDisk();
  boolean checks;
  boolean slowDisk;

  /** Its machine will never run again. */
  boolean gone;

  /** Null until it follows the ledger. */
  @Nullable SimulatedReplica replica;

  /** Null until then too, and while it is down. */
  @Nullable SimulatedChecking checking;

  private final World world;
  private @Nullable Store store;
  private Checkers checkers = new Checkers();
  private long seenVersion;

  SimulatedNode(String name, String zone, World world) {
    this.zone = zone;
    this.name = name;
    address = new Address(name, 1);
    id = address.toString();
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
    if (life.isAlive() || gone || !world.ledger.memberNodes().contains(this)) {
      return;
    }
    world.note(name + " starts");
    life = new Life(name, world.time, this::dieAndRestart);
    store = null;
    checkers = new Checkers();
    replica = null;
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
      Store opened = new Store(id, environment, world.limits, new Witness(), this::pass);
      store = opened;
      world.network.listen(address.store(), current, opened::accept);
      current.every(Store.TICK_MILLIS, opened::tick);
      var copy = new SimulatedReplica(world, this);
      current.every(FOLLOW_MILLIS, () -> followLedger(opened, copy));
    } catch (IOException diskIsFull) {
      throw new Life.Death();
    }
  }

  private CompletableFuture<List<Long>> pass(HostRequest request) {
    CompletableFuture<Void> committed =
        request instanceof HostRequest.OfRun
            ? world.ledger.submit(this, DataPath.commandFor(request), () -> serve(request))
            : world.ledger.commit(this, () -> serve(request));
    return committed.thenApply(done -> DataPath.takenIds(request, world.ledger.state()));
  }

  private void serve(HostRequest request) {
    if (request instanceof HostRequest.ConfirmView) {
      Objects.requireNonNull(store).viewChanged(world.ledger.view());
    } else if (!(request instanceof HostRequest.OfRun moot
        && world.ledger.state().deletedRuns().contains(moot.run()))) {
      world.ledger.apply(DataPath.commandFor(request));
    }
  }

  private long diskDelayMillis() {
    return world.random.nextInt(slowDisk ? 800 : 4);
  }

  /** Holds what the store tells its checkers to the promises. */
  private final class Witness implements GrowthListener {
    @Override
    public void historyGrew(String run, long history, long length, long aliveMicros) {
      if (run.equals(World.RUN)) {
        world.promises.checkGrowth(history, length, aliveMicros);
        checkers.historyGrew(run, history, length, aliveMicros);
      }
    }

    @Override
    public void pageConfirmed(String run, Pieces page, Page.Transit transit) {
      if (run.equals(World.RUN)) {
        world.promises.checkPage(page);
        checkers.pageConfirmed(run, page, transit);
      }
    }
  }

  private void followLedger(Store opened, SimulatedReplica copy) {
    if (seenVersion != world.ledger.version()
        && world.random.nextBoolean()
        && world.ledger.isReachableFrom(this)) {
      seenVersion = world.ledger.version();
      opened.viewChanged(world.ledger.view());
      copy.catchUp();
      if (checking == null) {
        checking = new SimulatedChecking(world, this, opened, copy, checkers);
        replica = copy;
        var scheduler = new SimulatedScheduler(world, life);
        scheduler.wakerOf("lengths", new LengthRecorder(id, copy, opened.account())).run();
        scheduler.wakerOf("verifier", new CopyVerifier(id, copy, opened.account())).run();
        scheduler
            .wakerOf("absences", new AbsenceMarker(id, copy, opened.account(), world.patience))
            .run();
      }
      checking.trimIfDue();
    }
  }

  /** Whether this node gets an answer from the other just now. */
  boolean reaches(SimulatedNode other) {
    return other.store() != null
        && other.life.isRunning()
        && world.network.connects(name, other.name);
  }

  String describe() {
    Store running = store();
    if (running == null) {
      return name + " is down, with " + disk.files();
    }
    Map<Long, Long> offered = new TreeMap<>();
    running.histories(World.RUN, (run, history, length, alive) -> offered.put(history, length));
    return "%s has %s in %s, offers %s, and checks %s"
        .formatted(name, running.copies(World.RUN), disk.files(), offered, checkers.health());
  }

  void kill() {
    world.note(name + " is killed");
    end();
    world.network.closeLinksOf(life);
  }

  void losePower() {
    world.note(name + " loses power");
    end();
    disk = disk.afterPowerLoss();
    caches.losePower(world.random);
  }

  /** Its program stops, with no other effect. */
  void end() {
    life.end();
    if (checking != null) {
      checking.end();
    }
    checking = null;
  }

  /** Swaps the disk of a node that is down. Its checker's workspace goes too. */
  void replaceDisk(FakeDisk replacement) {
    disk = replacement;
    caches = new FakeCacheDisk();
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
