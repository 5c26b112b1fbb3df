package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits shares and ends moves at any moment, ready or not, and has nodes copy each other's
 * snapshots as heirs and keepers do. No such decision may change an answer.
 */
final class SimulatedSpreading {
  static final int MAX_SHARES = 6;
  private static final int MOVE_MILLIS = 800;

  private final World world;
  private boolean enabled;

  SimulatedSpreading(World world) {
    this.world = world;
  }

  boolean isEnabled() {
    return enabled;
  }

  /** {@code underFire} has some faults follow soon. */
  void schedule(long applicationMillis, Runnable underFire) {
    enabled = true;
    for (int count = 1 + world.random.nextInt(3); count > 0; count--) {
      world.time.after(world.random.nextLong(applicationMillis), () -> split(underFire));
    }
    for (int count = world.random.nextInt(8); count > 0; count--) {
      world.time.after(world.random.nextLong(applicationMillis), this::loseCheckers);
    }
  }

  private void split(Runnable underFire) {
    if (!world.ledger.hasRun() || world.ledger.run().spread().size() > MAX_SHARES - 2) {
      return;
    }
    Share donor = world.pick(world.ledger.run().spread().entries()).share();
    List<List<String>> racers =
        Stream.generate(() -> List.of(member().id, member().id))
            .limit(2L + world.random.nextInt(2))
            .toList();
    world.ledger.apply(new Command.SplitShare(World.RUN, donor, racers));
    world.time.after(
        world.random.nextInt(MOVE_MILLIS),
        () -> world.ledger.apply(new Command.NarrowShare(World.RUN, donor)));
    underFire.run();
  }

  /** A keeper copies a job's snapshot. Later its checkers lose theirs, and the keeper steps in. */
  private void loseCheckers() {
    if (!world.ledger.hasRun()) {
      return;
    }
    Job job = Job.of(World.RUN, world.pick(world.ledger.run().spread().entries()));
    SimulatedNode keeper = member();
    if (!keeper.workspaces.containsKey(job) && borrow(keeper, job, job)) {
      world.time.after(
          world.random.nextInt(MOVE_MILLIS),
          () -> {
            for (SimulatedNode node : world.ledger.memberNodes()) {
              if (world.faulty && !node.equals(keeper) && node.workspaces.remove(job) != null) {
                node.kill();
                world.time.after(1 + world.random.nextInt(MOVE_MILLIS), node::start);
              }
            }
            keeper.checks = true;
          });
    }
  }

  private SimulatedNode member() {
    return world.pick(world.ledger.memberNodes());
  }

  /** The nodes that the world has chosen do the first job, and in the end stand in for all. */
  Set<Job> jobsOf(SimulatedNode node, Run run) {
    return run.spread().entries().stream()
        .filter(
            entry ->
                entry.racers().contains(node.id)
                    || (node.checks && (entry.origin().equals(Share.WHOLE) || !world.faulty)))
        .map(entry -> Job.of(run.name(), entry))
        .collect(Collectors.toSet());
  }

  /** For a checker that has no snapshot. Its donor may have narrowed without its node knowing. */
  void findSnapshot(SimulatedNode node, Job job) {
    if (enabled && node.replica != null && !borrow(node, job, job)) {
      Spread spread = node.replica.view().run(World.RUN).spread();
      spread
          .find(job.origin())
          .flatMap(spread::donorOf)
          .ifPresent(donor -> borrow(node, job, Job.of(World.RUN, donor)));
    }
  }

  private boolean borrow(SimulatedNode node, Job job, Job from) {
    for (SimulatedNode lender : world.nodes) {
      SimulatedResumption.Workspace lent = lender.workspaces.get(from);
      if (lent != null && lent.manifest != null && node.reaches(lender)) {
        world.note(
            "%s takes %s of %s for %s"
                .formatted(node.name, from.origin(), lender.name, job.origin()));
        SimulatedResumption.Workspace own = node.workspace(job);
        own.parts.clear();
        lent.parts.forEach((part, file) -> own.parts.put(part, file.asItIs()));
        own.manifest = lent.manifest;
        return true;
      }
    }
    return false;
  }
}
