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
import java.util.Map;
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

  /**
   * A node that keeps up is asked first. One that is behind is still better than nothing, but may
   * be no further than this node's own checkpoint. If none can lend, the workspace stays as it was.
   */
  @Override
  public void accept(Job job, Workspace workspace) {
    if (workspace.isYoungerThan(YOUNG)) {
      return;
    }
    Peer.Index worst = workspace.hasCheckpoint() ? Peer.Index.OPEN : Peer.Index.BEHIND;
    List<Map.Entry<Address, Peer.Index>> bestFirst =
        peers.ask(lenders.apply(job), peer -> peer.index(job)).entrySet().stream()
            .filter(answer -> answer.getValue().compareTo(worst) <= 0)
            .sorted(Map.Entry.comparingByValue())
            .toList();
    for (var answer : bestFirst) {
      try {
        if (borrow(answer.getKey(), job, workspace)) {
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
