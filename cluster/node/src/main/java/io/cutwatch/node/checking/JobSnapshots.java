package io.cutwatch.node.checking;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.CacheDisk;
import io.cutwatch.node.snapshots.Lender;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The snapshots of a node's jobs, in one directory, and what other nodes ask about them. */
public final class JobSnapshots implements Resumption.SavedJobs, SnapshotSource, AutoCloseable {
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
      Lenders lenders,
      Scheduler scheduler,
      Executor background,
      boolean saves,
      CacheDisk disk) {
    public Config(
        Ledger ledger,
        Histories histories,
        Path directory,
        Lenders lenders,
        Scheduler scheduler,
        Executor background,
        boolean saves) {
      this(ledger, histories, directory, lenders, scheduler, background, saves, CacheDisk.LOCAL);
    }

    Workspace workspaceOf(Job job) {
      return new Workspace(disk, job.directory(directory));
    }
  }

  private final Config config;
  private final Keepers keepers;
  private final Map<Job, SnapshotResumption> open = new ConcurrentHashMap<>();

  public JobSnapshots(Config config) {
    this.config = config;
    keepers = new Keepers(config::workspaceOf, config.scheduler());
  }

  /** Keeps a copy of the snapshots that these nodes take of these jobs. Call it now and then. */
  public void keep(Map<Job, Address> wanted, Function<Address, SnapshotSource> sources) {
    keepers.keep(wanted, sources);
  }

  @Override
  public void close() {
    keepers.close();
  }

  public List<NodeHealth.Kept> kept() {
    return keepers.kept();
  }

  @Override
  public Resumption of(Job job, Runnable wake) {
    keepers.yieldTo(job);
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
    return config.workspaceOf(job).hasSnapshot();
  }

  @Override
  public Exhaustions exhaustionsOf(Job job) {
    return new Exhaustions(job.exhaustionsFile(config.directory()));
  }

  @Override
  public void release(Job job) {
    SnapshotResumption released = open.remove(job);
    if (released != null) {
      released.released();
    }
    eraseIfUnwanted(job);
    keepers.checkerEnded(job);
  }

  private void eraseIfUnwanted(Job job) {
    try {
      if (config.ledger().view().findRun(job.run()).filter(job::isOf).isEmpty()) {
        config.workspaceOf(job).erase();
      }
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Cannot erase a snapshot of " + job.describe(), e);
    }
  }

  @Override
  public void erase(String run) throws IOException {
    keepers.stopAllOf(run);
    Job.eraseDirectories(config.directory(), run);
  }

  /** As {@link Peer#offer}. */
  public CompletableFuture<Offer> offer(Job job) {
    return lender(job).map(Lender::offer).orElse(CompletableFuture.completedFuture(Offer.NONE));
  }

  @Override
  public Offer offerAfter(Job job, long kept) {
    return lender(job).map(lender -> lender.offerAfter(kept)).orElse(Offer.NONE);
  }

  @Override
  public byte[] chunk(Job job, long lease, long offset) {
    return lender(job).map(lender -> lender.chunk(lease, offset)).orElse(new byte[0]);
  }

  @Override
  public void endLease(Job job, long lease) {
    lender(job).ifPresent(lender -> lender.endLease(lease));
  }

  private Optional<Lender> lender(Job job) {
    return Optional.ofNullable(open.get(job)).flatMap(SnapshotResumption::lender);
  }

  /** As {@link Peer#survey}, with no limit of time. Completing the result withdraws it. */
  public CompletableFuture<Peer.Survey> survey(Job job, Peer.SurveyTerms terms) {
    SnapshotResumption found = open.get(job);
    return found == null
        ? CompletableFuture.failedFuture(new CancellationException())
        : found.survey(terms);
  }
}
