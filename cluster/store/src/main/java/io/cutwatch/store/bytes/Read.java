package io.cutwatch.store.bytes;

import org.jspecify.annotations.Nullable;

/** A read of one history, which its sources fill part by part. */
public final class Read {
  public final long history;
  public final long from;
  public final long to;
  private final byte @Nullable [] into;
  private final int at;
  private final Ranges filled = new Ranges();

  /** With no array, it only asks whether the bytes are there. */
  public Read(long history, long offset, byte @Nullable [] into, int at, int length) {
    this.history = history;
    this.from = offset;
    this.to = offset + length;
    this.into = into;
    this.at = at;
  }

  /** Takes what it can use of bytes that belong at an offset of the history. */
  public void offer(long offset, byte[] bytes, int start, int length) {
    long first = Math.max(from, offset);
    long end = Math.min(to, offset + length);
    if (first < end && into != null) {
      System.arraycopy(
          bytes,
          start + (int) (first - offset),
          into,
          at + (int) (first - from),
          (int) (end - first));
    }
    cover(first, end);
  }

  public boolean isOnlyAsking() {
    return into == null;
  }

  /** For one that {@link #isOnlyAsking}: a source has the bytes between these offsets. */
  public void cover(long first, long end) {
    filled.add(first, end);
  }

  public long firstMissing(long offset) {
    return filled.firstMissing(offset);
  }

  public boolean isDone() {
    return firstMissing(from) >= to;
  }
}
