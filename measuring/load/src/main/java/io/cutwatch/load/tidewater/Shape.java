package io.cutwatch.load.tidewater;

/** Who talks to whom. */
public enum Shape {
  /** Gateways, routers, shards and coordinators, in one causal graph. */
  STANDARD,
  /** Every process is connected to every other, and payments hop between them at random. */
  MESH,
  /** Groups of about 60 processes that never talk to each other. */
  GROUPS,
  /** As {@link #STANDARD}, but gateways consume their receipts long after they were sent. */
  LAGGING,
  /** Locks change hands through queues, in batches. Keys are long, and many rest for long. */
  QUEUED,
  /** All traffic passes a few hubs, to consumers that lag by seconds. */
  BROKERED,
  /** Hundreds of groups of five, watches with three variables, and locks with many readers. */
  QUORUMS,
  /** Half of the processes are jobs, which end and are replaced. */
  CHURNING,
  /** A fiftieth of all grants of a lock are wrong. */
  BUGGY,
  /** Cells of 100 processes, where a fifth of all messages go anywhere. */
  CELLS,
  /** Teams in three zones, with bursts, a thousand watches, and keys that never repeat. */
  FLEET;

  /** Whether the standard service has this shape. The others run only in memory. */
  public boolean isTidewater() {
    return this == STANDARD || this == MESH || this == GROUPS || this == LAGGING;
  }
}
