package io.cutwatch.server.transport;

import java.io.IOException;

/**
 * Stands between a Ratis server and the network. Each method returns once what a message claims
 * would survive a loss of power. If it throws, the message must not leave.
 */
public interface Durability {
  /** The voter has reached this term, and perhaps given its vote in it. */
  void requireTerm(long term, boolean voted) throws IOException;

  /** Ratis has written a leader's batch that ends with this entry. */
  void requireAppended(long term, long index) throws IOException;

  /**
   * Ratis has written the log up to this index, and is about to call that committed in this term.
   */
  void requireCommitted(long term, long index) throws IOException;

  /** A candidate whose log ends with this entry lacks nothing that this disk may have forgotten. */
  void requireElectable(long term, long index) throws IOException;
}
