package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.model.RunFacts;
import java.util.ArrayList;
import java.util.List;

/** Whoever looks after the cluster. They give any order at any time, but keep its majority. */
final class Operator {
  private static final int MAX_HESITATION_MILLIS = 3_000;

  private final World world;

  Operator(World world) {
    this.world = world;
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
    SimulatedNode asked = world.pick(world.ledger.memberNodes());
    if (world.ledger.memberNodes().contains(leaver)
        && keepsMajorityWithout(leaver, 0)
        && asked.life.isRunning()
        && world.ledger.isReachableFrom(asked)) {
      world.handover.leave(asked, leaver);
      if (!world.ledger.memberNodes().contains(leaver)) {
        leaver.checks = false;
        leaver.kill();
      }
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
    for (FakeSpool spool : host.spools.values()) {
      if (!spool.deleted) {
        var loss = new RunFacts.Loss(spool.history.id(), spool.process(), "abandoned");
        world.ledger.apply(new Command.Lose(World.RUN, loss));
      }
    }
    if (world.ledger.state().awaitedHosts(World.RUN).stream().anyMatch(host::has)) {
      world.ledger.apply(new Command.AbandonHost(World.RUN, host.name, List.of()));
    }
  }
}
