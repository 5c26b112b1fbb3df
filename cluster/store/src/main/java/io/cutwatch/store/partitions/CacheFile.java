package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a {@link Segment}, for bytes that are no copy. They may be of any groups, nothing
 * is synced, and the directory is only in memory. Immutable.
 */
record CacheFile(Disk disk, String name, long bytes, SegmentDirectory directory) {
  private static final int HEAP_PER_EXTENT = 4 * Long.BYTES;

  /**
   * Writes what the run's partitions lack of these tables, and returns null if that is nothing.
   *
   * @param tables in the order of their histories
   */
  static @Nullable CacheFile write(
      Disk disk, String name, int blockBytes, RunStorage run, List<Memtable> tables)
      throws IOException {
    var extents = new ExtentWriter(disk, name, blockBytes);
    for (Memtable table : tables) {
      table.forEach(
          (history, offset, bytes, start, length) -> {
            Partition own = run.partitions.get(Placement.groupOf(history));
            long lacking = own == null ? offset : own.coverage.firstMissing(history, offset);
            extents.add(history, lacking, offset, bytes, start, length);
          });
    }
    if (extents.isEmpty()) {
      return null;
    }
    var directory = new Encoder();
    long bytes = extents.finish(run.name, directory);
    return new CacheFile(disk, name, bytes, new SegmentDirectory(new Decoder(directory.toBytes())));
  }

  /** Fills in what it has, and returns whether it has any of that. */
  boolean read(Read read) throws IOException {
    long from = read.firstMissing(read.from);
    int first = directory.search(read.history, from);
    int next = first;
    for (; directory.isOf(next, read.history) && directory.offsets[next] < read.to; next++) {
      if (read.isOnlyAsking()) {
        read.cover(directory.offsets[next], directory.end(next));
      } else {
        new SegmentReader(disk, name, directory, false).read(next, from, read.to, read::offer);
      }
    }
    return next > first;
  }

  long heapBytes() {
    return (long) HEAP_PER_EXTENT * directory.size();
  }
}
