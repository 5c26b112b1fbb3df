package io.cutwatch.node.checking;

import io.cutwatch.node.checkpoints.Loan;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Starts a checker from another node's checkpoint. A node that steps in, or returns with an empty
 * disk, would otherwise need a good part of the run's length to catch up.
 */
public final class Borrower implements BiConsumer<Job, Workspace> {
  private static final System.Logger LOG = System.getLogger(Borrower.class.getName());

  /** From a checkpoint this young, catching up is no slower than borrowing. */
  private static final Duration YOUNG = Duration.ofSeconds(10);

  private final Function<Job, List<Address>> lenders;
  private final Peers peers;

  public Borrower(Function<Job, List<Address>> lenders, Peers peers) {
    this.lenders = lenders;
    this.peers = peers;
  }

  /** Leaves the workspace as it was if no node that keeps up with the job can lend. */
  @Override
  public void accept(Job job, Workspace workspace) {
    if (workspace.isYoungerThan(YOUNG)) {
      return;
    }
    for (var answer : peers.ask(lenders.apply(job), peer -> peer.index(job)).entrySet()) {
      try {
        if (answer.getValue() == Peer.Index.OPEN && borrow(answer.getKey(), job, workspace)) {
          LOG.log(
              Level.INFO,
              "The work on {0} goes on from the checkpoint of {1}",
              job.describe(),
              answer.getKey());
          return;
        }
      } catch (IOException | RuntimeException e) {
        LOG.log(Level.INFO, "Cannot borrow the checkpoint of {0}: {1}", answer.getKey(), e);
      }
    }
  }

  private boolean borrow(Address node, Job job, Workspace workspace) throws IOException {
    Peer lender = peers.at(node);
    Loan loan = lender.offer(job);
    Workspace.Checkpoint checkpoint = loan.checkpoint();
    if (checkpoint != null) {
      workspace.replace(
          checkpoint, loan.pageBytes(), offset -> lender.pages(job, loan.edition(), offset));
    }
    return checkpoint != null;
  }
}
