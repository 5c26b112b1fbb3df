package io.cutwatch.checker.index;

import io.cutwatch.checker.Overflow;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Unread pages, in the order in which they came. Those that do not fit its memory wait on disk. */
final class PageQueue {
  private final Queue<QueuedPage> inMemory = new ArrayDeque<>();
  private final SpilledPages spilled;
  private final Runnable dropped;
  private long heapBytes;
  private long length;
  private boolean diskFailed;

  /** {@code dropped} is called after each {@link #dropAll}, as when the disk fails or is full. */
  PageQueue(Overflow overflow, Runnable dropped) {
    spilled = new SpilledPages(overflow);
    this.dropped = dropped;
  }

  boolean isEmpty() {
    return inMemory.isEmpty() && spilled.isEmpty();
  }

  boolean hasSpilled() {
    return !spilled.isEmpty();
  }

  /** That of all its pieces together. */
  long length() {
    return length;
  }

  void add(QueuedPage page, long maxHeapBytes) {
    length += page.length();
    if (spilled.isEmpty() && (heapBytes < maxHeapBytes || inMemory.isEmpty())) {
      keepInMemory(page);
      return;
    }
    spilled.add(page);
    if (spilled.heapBytes() > maxHeapBytes / 4) {
      writeBehind();
      dropAllIfDiskFailed();
    }
  }

  /** This and {@link #readAhead} may be done by a task, to spare the checker's own thread. */
  void writeBehind() {
    useDisk(spilled::flush);
  }

  void readAhead(long wantedHeapBytes) {
    useDisk(
        () -> {
          while (heapBytes < wantedHeapBytes && hasSpilled()) {
            spilled.removeSome().forEach(this::keepInMemory);
          }
        });
  }

  private void useDisk(Runnable work) {
    try {
      if (!diskFailed) {
        work.run();
      }
    } catch (UncheckedIOException e) {
      diskFailed = true;
    }
  }

  /** Call after those tasks. */
  void dropAllIfDiskFailed() {
    if (diskFailed) {
      dropAll();
    }
  }

  private void keepInMemory(QueuedPage page) {
    inMemory.add(page);
    heapBytes += page.heapBytes();
  }

  /** Takes out the oldest page, if there is one and it passes the test. */
  @Nullable QueuedPage pollIf(Predicate<QueuedPage> wanted) {
    if (inMemory.isEmpty() && hasSpilled()) {
      readAhead(1);
      dropAllIfDiskFailed();
    }
    if (inMemory.isEmpty() || !wanted.test(inMemory.element())) {
      return null;
    }
    uncount(inMemory.element());
    return inMemory.remove();
  }

  /** Takes out such pages as are in memory and pass the test. */
  List<QueuedPage> removeFromMemory(Predicate<QueuedPage> unwanted) {
    List<QueuedPage> removed = inMemory.stream().filter(unwanted).toList();
    inMemory.removeIf(unwanted);
    removed.forEach(this::uncount);
    return removed;
  }

  private void uncount(QueuedPage page) {
    heapBytes -= page.heapBytes();
    length -= page.length();
  }

  void dropAll() {
    inMemory.clear();
    spilled.clear();
    heapBytes = 0;
    length = 0;
    diskFailed = false;
    dropped.run();
  }
}
