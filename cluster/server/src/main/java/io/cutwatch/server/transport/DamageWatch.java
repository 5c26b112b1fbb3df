package io.cutwatch.server.transport;

/** Looks after the files that a leader sends to its followers. */
public interface DamageWatch {
  /** A follower could not be given the log or a snapshot. */
  void suspect();

  /** No follower would take this voter's snapshots. */
  boolean isBeyondMending();
}
