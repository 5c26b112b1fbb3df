package io.cutwatch.node.checking;

/**
 * Shares half of the heap between the checkers of a node. A checker's share is fixed while it is
 * open, so each takes half of what is left, and the first, often the only one, gets the most.
 */
public final class MemoryBudget {
  private static final long LEAST_BYTES = 16L << 20;
  private static final long MOST_BYTES = 1L << 30;

  private long leftBytes = Runtime.getRuntime().maxMemory() / 2;

  synchronized long take() {
    long share = Math.min(MOST_BYTES, Math.max(LEAST_BYTES, leftBytes / 2));
    leftBytes -= share;
    return share;
  }

  synchronized void giveBack(long share) {
    leftBytes += share;
  }
}
