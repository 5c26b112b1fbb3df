package io.cutwatch.checker.index;

import io.cutwatch.checker.Overflow;
import io.cutwatch.checker.PageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32C;

/**
 * Pages that wait on disk. They are written and read in order, a batch at a time. After an {@link
 * UncheckedIOException}, it must be {@link #clear cleared}.
 */
final class SpilledPages {
  private static final int BATCH_BYTES = 512 << 10;
  private static final int PART_BYTES = 32 << 20;

  /** The store needs the disk more. */
  private static final int FREE_PER_TAKEN = 8;

  /** Some minutes of the largest run. */
  private static final long MAX_DISK_BYTES = 16L << 30;

  private record Batch(long offset, int length, long checksum) {}

  private final Overflow overflow;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Queue<QueuedPage> unwritten = new ArrayDeque<>();
  private long heapBytes;
  private long diskBytes;
  private int lastPart;
  private int lastPartBytes;

  SpilledPages(Overflow overflow) {
    this.overflow = overflow;
  }

  boolean isEmpty() {
    return batches.isEmpty() && unwritten.isEmpty();
  }

  long heapBytes() {
    return heapBytes;
  }

  /** The page stays in the heap until the next {@link #flush}. */
  void add(QueuedPage page) {
    unwritten.add(page);
    heapBytes += page.heapBytes();
  }

  void flush() {
    while (!unwritten.isEmpty()) {
      write(takeUnwritten());
    }
  }

  private void write(List<QueuedPage> pages) {
    int length = pages.stream().mapToInt(QueuedPage::encodedBytes).sum();
    long room = (overflow.freeBytes().getAsLong() + diskBytes) / FREE_PER_TAKEN;
    if (diskBytes + length > Math.min(MAX_DISK_BYTES, room)) {
      throw new UncheckedIOException(new IOException("no room for more waiting pages"));
    }
    if (lastPartBytes >= PART_BYTES) {
      lastPart++;
      lastPartBytes = 0;
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    pages.forEach(page -> page.encode(bytes));
    long offset = PageFile.startOf(lastPart) + lastPartBytes;
    batches.add(new Batch(offset, length, checksumOf(bytes)));
    lastPartBytes += length;
    diskBytes += length;
    overflow.file().write(offset, bytes.flip());
  }

  /** Takes out the oldest batch. */
  List<QueuedPage> removeSome() {
    Batch batch = batches.poll();
    if (batch == null) {
      return takeUnwritten();
    }
    ByteBuffer bytes = ByteBuffer.allocate(batch.length);
    overflow.file().read(batch.offset, bytes);
    if (checksumOf(bytes) != batch.checksum) {
      throw new UncheckedIOException(new IOException("waiting pages are damaged"));
    }
    diskBytes -= batch.length;
    int part = PageFile.partOf(batch.offset);
    if (batches.isEmpty()) {
      deleteAll();
    } else if (PageFile.partOf(batches.element().offset) != part) {
      overflow.file().keepOnly(other -> other != part);
    }
    List<QueuedPage> pages = new ArrayList<>();
    for (bytes.flip(); bytes.hasRemaining(); ) {
      pages.add(QueuedPage.decode(bytes));
    }
    return pages;
  }

  private List<QueuedPage> takeUnwritten() {
    List<QueuedPage> taken = new ArrayList<>();
    for (long before = heapBytes; !unwritten.isEmpty() && before - heapBytes < BATCH_BYTES; ) {
      heapBytes -= unwritten.element().heapBytes();
      taken.add(unwritten.remove());
    }
    return taken;
  }

  void clear() {
    batches.clear();
    unwritten.clear();
    heapBytes = 0;
    deleteAll();
  }

  private void deleteAll() {
    diskBytes = 0;
    lastPart = 0;
    lastPartBytes = 0;
    try {
      overflow.file().keepOnly(part -> false);
    } catch (UncheckedIOException e) {
      // What is left is overwritten, or deleted the next time.
    }
  }

  private static long checksumOf(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate().clear());
    return checksum.getValue();
  }
}
