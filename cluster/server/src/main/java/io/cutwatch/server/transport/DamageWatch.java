package io.cutwatch.server.transport;

import java.io.IOException;

/** Looks after the files that a leader sends to its followers. */
public interface DamageWatch {
  /** A follower could not be given the log or a snapshot. */
  void suspect();

  /** Call before a snapshot is sent. Throws if it is damaged. */
  void requireSound(long term, long index) throws IOException;

  /** No follower would take this voter's snapshots. */
  boolean isBeyondMending();
}
