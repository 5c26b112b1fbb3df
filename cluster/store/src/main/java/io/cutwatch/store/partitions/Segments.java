package io.cutwatch.store.partitions;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The segments of one partition. Any thread may read, and one at a time may change them. */
public final class Segments {
  /** Where a segment says that a byte of a span is. */
  private enum Side {
    HERE,
    EARLIER,
    LATER,
    UNKNOWN
  }

  /** Those that a read has failed on. */
  public final Set<Segment> suspects = ConcurrentHashMap.newKeySet();

  private final Disk disk;
  private final DirectoryCache directories;

  /** In the order of {@link Segment#last}. */
  private volatile List<Segment> all = List.of();

  private SegmentIndex index = new SegmentIndex();

  Segments(Disk disk, DirectoryCache directories) {
    this.disk = disk;
    this.directories = directories;
  }

  public List<Segment> all() {
    return all;
  }

  synchronized void add(Segment segment, SegmentDirectory directory) {
    List<Segment> next = new ArrayList<>(all);
    next.add(segment);
    all = next;
    index.add(segment, directory);
  }

  /** With no new index, the segments must have the bytes of the old ones, less what is trimmed. */
  synchronized void replace(List<Segment> next, @Nullable SegmentIndex nextIndex) {
    all = next;
    index = nextIndex == null ? index : nextIndex;
  }

  synchronized void forget(LongPredicate histories) {
    index.forget(histories);
  }

  synchronized long firstMissing(long history, long from) {
    return index.firstMissing(history, from);
  }

  synchronized long nextStart(long history, long after) {
    return index.nextStart(history, after);
  }

  synchronized void cover(Coverage coverage) {
    index.cover(coverage);
  }

  public synchronized boolean isWithin(LongBinaryOperator firstMissing) {
    return index.isWithin(firstMissing);
  }

  private synchronized SegmentIndex.@Nullable Span spanFrom(long history, long offset) {
    return index.spanFrom(history, offset);
  }

  /** Fills in what the segments have. */
  void read(Read read) throws IOException {
    for (long offset = read.firstMissing(read.from); offset < read.to; ) {
      SegmentIndex.Span span = spanFrom(read.history, offset);
      if (span == null || span.from >= read.to) {
        return;
      }
      offset = Math.max(offset, span.from);
      List<Segment> segments = all;
      try {
        offset = read.firstMissing(readExtent(segments, span, offset, read));
      } catch (IOException e) {
        // If the segments have changed, a merge may have removed the file.
        if (segments == all) {
          throw e;
        }
      }
    }
  }

  /** Reads on from an offset within one extent, and returns where that ends. */
  private long readExtent(List<Segment> segments, SegmentIndex.Span span, long offset, Read read)
      throws IOException {
    Segment segment = find(segments, span, read.history, offset);
    SegmentDirectory directory = directoryOf(segment);
    int extent = directory.search(read.history, offset);
    try {
      new SegmentReader(disk, segment.file(), directory, false)
          .read(extent, offset, read.to, read::offer);
    } catch (DamageException e) {
      suspects.add(segment);
      throw e;
    }
    span.hint = segment.last();
    return directory.end(extent);
  }

  private Segment find(List<Segment> segments, SegmentIndex.Span span, long history, long offset)
      throws IOException {
    int first = indexOf(segments, span.firstSegment);
    int last = Math.min(segments.size() - 1, indexOf(segments, span.lastSegment));
    int low = first;
    int high = last;
    int probe = Math.max(low, Math.min(high, indexOf(segments, span.hint)));
    for (boolean hinted = true; low <= high; hinted = false) {
      int at = probe;
      Side side = sideOf(segments.get(at), span, history, offset);
      while (side == Side.UNKNOWN && at < high) {
        side = sideOf(segments.get(++at), span, history, offset);
      }
      if (side == Side.HERE) {
        return segments.get(at);
      } else if (side == Side.LATER) {
        low = at + 1;
      } else {
        high = probe - 1;
      }
      probe = hinted && side == Side.LATER ? low : (low + high) >>> 1;
    }
    // A crash can leave the same bytes in two segments, which misleads a bisection.
    for (int at = first; at <= last; at++) {
      if (sideOf(segments.get(at), span, history, offset) == Side.HERE) {
        return segments.get(at);
      }
    }
    throw new IOException("history " + HistoryIds.format(history) + " has been trimmed");
  }

  private Side sideOf(Segment segment, SegmentIndex.Span span, long history, long offset)
      throws IOException {
    SegmentDirectory directory = directoryOf(segment);
    int extent = directory.search(history, offset);
    if (directory.isOf(extent, history) && directory.offsets[extent] < span.to) {
      return directory.offsets[extent] <= offset ? Side.HERE : Side.EARLIER;
    }
    return directory.isOf(extent - 1, history) && directory.end(extent - 1) > span.from
        ? Side.LATER
        : Side.UNKNOWN;
  }

  private SegmentDirectory directoryOf(Segment segment) throws IOException {
    try {
      return directories.of(segment);
    } catch (DamageException e) {
      suspects.add(segment);
      throw e;
    }
  }

  /** That of the first segment that has this number, has taken its place, or is later. */
  private static int indexOf(List<Segment> segments, long number) {
    int low = 0;
    for (int high = segments.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).last() < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
