package io.cutwatch.node.post;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A queue of letters that is bounded in bytes, by itself and together with the node's other trays.
 * A full one drops letters, which costs a lane only the time to ask again. Thread-safe.
 */
final class Tray<T> {
  static final long MOST_BYTES = 32L << 20;
  private static final long MOST_BYTES_OF_ALL = 128L << 20;

  /** So much is taken in any case, so that stuck readers cannot silence the others. */
  private static final long OWN_BYTES = 64L << 10;

  private static final int BYTES_PER_ITEM = 64;

  private record Item<T>(T value, long bytes) {}

  private final Queue<Item<T>> items = new ArrayDeque<>();
  private final AtomicLong bytesOfAll;
  private long bytes;
  private boolean closed;

  Tray(AtomicLong bytesOfAll) {
    this.bytesOfAll = bytesOfAll;
  }

  /** Returns false if the letter was dropped. */
  synchronized boolean offer(T letter, int length) {
    boolean full =
        bytes >= MOST_BYTES || (bytes >= OWN_BYTES && bytesOfAll.get() >= MOST_BYTES_OF_ALL);
    return !full && add(letter, length);
  }

  /** For notices, which are few and must not be lost. */
  synchronized boolean add(T notice) {
    return add(notice, 0);
  }

  private boolean add(T value, int length) {
    if (!closed) {
      var item = new Item<>(value, (long) length + BYTES_PER_ITEM);
      items.add(item);
      count(item.bytes());
    }
    return !closed;
  }

  synchronized @Nullable T poll() {
    Item<T> item = items.poll();
    if (item == null) {
      return null;
    }
    count(-item.bytes());
    return item.value();
  }

  synchronized boolean isEmpty() {
    return items.isEmpty();
  }

  synchronized int size() {
    return items.size();
  }

  /** Drops what it holds, and all that comes later. */
  synchronized void close() {
    closed = true;
    items.clear();
    count(-bytes);
  }

  private void count(long change) {
    bytes += change;
    bytesOfAll.addAndGet(change);
  }
}
