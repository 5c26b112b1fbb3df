package io.cutwatch.node.peers;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checkpoints.Loan;
import io.cutwatch.store.StoreStatus;
import java.util.List;

/** What one node can say from its own state, without asking any other. It throws if it cannot. */
public interface Peer {
  /** A history as far as this node has it. */
  record Held(long history, String process, long length, long aliveMicros) {}

  /**
   * What only a status needs, and costs too much for {@link #health}.
   *
   * @param hosts the shippers that are connected to it
   * @param checkerDiskBytes its checkers' scratch files and checkpoints
   */
  record Inventory(List<StoreStatus.Host> hosts, long checkerDiskBytes) {}

  /** What it has of a job's checker, from the most to the least ready for a question. */
  enum Index {
    OPEN,
    BEHIND,
    /** Behind, and with no checkpoint yet. */
    STARTING,
    SAVED,
    NONE
  }

  /** Small, whatever the cluster's size, since nodes keep asking each other for it. */
  NodeHealth health();

  Inventory inventory();

  Index index(Job job);

  /** Opens the job's checker if it must: from its checkpoint or, with none, from nothing. */
  Insight explain(Job job, Question question);

  /** A fresh checkpoint of the job, if the node is doing it. */
  Loan offer(Job job);

  /** As {@code Lender.pages}. */
  byte[] pages(Job job, long edition, long offset);

  /** Empty if the node is not checking the run. */
  List<WatchProgress> progress(String run);

  List<Held> histories(String run);

  /** What holds the run's trimming back, if this node made the last try at a base. */
  List<Needs.Hold> holds(String run);

  byte[] read(String run, long history, long offset, int length);
}
