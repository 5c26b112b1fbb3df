package io.cutwatch.load.worker;

import java.util.ArrayList;
import java.util.List;

/** Batches of {@link Frames} on their way to one loop. Thread-safe, and it never blocks. */
final class BatchQueue {
  private static final long MAX_BYTES = 32 << 20;

  private List<byte[]> batches = new ArrayList<>();
  private long bytes;

  /** Returns whether the reader is so far behind that senders should shed what they can. */
  synchronized boolean add(byte[] batch) {
    batches.add(batch);
    bytes += batch.length;
    return isBackedUp();
  }

  synchronized boolean isBackedUp() {
    return bytes > MAX_BYTES;
  }

  synchronized List<byte[]> takeAll() {
    List<byte[]> taken = batches;
    batches = new ArrayList<>();
    bytes = 0;
    return taken;
  }
}
