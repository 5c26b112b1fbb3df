package io.cutwatch.checker.index;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the shards' turns early, so that the index can take in the pass that is ahead. It is the
 * last task of its batch, and so runs when a thread has nothing else to do. No thread then waits
 * for the slowest shard, which goes on from its own position in the next step.
 */
public final class Recall implements Runnable {
  private @Nullable BooleanSupplier interruption;
  private boolean expected;
  private volatile boolean sounded;

  /** Call before each batch of shards, with whether this will be among its tasks. */
  public void reset(boolean isInBatch) {
    expected = isInBatch;
    sounded = false;
    interruption = null;
  }

  /** Until the next {@link #reset}, it also sounds while this is true. */
  public void soundWhile(BooleanSupplier condition) {
    interruption = condition;
  }

  @Override
  public void run() {
    sounded = true;
  }

  /** Whether a shard can go on without keeping a thread idle, since it will be told of one. */
  public boolean isAwaited() {
    return expected && !sounded;
  }

  public boolean hasSounded() {
    return sounded || (interruption != null && interruption.getAsBoolean());
  }
}
