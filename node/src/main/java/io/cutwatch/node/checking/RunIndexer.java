package io.cutwatch.node.checking;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.Indexer;
import io.cutwatch.node.checkpoints.CheckpointWriter;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.post.Counter;
import io.cutwatch.node.post.PostOffice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Indexes this node's histories of a spread run, and answers the lanes' letters about them. */
final class RunIndexer extends Worker {
  private final PostOffice post;
  private final HistorySource source;

  RunIndexer(Job job, Setting setting) {
    super(job, setting);
    Cluster cluster = Objects.requireNonNull(setting.cluster());
    source =
        new HeldHistories(
            job.run(), HistoryUnreadable.thrownBy(setting.histories(), job.run()), cluster);
    post = cluster.post();
  }

  @Override
  void work(long memoryBytes, boolean mayBorrow) throws IOException {
    try (Counter counter = post.counter(job.run());
        DiskPageFile pages = workspace.pages();
        var writer = new CheckpointWriter(workspace, pages, inbox::wake)) {
      inbox.ringAlso(counter::wake);
      Indexer indexer =
          new Resumption(job, cluster(), 0, workspace, pages)
              .restoreOrStart(
                  saved -> Indexer.restore(saved.state(), source, pages, memoryBytes, counter),
                  () -> new Indexer(source, pages, memoryBytes, counter));
      serve(indexer, counter, writer);
      if (wantsLastCheckpoint()) {
        writer.finish();
        checkpoint(indexer, writer);
        writer.finish();
      }
    } finally {
      inbox.ringAlso(null);
    }
  }

  private void serve(Indexer indexer, Counter counter, CheckpointWriter writer) {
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
      counter.drainInto(indexer::asked, indexer::askerGone);
      boolean more = indexer.step(System.nanoTime());
      if (System.nanoTime() - checkpointNanos >= 0) {
        checkpoint(indexer, writer);
        checkpointNanos = nextCheckpoint();
      }
      more |= writer.step();
      if (!more) {
        caughtUp();
      }
      counter.poll(more ? 0 : IDLE_STEP.toNanos(), inbox::isWoken);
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
