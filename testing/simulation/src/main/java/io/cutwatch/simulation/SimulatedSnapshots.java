package io.cutwatch.simulation;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.checking.Resumption;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** A node's real snapshots, on its fake disk. */
final class SimulatedSnapshots implements Resumption.SavedJobs {
  static final Path DIRECTORY = Path.of("checkers");

  final JobSnapshots real;
  private final World world;
  private final Life life;
  private final Histories histories;
  private final Map<Job, StrainedResumption> open = new HashMap<>();
  private final Queue<Runnable> background = new ArrayDeque<>();

  SimulatedSnapshots(
      World world, SimulatedNode node, Ledger ledger, Histories histories, Lenders lenders) {
    this.world = world;
    this.histories = histories;
    life = node.life;
    var clock = new HastyScheduler(new SimulatedScheduler(world, life), world.snapshotHaste);
    node.caches.mount(clock::wallMicros, this::replaced);
    real =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger, histories, DIRECTORY, lenders, clock, this::later, true, node.caches));
  }

  /** The worst moment to die is with a new snapshot, and later findings still on their way. */
  private void replaced(Path file) {
    if (world.faulty && file.startsWith(DIRECTORY) && world.random.nextInt(20) == 0) {
      life.execute(
          () -> {
            throw new Life.Death();
          });
    }
  }

  private void later(Runnable task) {
    background.add(task);
    life.after(
        world.random.nextInt(10),
        () -> {
          if (background.remove(task)) {
            task.run();
          }
        });
  }

  private void finishBackground() {
    while (!background.isEmpty()) {
      background.remove().run();
    }
  }

  boolean hasReadAllFlags(Job job) {
    StrainedResumption resumption = open.get(job);
    return resumption != null && resumption.hasReadAllFlags();
  }

  @Override
  public Resumption of(Job job, Runnable wake) {
    var made =
        new StrainedResumption(
            world,
            life.machine + " on " + job.origin(),
            real.of(job, wake),
            histories,
            this::finishBackground);
    open.put(job, made);
    return made;
  }

  @Override
  public boolean saves() {
    return true;
  }

  @Override
  public boolean hasSaved(Job job) {
    return real.hasSaved(job);
  }

  @Override
  public void release(Job job) {
    open.remove(job);
    real.release(job);
  }

  /** No run that is checked is deleted. */
  @Override
  public void erase(String run) {}
}
