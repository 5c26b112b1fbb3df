package io.cutwatch.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Injects faults, each of which ends by itself or at the healing. Each seed uses its own subset.
 *
 * <p>In most seeds only one node ever loses data, so that a copy of everything survives and the
 * final verdicts can be demanded. In the rest any node may, and only safety is checked.
 */
final class Saboteur {
  private final World world;
  private final Random random;
  private final SimulatedNode victim;
  private final boolean anyDiskMayFail;
  private final List<Runnable> faults = new ArrayList<>();
  private final List<String> machines = new ArrayList<>();
  private final int maxDurationMillis;

  Saboteur(World world) {
    this.world = world;
    random = world.random;
    victim = world.pick(world.ledger.memberNodes());
    anyDiskMayFail = random.nextInt(10) == 0;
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
            this::killShipper,
            this::replaceHost,
            this::moveChecking));
    if (world.ledger.members().size() > 1 || anyDiskMayFail) {
      faults.addAll(List.of(this::wipe, this::rollBack, this::corrupt));
    }
    if (world.ledger.members().size() > 1) {
      faults.add(this::changeMembers);
    }
    if (random.nextInt(5) == 0) {
      faults.add(this::rebootHost);
    }
    faults.removeIf(fault -> random.nextInt(3) == 0);
  }

  void schedule(long millis) {
    for (int count = faults.isEmpty() ? 0 : random.nextInt(40); count > 0; count--) {
      world.time.after(random.nextLong(millis), world.pick(faults));
    }
  }

  /** Ends every fault. Data that was lost stays lost. */
  void heal() {
    world.faulty = false;
    world.network.mendAll();
    for (SimulatedNode node : world.nodes) {
      node.disk.full = false;
      node.disk.dieAfter(0);
      node.slowDisk = false;
      node.life.setPaused(false);
    }
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    if (world.ledger.memberNodes().stream().noneMatch(node -> node.checks)) {
      member().checks = true;
    }
    for (SimulatedHost host : world.hosts) {
      host.life.setPaused(false);
      host.startShipper();
    }
  }

  private SimulatedNode member() {
    return world.pick(world.ledger.memberNodes());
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
    life.setPaused(true);
    later(() -> life.setPaused(false));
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
    world.network.cut(from, to);
    later(() -> world.network.mend(from, to));
  }

  private void fillDisk() {
    FakeDisk disk = member().disk;
    disk.full = true;
    later(() -> disk.full = false);
  }

  private void slowDisk() {
    SimulatedNode node = member();
    node.slowDisk = true;
    later(() -> node.slowDisk = false);
  }

  private void killShipper() {
    SimulatedHost host = world.pick(world.hosts);
    host.killShipper();
    later(host::startShipper);
  }

  /** A machine with an empty disk takes a host's name, while that host is away or beside it. */
  private void replaceHost() {
    SimulatedHost host = world.pick(world.hosts);
    // Nothing can tell that a host is missing if the cluster has never heard of it.
    if (world.faulty && host.isRegistered()) {
      if (random.nextBoolean()) {
        host.killShipper();
      }
      new SimulatedHost(host.name, World.RUN, world).startShipper();
    }
  }

  private void rebootHost() {
    SimulatedHost host = world.pick(world.hosts);
    if (host.spools.values().stream().allMatch(FakeSpool::hasStarted)) {
      world.promises.hostRebooted();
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

  private void wipe() {
    SimulatedNode node = loser();
    stopForAWhile(node, true);
    node.replaceDisk(new FakeDisk(random, world.bug));
    if (random.nextBoolean()) {
      node.id += "'";
      world.ledger.membersChanged();
    }
  }

  private void rollBack() {
    SimulatedNode node = loser();
    FakeDisk backup = node.disk.afterPowerLoss();
    later(
        () -> {
          if (world.faulty) {
            stopForAWhile(node, true);
            node.replaceDisk(backup);
          }
        });
  }

  private void corrupt() {
    SimulatedNode node = loser();
    for (int count = random.nextInt(4); count >= 0; count--) {
      node.disk.corruptSomething();
    }
    if (random.nextBoolean()) {
      stopForAWhile(node, false);
    }
  }

  /** Adds the spare node, and the next time removes the victim for good. */
  private void changeMembers() {
    List<SimulatedNode> members = world.ledger.memberNodes();
    SimulatedNode spare = world.nodes.get(world.nodes.size() - 1);
    if (!members.contains(spare)) {
      members.add(spare);
      spare.start();
    } else if (members.remove(victim)) {
      world.promises.diskDamaged(victim);
      victim.checks = false;
      victim.kill();
    }
    world.ledger.membersChanged();
  }
}
