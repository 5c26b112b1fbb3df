package io.cutwatch.node.checking;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.Indexer;
import io.cutwatch.node.checkpoints.CheckpointWriter;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.post.Desk;
import io.cutwatch.node.post.PostOffice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Indexes this node's histories of a spread run, and answers the lanes' letters about them. */
final class RunIndexer extends Worker {
  private final PostOffice post;

  RunIndexer(Job job, Setting setting) {
    super(job, setting);
    post = Objects.requireNonNull(setting.post());
  }

  @Override
  void work(long memoryBytes, boolean mayBorrow) throws IOException, InterruptedException {
    Desk desk = post.desks().attend(job.run(), inbox::wake);
    try (DiskPageFile pages = workspace.pages();
        var writer = new CheckpointWriter(workspace, pages, inbox::wake)) {
      HistorySource source = HistoryUnreadable.thrownBy(setting.histories(), job.run());
      Indexer indexer =
          new Resumption(job, cluster(), 0, workspace, pages)
              .restoreOrStart(
                  saved -> Indexer.restore(saved.state(), source, pages, memoryBytes, desk),
                  () -> new Indexer(source, pages, memoryBytes, desk));
      serve(indexer, desk, writer);
      if (wantsLastCheckpoint()) {
        writer.finish();
        checkpoint(indexer, writer);
        writer.finish();
      }
    } finally {
      desk.leave();
    }
  }

  private void serve(Indexer indexer, Desk desk, CheckpointWriter writer)
      throws InterruptedException {
    // The store may also mirror the whole run, for a checker that has yet to hand over.
    Inbox.Reader ownHistories =
        (history, length, aliveMicros) -> {
          if (post.holds(history)) {
            indexer.historyGrew(history, length, aliveMicros);
          }
        };
    List<String> listedFor = List.of();
    long checkpointNanos = nextCheckpoint();
    while (!stopped()) {
      List<String> nodes = post.nodes();
      if (!nodes.equals(listedFor)) {
        listedFor = nodes;
        setting.histories().list(job.run(), inbox);
      }
      inbox.drainInto(ownHistories);
      desk.drainInto(indexer::asked, indexer::askerGone);
      boolean more = indexer.step(System.nanoTime());
      if (System.nanoTime() - checkpointNanos >= 0) {
        checkpoint(indexer, writer);
        checkpointNanos = nextCheckpoint();
      }
      more |= writer.step();
      if (!more) {
        caughtUp();
        inbox.await(IDLE_STEP_MILLIS);
      }
    }
  }

  private void checkpoint(Indexer indexer, CheckpointWriter writer) {
    if (writer.isIdle()) {
      writer.begin(
          new CheckpointWriter.Order(
              cluster(), 0, Map.of(), indexer.snapshot(), () -> true, indexer::checkpointStored));
    }
  }

  private long cluster() {
    return setting.ledger().view().clusterId();
  }
}
