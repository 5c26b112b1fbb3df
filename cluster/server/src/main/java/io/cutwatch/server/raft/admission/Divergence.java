package io.cutwatch.server.raft.admission;

import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.wire.Address;

/** What a node does on finding that the cluster has lost entries which its replica has applied. */
public final class Divergence {
  private final Replica replica;
  private final Runnable halt;
  private final StrayNote note;
  private boolean reliedOn;
  private boolean halted;

  public Divergence(Replica replica, Runnable halt, StrayNote note) {
    this.note = note;
    this.replica = replica;
    this.halt = halt;
  }

  public synchronized void rely() {
    reliedOn = true;
  }

  /** It does not insist on the note, since it must stop acting on what was lost. */
  void foundBy(Address voter) {
    note.leaveWith(voter);
    giveUpReplica();
  }

  /** Whoever relies on the replica remembers what it showed, and must not act on the new log. */
  private synchronized void giveUpReplica() {
    if (reliedOn) {
      halted = true;
      halt.run();
    } else {
      replica.clear();
    }
  }

  public synchronized boolean hasHalted() {
    return halted;
  }
}
