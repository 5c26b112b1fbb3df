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
  LAGGING
}
