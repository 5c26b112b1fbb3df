package io.cutwatch.node;

import io.cutwatch.store.StoreStatus;
import java.nio.file.Path;

/**
 * Whether a store may have lost bytes that it had helped to confirm. No disk can tell that it is an
 * old copy, so every start brings that doubt, but for one that finds its {@link StopMark}. So does
 * a bad file. It lasts until the store has all that every other has. Close this after the store.
 * Thread-safe.
 */
public final class Refill implements AutoCloseable {
  private final StopMark mark;
  private volatile boolean underWay;
  private volatile int badFilesSeen;

  public Refill(Path store) {
    mark = new StopMark(store);
    underWay = !mark.take();
  }

  public void begin() {
    underWay = true;
  }

  public boolean mayLackCopies(StoreStatus status) {
    // In this order, since a review changes them in the other.
    return status.badFiles() > badFilesSeen || underWay;
  }

  /**
   * Call it about twice a second, once the store knows the members.
   *
   * @param leaving nothing belongs on it then, so it would never miss anything
   */
  public void review(StoreStatus status, boolean leaving) {
    if (status.badFiles() > badFilesSeen) {
      begin(); // It takes the store a moment to see what it now lacks.
      badFilesSeen = status.badFiles();
    } else if (!leaving && status.doubts().unheard().isEmpty() && status.missingBytes() == 0) {
      end();
    }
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
