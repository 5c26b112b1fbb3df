package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes a job up from its checkpoint or, if that is of no use, from nothing. */
record Resumption(Job job, long cluster, long base, Workspace workspace, DiskPageFile pages) {
  private static final System.Logger LOG = System.getLogger(Resumption.class.getName());

  Checker restoreOrStart(Function<Workspace.Checkpoint, Checker> restore, Supplier<Checker> start)
      throws IOException {
    try {
      Workspace.Checkpoint saved = workspace.load();
      if (saved != null && saved.cluster() == cluster && saved.base() == base) {
        return restore.apply(saved);
      }
    } catch (HistoryUnreadable e) {
      // A store that has just restarted has yet to learn again how much is confirmed.
      pages.close();
      throw e;
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.WARNING, "The checkpoint of {0} is unusable: {1}", job.describe(), e);
    }
    pages.close();
    workspace.erase();
    return start.get();
  }
}
