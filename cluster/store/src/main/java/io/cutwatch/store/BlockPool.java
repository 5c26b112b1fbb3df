package io.cutwatch.store;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Arrays that are used again and again. Bytes that wait seconds for their segment would otherwise
 * fill the collector's old generation. Thread-safe.
 */
final class BlockPool {
  final int blockBytes;
  private final long maxFree;
  private final Deque<byte[]> free = new ArrayDeque<>();

  BlockPool(int blockBytes, long maxFreeBytes) {
    this.blockBytes = blockBytes;
    maxFree = maxFreeBytes / blockBytes;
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
