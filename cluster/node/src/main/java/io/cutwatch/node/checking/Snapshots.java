package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The snapshots of a node's jobs, in one directory, and what other nodes ask about them. */
public final class Snapshots implements Resumption.Keeper {
  private static final System.Logger LOG = System.getLogger(Snapshots.class.getName());

  /**
   * What they all need.
   *
   * @param background for what waits for the disk or another node. No task may wait for another
   * @param saves false on a node that never restarts
   */
  public record Setting(
      LedgerView ledger,
      Histories histories,
      Path directory,
      Donors donors,
      Scheduler scheduler,
      Executor background,
      boolean saves) {}

  private record Key(Job job, long base) {}

  private final Setting setting;
  private final Map<Key, SnapshotResumption> open = new ConcurrentHashMap<>();

  public Snapshots(Setting setting) {
    this.setting = setting;
  }

  /** The newest is the nearest to the live edge. A successor goes back for any late watch. */
  @Override
  public long firstBase(Run run) {
    Retention retention = run.retention();
    if (retention == null) {
      return 0;
    }
    return (run.facts().finished() ? retention.startFor(run.watches()) : retention.newest())
        .number();
  }

  @Override
  public Resumption of(Job job, long base, Runnable wake) {
    var resumption = new SnapshotResumption(job, base, setting, wake);
    open.put(new Key(job, base), resumption);
    sweep(job);
    return resumption;
  }

  @Override
  public boolean saves() {
    return setting.saves();
  }

  @Override
  public boolean hasSaved(Job job) {
    return entriesOf(job).stream().anyMatch(entry -> new Workspace(entry).hasSnapshot());
  }

  @Override
  public void release(Job job, long base) {
    SnapshotResumption released = open.remove(new Key(job, base));
    if (released != null) {
      released.released();
    }
    sweep(job);
  }

  /** Erases the job's workspaces, but for those that are in use or that a checker would open. */
  private void sweep(Job job) {
    Set<Long> bases = new HashSet<>();
    open.keySet().stream().filter(key -> key.job.equals(job)).forEach(key -> bases.add(key.base));
    Run run = setting.ledger().findRun(job.run()).orElse(null);
    if (run != null && run.spread() == job.shares()) {
      Retention retention = run.retention();
      bases.add(firstBase(run));
      bases.add(retention == null ? 0 : retention.startFor(run.watches()).number());
    }
    List<Path> kept = bases.stream().map(b -> job.directory(setting.directory(), b)).toList();
    for (Path entry : entriesOf(job)) {
      try {
        if (!kept.contains(entry)) {
          new Workspace(entry).erase();
        }
      } catch (IOException e) {
        LOG.log(Level.ERROR, "Cannot erase a snapshot of " + job.describe(), e);
      }
    }
  }

  private List<Path> entriesOf(Job job) {
    Path directory = job.directory(setting.directory());
    try {
      return Files.isDirectory(directory) ? Directories.list(directory) : List.of();
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot list the snapshots of " + job.describe(), e);
      return List.of();
    }
  }

  @Override
  public void erase(String run) throws IOException {
    Job.eraseDirectories(setting.directory(), run);
  }

  /** As {@link Peer#offer}. */
  public CompletableFuture<Offer> offer(Job job, long base) {
    SnapshotResumption found = open.get(new Key(job, base));
    return found == null ? CompletableFuture.completedFuture(Offer.NONE) : found.donor().offer();
  }

  /** As {@link Peer#chunk}. */
  public byte[] chunk(Job job, long base, long lease, long pages, long offset) {
    SnapshotResumption found = open.get(new Key(job, base));
    return found == null ? new byte[0] : found.donor().chunk(lease, pages, offset);
  }

  /** As {@link Peer#survey}. */
  public CompletableFuture<Peer.@Nullable Survey> survey(
      Job job, long base, long goneBeforeMicros) {
    SnapshotResumption found = open.get(new Key(job, base));
    return found == null
        ? CompletableFuture.completedFuture(null)
        : found
            .survey(goneBeforeMicros)
            .orTimeout(Peer.Survey.PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
            .handle((survey, late) -> survey);
  }
}
