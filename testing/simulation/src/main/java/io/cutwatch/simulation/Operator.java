package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Whoever looks after the cluster. They give any order at any time, but keep its majority. */
final class Operator {
  private static final int MAX_HESITATION_MILLIS = 3_000;

  private final World world;
  private final List<SimulatedLeave> leaves = new ArrayList<>();

  /** Accepts a loss even while nodes and hosts that would return are away. */
  private final boolean impatient;

  private List<FakeSpool> cutShortBefore = List.of();

  Operator(World world, boolean impatient) {
    this.world = world;
    this.impatient = impatient;
  }

  /**
   * Adds a spare, takes back a node that has left with whatever is on its disk, or ends a leave.
   */
  void join() {
    List<SimulatedNode> outside = new ArrayList<>(world.nodes);
    outside.removeAll(world.ledger.stayingNodes());
    outside.removeIf(node -> node.gone);
    if (!outside.isEmpty()) {
      SimulatedNode node = world.pick(outside);
      world.ledger.enrol(List.of(node));
      node.start();
    }
  }

  void leave(SimulatedNode leaver) {
    Optional<SimulatedNode> asked = servingNode();
    if (asked.isPresent()) {
      var leave =
          new SimulatedLeave(world, asked.get(), leaver, () -> stalled(asked.get(), leaver));
      leaves.add(leave);
      leave.begin(
          () -> world.ledger.memberNodes().contains(leaver) && keepsMajorityWithout(leaver, 0));
    }
  }

  private void stalled(SimulatedNode asked, SimulatedNode leaver) {
    if ((impatient || !world.faulty)
        && world.ledger.isLeaving(leaver)
        && world.ledger.isReachableFrom(asked)) {
      new WriteOffs(world, asked).acceptLoss(leaver);
      leaveSoon(leaver);
    }
  }

  private Optional<SimulatedNode> servingNode() {
    return Optional.of(world.pick(world.ledger.memberNodes()))
        .filter(
            node ->
                node.replica != null
                    && node.life.isRunning()
                    && world.ledger.isReachableFrom(node));
  }

  /** Repeats each leave that is not under way, and abandons what is gone. Call it now and then. */
  void tidyUp() {
    List<SimulatedNode> unwanted =
        world.ledger.memberNodes().stream()
            .filter(node -> node.gone || world.ledger.isLeaving(node))
            .toList();
    unwanted.stream()
        .filter(node -> leaves.stream().noneMatch(leave -> leave.isUnderWay(node)))
        .forEach(this::leave);
    if (world.ledger.stayingNodes().stream().noneMatch(node -> node.checks && !node.gone)) {
      world.pick(world.ledger.stayingNodes()).checks = true;
    }
    world.hosts.forEach(SimulatedHost::restartIfAllSeedsLeft);
    world.namesakes.forEach(SimulatedHost::restartIfAllSeedsLeft);
    world.hosts.stream().filter(host -> host.gone).forEach(this::abandon);
    Optional<WriteOffs> orders = servingNode().map(node -> new WriteOffs(world, node));
    if (unwanted.isEmpty() && orders.isPresent()) {
      List<FakeSpool> cutShort = orders.get().cutShort();
      cutShort.stream().filter(cutShortBefore::contains).forEach(orders.get()::abandon);
      cutShortBefore = cutShort;
    }
  }

  void leaveSoon(SimulatedNode leaver) {
    world.time.after(world.random.nextInt(MAX_HESITATION_MILLIS), () -> leave(leaver));
  }

  /** Whether a majority would still run if this node were gone for good too. */
  boolean canLose(SimulatedNode node) {
    return keepsMajorityWithout(node, 1);
  }

  private boolean keepsMajorityWithout(SimulatedNode node, int moreGone) {
    long gone = world.ledger.memberNodes().stream().filter(each -> each.gone).count();
    long others =
        world.ledger.stayingNodes().stream().filter(each -> each != node && !each.gone).count();
    return others > gone + moreGone;
  }

  /** Gives up a host that is gone, and each of its histories that is not all stored. */
  void abandon(SimulatedHost host) {
    Optional<SimulatedNode> asked = servingNode();
    if (asked.isEmpty()) {
      return;
    }
    host.spools.values().stream()
        .filter(spool -> !spool.deleted && !world.promises.isListedAsLost(spool))
        .forEach(new WriteOffs(world, asked.get())::abandon);
    if (world.ledger.state().awaitedHosts(World.RUN).stream().anyMatch(host::has)) {
      world.ledger.apply(new Command.AbandonHost(World.RUN, host.name, List.of()));
    }
  }
}
