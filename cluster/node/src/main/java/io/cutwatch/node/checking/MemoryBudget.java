package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;

/**
 * Shares half of the heap between the workers of a node. A share is fixed while its worker is open,
 * so each takes half of what is left, and the first, often the only one, gets the most. Lanes start
 * together, so they get equal shares.
 */
public final class MemoryBudget {
  private static final long LEAST_BYTES = 16L << 20;

  private static final long MOST_BYTES = 1L << 30;

  private final long allBytes = Runtime.getRuntime().maxMemory() / 2;
  private long leftBytes = allBytes;
  private int lanes = 1;

  synchronized void expectLanes(int count) {
    lanes = Math.max(1, count);
  }

  synchronized long take(Job job) {
    long fair = job.isLane() ? Math.min(leftBytes / 2, allBytes / (lanes + 1)) : leftBytes / 2;
    long share = Math.min(MOST_BYTES, Math.max(LEAST_BYTES, fair));
    leftBytes -= share;
    return share;
  }

  synchronized void giveBack(long share) {
    leftBytes += share;
  }
}
