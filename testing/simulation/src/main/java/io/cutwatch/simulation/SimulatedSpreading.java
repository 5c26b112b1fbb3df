package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Share;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.snapshots.Workspace;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits shares, and ends moves or calls them off, at any moment, ready or not, and has nodes copy
 * each other's snapshots as heirs and keepers do. No such decision may change an answer.
 */
final class SimulatedSpreading {
  static final int MAX_SHARES = 6;
  private static final int MOVE_MILLIS = 800;
  private static final int CALLED_OFF_ONE_IN = 5;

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
    int millis = world.random.nextInt(MOVE_MILLIS);
    Command end =
        millis % CALLED_OFF_ONE_IN == 0
            ? new Command.CallOffSplit(World.RUN, donor)
            : new Command.NarrowShare(World.RUN, donor);
    world.time.after(millis, () -> world.ledger.apply(end));
    underFire.run();
  }

  /** A keeper copies a job's snapshot. Later its checkers lose theirs, and the keeper steps in. */
  private void loseCheckers() {
    if (!world.ledger.hasRun()) {
      return;
    }
    Job job = Job.of(World.RUN, world.pick(world.ledger.run().spread().entries()));
    SimulatedNode keeper = member();
    SimulatedNode source =
        world.nodes.stream().filter(node -> hasSaved(node, job)).findFirst().orElse(null);
    if (source != null && keeper.checking != null && !hasSaved(keeper, job)) {
      world.note("%s keeps %s of %s".formatted(keeper.name, job.origin(), source.name));
      keeper.checking.keep(job, source);
      world.time.after(world.random.nextInt(MOVE_MILLIS), () -> stepIn(keeper, job));
    }
  }

  private void stepIn(SimulatedNode keeper, Job job) {
    for (SimulatedNode node : world.ledger.memberNodes()) {
      if (world.faulty && !node.equals(keeper) && hasSaved(node, job)) {
        node.kill();
        node.caches.wipe(job.directory(SimulatedSnapshots.DIRECTORY));
        world.time.after(1 + world.random.nextInt(MOVE_MILLIS), node::start);
      }
    }
    keeper.checks = true;
  }

  private static boolean hasSaved(SimulatedNode node, Job job) {
    return new Workspace(node.caches, job.directory(SimulatedSnapshots.DIRECTORY)).hasSnapshot();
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
}
