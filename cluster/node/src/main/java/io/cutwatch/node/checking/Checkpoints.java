package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The checkpoints of a node's jobs, in one directory. */
public final class Checkpoints implements Resumption.Keeper {
  /**
   * What they all need.
   *
   * @param borrow may put another node's checkpoint of a job into its workspace
   * @param saves false on a node that never restarts
   */
  public record Setting(
      LedgerView ledger,
      Histories histories,
      Path directory,
      BiConsumer<Job, Workspace> borrow,
      boolean saves) {}

  private final Setting setting;
  private final Map<Job, CheckpointResumption> byJob = new ConcurrentHashMap<>();

  public Checkpoints(Setting setting) {
    this.setting = setting;
  }

  public @Nullable CheckpointResumption find(Job job) {
    return byJob.get(job);
  }

  @Override
  public Resumption of(Job job, Runnable wake) {
    var resumption = new CheckpointResumption(job, setting, wake);
    byJob.put(job, resumption);
    return resumption;
  }

  @Override
  public boolean saves() {
    return setting.saves();
  }

  @Override
  public boolean hasSaved(Job job) {
    return job.workspace(setting.directory()).hasCheckpoint();
  }

  @Override
  public void release(Job job) {
    CheckpointResumption released = byJob.remove(job);
    if (released != null && !released.isWanted()) {
      released.erase();
    }
  }

  @Override
  public void erase(String run) throws IOException {
    Job.eraseWorkspaces(setting.directory(), run);
  }
}
