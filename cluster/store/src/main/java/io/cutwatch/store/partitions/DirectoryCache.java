package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.Disk;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The directories of the segments that were read last, within a fixed size. Thread-safe. */
public final class DirectoryCache {
  /** At 32 bytes each. */
  private static final int MAX_EXTENTS = 1 << 19;

  private static final int OVERHEAD_EXTENTS = 10;

  private final Disk disk;
  private final Map<Segment, SegmentDirectory> cached = new LinkedHashMap<>(16, 0.75f, true);
  private long extents;

  public DirectoryCache(Disk disk) {
    this.disk = disk;
  }

  SegmentDirectory of(Segment segment) throws IOException {
    SegmentDirectory found;
    synchronized (this) {
      found = cached.get(segment);
    }
    if (found == null) {
      found = SegmentDirectory.load(disk, segment);
      put(segment, found);
    }
    return found;
  }

  synchronized void remove(Segment segment) {
    SegmentDirectory removed = cached.remove(segment);
    extents -= removed == null ? 0 : removed.size() + OVERHEAD_EXTENTS;
  }

  public synchronized void clear() {
    cached.clear();
    extents = 0;
  }

  private synchronized void put(Segment segment, SegmentDirectory directory) {
    remove(segment);
    cached.put(segment, directory);
    extents += directory.size() + OVERHEAD_EXTENTS;
    while (extents > MAX_EXTENTS) {
      remove(cached.keySet().iterator().next());
    }
  }
}
