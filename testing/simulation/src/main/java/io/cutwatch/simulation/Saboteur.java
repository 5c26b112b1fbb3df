package io.cutwatch.simulation;

import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Injects faults, each of which ends by itself or at the healing. Each seed uses its own subset.
 *
 * <p>In most seeds of {@link Story#ANY_FAULT} only one node ever loses data, so that a copy of
 * everything survives and the final verdicts can be demanded. In the rest any node may, and only
 * safety is checked.
 */
final class Saboteur {
  private static final int LONG_ABSENCE_MILLIS = 10_000;
  private static final int LEAVE_MILLIS = 1_500;

  private final World world;
  private final Random random;
  private final Operator operator;
  private final SimulatedNode victim;
  private final boolean anyDiskMayFail;
  private final List<Runnable> faults = new ArrayList<>();
  private final List<String> machines = new ArrayList<>();
  private final int maxDurationMillis;

  Saboteur(World world, Story story, Operator operator) {
    this.world = world;
    random = world.random;
    victim = world.pick(world.ledger.memberNodes());
    this.operator = operator;
    anyDiskMayFail = random.nextInt(story == Story.CHANGING_MEMBERS ? 2 : 10) == 0;
    maxDurationMillis = 200 << random.nextInt(5);
    world.nodes.forEach(node -> machines.add(node.name));
    world.hosts.forEach(host -> machines.add(host.name));
    faults.addAll(
        List.of(
            () -> stopForAWhile(member(), random.nextBoolean()),
            () -> member().disk.dieAfter(1 + random.nextInt(30)),
            this::blackOut,
            this::pauseSomething,
            this::partition,
            world.network::resetSomeLink,
            this::fillDisk,
            this::slowDisk,
            this::failSyncs,
            this::makeHole,
            this::killShipper,
            this::restartShipper,
            this::replaceHost,
            this::moveChecking));
    if (world.ledger.members().size() > 1 || anyDiskMayFail) {
      faults.addAll(List.of(() -> wipe(loser()), this::rollBack, this::corrupt, this::spoilBlock));
    }
    if (world.ledger.members().size() > 1 && story.isGeneral()) {
      faults.add(this::changeMembers);
    }
    if (random.nextInt(5) == 0) {
      faults.add(this::rebootHost);
    }
    faults.removeIf(fault -> random.nextInt(3) == 0);
    if (story == Story.SILENT_HOLDERS) {
      faults.addAll(List.of(this::silenceHolders, this::silenceHolders, this::loseZone));
      if (random.nextBoolean()) {
        faults.addAll(
            List.of(operator::join, this::leaveUnderFire, () -> silenceAndDismiss(member())));
      }
    }
    if (story == Story.CHANGING_MEMBERS) {
      faults.addAll(
          List.of(
              operator::join,
              this::leaveUnderFire,
              this::silenceHost,
              () -> world.pick(world.hosts).retireIfAllHaveEnded(),
              () -> silenceAndDismiss(member()),
              () -> loseMachine(anyDiskMayFail ? member() : victim)));
      if (anyDiskMayFail) {
        faults.add(this::loseBothHolders);
      }
      if (random.nextInt(4) == 0) {
        faults.add(this::loseHost);
      }
    }
  }

  /** Half of the faults come while the program runs, or just after. */
  void schedule(long millis, long busyMillis) {
    for (int count = faults.isEmpty() ? 0 : random.nextInt(40); count > 0; count--) {
      world.time.after(
          random.nextLong(random.nextBoolean() ? millis : Math.min(millis, busyMillis)),
          world.pick(faults));
    }
  }

  /** Ends every fault. Data that was lost stays lost. */
  void heal() {
    world.note("the faults end");
    world.faulty = false;
    world.network.mendAll();
    for (SimulatedNode node : world.nodes) {
      node.disk.full = false;
      node.disk.syncsFail = false;
      node.disk.dieAfter(0);
      node.slowDisk = false;
      node.life.setPaused(false);
    }
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    for (SimulatedHost host : world.hosts) {
      host.life.setPaused(false);
      host.startShipper();
    }
  }

  private SimulatedNode member() {
    return world.pick(world.ledger.memberNodes());
  }

  private void forAWhile(String fault, Consumer<Boolean> setFaulty) {
    world.note("from now, " + fault);
    setFaulty.accept(true);
    later(
        () -> {
          world.note("no longer, " + fault);
          setFaulty.accept(false);
        });
  }

  private void later(Runnable undo) {
    world.time.after(1 + random.nextInt(maxDurationMillis), undo);
  }

  private void stopForAWhile(SimulatedNode node, boolean powerLoss) {
    if (powerLoss) {
      node.losePower();
    } else {
      node.kill();
    }
    later(node::start);
  }

  private void blackOut() {
    world.ledger.memberNodes().forEach(node -> stopForAWhile(node, true));
  }

  private void pauseSomething() {
    Life life = random.nextBoolean() ? member().life : world.pick(world.hosts).life;
    forAWhile(life.machine + " is paused", life::setPaused);
  }

  /** Cuts a machine from one or all others, in one or both directions. */
  private void partition() {
    String machine = world.pick(machines);
    List<String> others = random.nextBoolean() ? machines : List.of(world.pick(machines));
    int directions = 1 + random.nextInt(3);
    for (String other : others) {
      if (!other.equals(machine) && (directions & 1) != 0) {
        cutForAWhile(machine, other);
      }
      if (!other.equals(machine) && (directions & 2) != 0) {
        cutForAWhile(other, machine);
      }
    }
  }

  private void cutForAWhile(String from, String to) {
    world.note(from + " is cut from " + to + " for a while");
    world.network.cut(from, to);
    later(() -> world.network.mend(from, to));
  }

  private void fillDisk() {
    SimulatedNode node = member();
    FakeDisk disk = node.disk;
    forAWhile(node.name + " is full", faulty -> disk.full = faulty);
  }

  private void slowDisk() {
    SimulatedNode node = member();
    forAWhile(node.name + " is slow", faulty -> node.slowDisk = faulty);
  }

  private void failSyncs() {
    SimulatedNode node = member();
    FakeDisk disk = node.disk;
    forAWhile(node.name + " fails to sync", faulty -> disk.syncsFail = faulty);
  }

  /** A store misses some pages, and gets later ones long before it can fetch those. */
  private void makeHole() {
    SimulatedNode node = member();
    node.kill();
    world.note(node.name + " will have a hole");
    world.network.setCanDial(node.name, false);
    later(
        () -> {
          node.start();
          later(() -> world.network.setCanDial(node.name, true));
        });
  }

  private void killShipper() {
    SimulatedHost host = world.pick(world.hosts);
    host.killShipper();
    later(host::startShipper);
  }

  /** As a service manager does, it kills a shipper that takes too long to drain. */
  private void restartShipper() {
    SimulatedHost host = world.pick(world.hosts);
    host.drainShipper();
    later(
        () -> {
          host.killShipper();
          host.startShipper();
        });
  }

  /** A machine with an empty disk takes a host's name, while that host is away or beside it. */
  private void replaceHost() {
    SimulatedHost host = world.pick(world.hosts);
    // Nothing can tell that a host is missing if the cluster has never heard of it.
    if (world.faulty && host.isRegistered()) {
      if (random.nextBoolean()) {
        host.killShipper();
      }
      var namesake = new SimulatedHost(host.name, World.RUN, world);
      world.namesakes.add(namesake);
      namesake.startShipper();
    }
  }

  private void rebootHost() {
    SimulatedHost host = world.pick(world.hosts);
    if (host.spools.values().stream().allMatch(FakeSpool::hasStarted)) {
      world.promises.historyLost();
      host.losePower();
      later(host::startShipper);
    }
  }

  private void moveChecking() {
    SimulatedNode node = member();
    node.checks = !node.checks;
  }

  private SimulatedNode loser() {
    SimulatedNode node = anyDiskMayFail ? member() : victim;
    world.promises.diskDamaged(node);
    return node;
  }

  private void spoilBlock() {
    SimulatedNode node = loser();
    List<String> files = node.disk.files();
    if (!files.isEmpty()) {
      String file = world.pick(files);
      FakeFile.BadBlock block = node.disk.spoilBlockOf(file);
      world.note(node.name + " cannot read a block of " + file);
      if (random.nextBoolean()) {
        later(block::mend);
      }
    }
  }

  private void leaveUnderFire() {
    operator.leave(member());
    followWithFaults();
  }

  /** Fewer than one further leave on average, so this comes to an end. */
  void followWithFaults() {
    for (int count = random.nextInt(4); count > 0; count--) {
      Runnable fault = world.pick(faults);
      world.time.after(
          random.nextInt(LEAVE_MILLIS),
          () -> {
            if (world.faulty) {
              fault.run();
            }
          });
    }
  }

  /** Some or all holders of a history are silent for long. Faults strike again as each returns. */
  private void silenceHolders() {
    List<SimulatedNode> holders =
        new ArrayList<>(world.ledger.holdersOf(world.pick(List.copyOf(world.spools.keySet()))));
    Collections.shuffle(holders, random);
    for (SimulatedNode node : holders.subList(random.nextInt(holders.size()), holders.size())) {
      world.time.after(random.nextInt(LONG_ABSENCE_MILLIS), silence(node));
    }
    world.time.after(random.nextInt(LONG_ABSENCE_MILLIS), this::followWithFaults);
  }

  /** Returns what ends the silence. */
  private Runnable silence(SimulatedNode node) {
    Life life = node.life;
    FakeDisk disk = node.disk;
    switch (random.nextInt(4)) {
      case 0 -> node.kill();
      case 1 -> node.losePower();
      case 2 -> life.setPaused(true);
      default -> disk.full = true;
    }
    world.note(node.name + (disk.full ? " is full for long" : " is silent for long"));
    return () -> {
      world.note(node.name + " returns");
      life.setPaused(false);
      disk.full = false;
      node.start();
      if (random.nextInt(3) == 0) {
        followWithFaults();
      }
    };
  }

  /** A zone loses power. That of the victim may lose its disks too. */
  private void loseZone() {
    SimulatedNode hit = member();
    boolean disksToo = hit.zone.equals(victim.zone) && random.nextBoolean();
    for (SimulatedNode node : world.ledger.memberNodes()) {
      if (!hit.zone.isEmpty() && node.zone.equals(hit.zone)) {
        if (disksToo) {
          wipe(node);
        } else {
          node.losePower();
          world.time.after(random.nextInt(LONG_ABSENCE_MILLIS), node::start);
        }
      }
    }
  }

  private void silenceHost() {
    SimulatedHost host = world.pick(world.hosts);
    host.killShipper();
    world.time.after(random.nextInt(LONG_ABSENCE_MILLIS), host::startShipper);
  }

  /** The operator takes a node for dead, which is only away for long. */
  private void silenceAndDismiss(SimulatedNode node) {
    node.kill();
    operator.leaveSoon(node);
    followWithFaults();
    world.time.after(random.nextInt(LONG_ABSENCE_MILLIS), node::start);
  }

  /**
   * One node misses the latest pages. Of two others, one loses its disk and one is told to leave.
   */
  private void loseBothHolders() {
    List<SimulatedNode> nodes = new ArrayList<>(world.ledger.memberNodes());
    if (nodes.size() >= Placement.COPIES) {
      Collections.shuffle(nodes, random);
      nodes.get(0).kill();
      later(
          () -> {
            if (world.faulty) {
              wipe(nodes.get(1));
              silenceAndDismiss(nodes.get(2));
            }
            nodes.get(0).start();
          });
    }
  }

  private void loseMachine(SimulatedNode node) {
    if (operator.canLose(node)) {
      world.promises.diskDamaged(node);
      world.note(node.name + " is gone for good");
      node.gone = true;
      node.losePower();
      node.replaceDisk(new FakeDisk(random, world.bug));
      operator.leaveSoon(node);
    }
  }

  private void loseHost() {
    SimulatedHost host = world.pick(world.hosts);
    if (!host.gone
        && world.ledger.hasRun()
        && host.isRegistered()
        && host.spools.values().stream().allMatch(FakeSpool::hasStarted)) {
      world.promises.historyLost();
      host.gone = true;
      host.losePower();
      later(() -> operator.abandon(host));
    }
  }

  private void wipe(SimulatedNode node) {
    world.promises.diskDamaged(node);
    stopForAWhile(node, true);
    node.replaceDisk(new FakeDisk(random, world.bug));
    world.note(node.name + " has an empty disk");
  }

  private void rollBack() {
    SimulatedNode node = loser();
    FakeDisk backup = node.disk.afterPowerLoss();
    long takenMillis = world.time.millis();
    later(
        () -> {
          if (world.faulty && !node.gone) {
            world.promises.diskDamaged(node);
            stopForAWhile(node, true);
            node.replaceDisk(backup);
            world.note(node.name + " has its disk of " + takenMillis + " ms");
          }
        });
  }

  private void corrupt() {
    SimulatedNode node = loser();
    for (int count = random.nextInt(4); count >= 0; count--) {
      world.note(node.name + " " + node.disk.corruptSomething());
    }
    if (random.nextBoolean()) {
      stopForAWhile(node, false);
    }
  }

  /** Adds the spare node, and the next time has the victim leave, dead or alive. */
  private void changeMembers() {
    List<SimulatedNode> members = world.ledger.memberNodes();
    SimulatedNode spare = world.nodes.get(world.nodes.size() - 1);
    if (!members.contains(spare)) {
      world.ledger.enrol(List.of(spare));
      spare.start();
    } else if (members.contains(victim)) {
      if (random.nextBoolean()) {
        operator.leave(victim);
      } else {
        loseMachine(victim);
      }
    }
  }
}
