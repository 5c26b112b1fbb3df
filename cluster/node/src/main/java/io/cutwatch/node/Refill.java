package io.cutwatch.node;

import io.cutwatch.store.StoreMark;
import io.cutwatch.store.StoreStatus;
import java.util.function.BooleanSupplier;

/**
 * Whether a store may have lost bytes that it had helped to confirm. No disk can tell that it is an
 * old copy, so every start brings that doubt, but for one that has reached its {@link StoreMark}.
 * So does a bad file. It lasts until all that the store may have lost has two copies again.
 * Thread-safe.
 */
public final class Refill {
  private final StoreMark mark;
  private volatile int badFilesSeen;

  public Refill(StoreMark mark) {
    this.mark = mark;
  }

  public boolean mayLackCopies(StoreStatus status) {
    // In this order, since a review changes them in the other.
    return status.badFiles() > badFilesSeen || !mark.vouches();
  }

  /**
   * Call it about twice a second, once the store knows the members.
   *
   * @param leaving nothing belongs on it then, so it would never miss anything
   * @param madeUpFor asks the other nodes, once the store itself misses nothing
   */
  public void review(StoreStatus status, boolean leaving, BooleanSupplier madeUpFor) {
    if (status.badFiles() > badFilesSeen) {
      mark.withdraw(); // It takes the store a moment to see what it now lacks.
      badFilesSeen = status.badFiles();
    } else if (!leaving
        && !mark.vouches()
        && status.doubts().unheard().isEmpty()
        && status.missingBytes() == 0
        && madeUpFor.getAsBoolean()) {
      end();
    }
  }

  public void end() {
    mark.vouch();
  }
}
