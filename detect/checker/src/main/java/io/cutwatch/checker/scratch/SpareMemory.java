package io.cutwatch.checker.scratch;

/** Memory that goes to whichever {@link Scratch} needs it first. Thread-safe. */
public final class SpareMemory {
  private final long bytes;
  private volatile long leftBytes;

  public SpareMemory(long bytes) {
    this.bytes = bytes;
    leftBytes = bytes;
  }

  long bytes() {
    return bytes;
  }

  long leftBytes() {
    return leftBytes;
  }

  boolean take(int wanted) {
    if (leftBytes < wanted) {
      return false;
    }
    synchronized (this) {
      long left = leftBytes - wanted;
      leftBytes = Math.max(0, left);
      return left >= 0;
    }
  }
}
