package io.cutwatch.server.raft.disk;

import io.cutwatch.server.raft.log.Position;
import io.cutwatch.wire.Address;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A user's consent that the ledger goes on from one node's log, and gives up any later commits. It
 * is kept in this process alone, so no restore can bring it back, and it is used once. Thread-safe.
 */
public final class Consent {
  private final AtomicReference<@Nullable Plan> given = new AtomicReference<>();

  /**
   * What all the nodes that are forced together are told.
   *
   * @param from the node that has the best of their logs
   * @param last the end of that log, as the user was shown it
   * @param era in which they go on
   */
  public record Plan(Address from, Position last, long era) {}

  public void give(Plan plan) {
    given.set(plan);
  }

  public boolean isGiven() {
    return plan().isPresent();
  }

  public Optional<Plan> plan() {
    return Optional.ofNullable(given.get());
  }

  /** Keeps a plan that has arrived since this one. */
  public void spend(Plan used) {
    given.compareAndSet(used, null);
  }

  public void spend() {
    given.set(null);
  }
}
