package io.cutwatch.node.checking;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.Workspace;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The snapshots of a node's jobs, in one directory, and what other nodes ask about them. */
public final class JobSnapshots implements Resumption.Keeper {
  private static final System.Logger LOG = System.getLogger(JobSnapshots.class.getName());

  /**
   * What the jobs all need.
   *
   * @param background for what waits for the disk or another node. No task may wait for another
   * @param saves false on a node that never restarts
   */
  public record Config(
      Ledger ledger,
      Histories histories,
      Path directory,
      Donors donors,
      Scheduler scheduler,
      Executor background,
      boolean saves) {}

  private final Config config;
  private final Map<Job, SnapshotResumption> open = new ConcurrentHashMap<>();

  public JobSnapshots(Config config) {
    this.config = config;
  }

  @Override
  public Resumption of(Job job, Runnable wake) {
    var resumption = new SnapshotResumption(job, config, wake);
    open.put(job, resumption);
    return resumption;
  }

  @Override
  public boolean saves() {
    return config.saves();
  }

  @Override
  public boolean hasSaved(Job job) {
    return new Workspace(job.directory(config.directory())).hasSnapshot();
  }

  @Override
  public void release(Job job) {
    SnapshotResumption released = open.remove(job);
    if (released != null) {
      released.released();
    }
    eraseIfUnwanted(job);
  }

  private void eraseIfUnwanted(Job job) {
    try {
      if (config
          .ledger()
          .view()
          .findRun(job.run())
          .filter(r -> r.spread() == job.shares())
          .isEmpty()) {
        new Workspace(job.directory(config.directory())).erase();
      }
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Cannot erase a snapshot of " + job.describe(), e);
    }
  }

  @Override
  public void erase(String run) throws IOException {
    Job.eraseDirectories(config.directory(), run);
  }

  /** As {@link Peer#offer}. */
  public CompletableFuture<Offer> offer(Job job) {
    SnapshotResumption found = open.get(job);
    return found == null ? CompletableFuture.completedFuture(Offer.NONE) : found.offer();
  }

  /** As {@link Peer#chunk}. */
  public byte[] chunk(Job job, long lease, long pages, long offset) {
    SnapshotResumption found = open.get(job);
    return found == null ? new byte[0] : found.donor().chunk(lease, pages, offset);
  }

  /** As {@link Peer#survey}. */
  public CompletableFuture<Peer.@Nullable Survey> survey(Job job, long base, long goneAfterMicros) {
    SnapshotResumption found = open.get(job);
    return found == null
        ? CompletableFuture.completedFuture(null)
        : found
            .survey(base, goneAfterMicros)
            .orTimeout(Peer.Survey.PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
            .handle((survey, late) -> survey);
  }
}
