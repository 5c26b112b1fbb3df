package io.cutwatch.server.raft.admission;

import io.cutwatch.server.raft.log.Replica;

/** What a node does on finding that the cluster has lost entries which its replica has applied. */
public final class Divergence {
  private final Replica replica;
  private final Runnable halt;
  private boolean reliedOn;
  private boolean halted;

  public Divergence(Replica replica, Runnable halt) {
    this.replica = replica;
    this.halt = halt;
  }

  public synchronized void rely() {
    reliedOn = true;
  }

  /** Whoever relies on the replica remembers what it showed, and must not act on the new log. */
  synchronized void found() {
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
