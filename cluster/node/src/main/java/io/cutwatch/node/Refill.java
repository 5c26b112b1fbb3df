package io.cutwatch.node;

import io.cutwatch.store.StoreStatus;
import java.nio.file.Path;

/**
 * Whether a store may have lost bytes that it had helped to confirm. No disk can tell that it is an
 * old copy, so every start brings that doubt, but for one that finds its {@link StopMark}. It lasts
 * until the store has all that every other has. Close this after the store. Thread-safe.
 */
public final class Refill implements AutoCloseable {
  private final StopMark mark;
  private volatile boolean underWay;

  public Refill(Path store) {
    mark = new StopMark(store);
    underWay = !mark.take();
  }

  public void begin() {
    underWay = true;
  }

  public boolean isUnderWay() {
    return underWay;
  }

  /** A file that cannot be read leaves the same doubt. */
  public boolean mayLackCopies(StoreStatus status) {
    return underWay || (!status.doubts().unreadable().isEmpty() && !isComplete(status));
  }

  /** The store must know the members by now. */
  public void endIfComplete(StoreStatus status) {
    if (isComplete(status)) {
      end();
    }
  }

  private static boolean isComplete(StoreStatus status) {
    return status.doubts().unheard().isEmpty() && status.missingBytes() == 0;
  }

  public void end() {
    underWay = false;
  }

  @Override
  public void close() {
    if (!underWay) {
      mark.leave();
    }
  }
}
