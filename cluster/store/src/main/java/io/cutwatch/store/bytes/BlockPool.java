package io.cutwatch.store.bytes;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Arrays that are used again and again. Bytes that wait seconds for their segment would otherwise
 * fill the collector's old generation. Thread-safe.
 */
public final class BlockPool {
  final int blockBytes;
  private final long maxFree;
  private final Deque<byte[]> free = new ArrayDeque<>();

  /** The pool's blocks have the largest size up to this that is a power of two. */
  public BlockPool(int maxBlockBytes, long maxFreeBytes) {
    blockBytes = Integer.highestOneBit(maxBlockBytes);
    maxFree = maxFreeBytes / blockBytes;
  }

  /** Which of a row of blocks has an address. */
  int blockOf(long address) {
    return (int) (address >>> Integer.numberOfTrailingZeros(blockBytes));
  }

  /** Where the address is in that block. */
  int within(long address) {
    return (int) address & (blockBytes - 1);
  }

  synchronized byte[] take() {
    return free.isEmpty() ? new byte[blockBytes] : free.pop();
  }

  synchronized void give(byte[] block) {
    if (free.size() < maxFree) {
      free.push(block);
    }
  }
}
