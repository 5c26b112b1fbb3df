package io.cutwatch.server.raft.disk;

import io.cutwatch.server.raft.log.Position;
import org.jspecify.annotations.Nullable;

/**
 * A user's consent that the ledger goes on from this voter's log, and gives up any later commits.
 * It is kept in this process alone, so no restore can bring it back, and it is used once.
 * Thread-safe.
 */
public final class Consent {
  private volatile @Nullable Position shown;

  /** The user has been shown a log that ends here. */
  public void give(Position last) {
    shown = last;
  }

  public boolean isGiven() {
    return shown != null;
  }

  /** A shorter log would give up more than the user was shown. */
  public boolean covers(Position last) {
    Position least = shown;
    return least != null && last.compareTo(least) >= 0;
  }

  public void spend() {
    shown = null;
  }
}
