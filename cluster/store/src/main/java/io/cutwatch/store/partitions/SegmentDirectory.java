package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.wire.Decoder;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The extents of a {@link Segment}, in its order. Immutable. */
public final class SegmentDirectory {
  public final String run;
  final int blockBytes;
  final long[] histories;
  final long[] offsets;
  final long[] lengths;

  /** Where each extent starts in the file, and last where they end. */
  final long[] positions;

  /**
   * Reads the run, the block size, a count, and each history (less the last), offset and length.
   */
  SegmentDirectory(Decoder in) {
    run = in.text();
    blockBytes = in.upTo(Integer.MAX_VALUE);
    int count = in.upTo(Integer.MAX_VALUE);
    histories = new long[count];
    offsets = new long[count];
    lengths = new long[count];
    positions = new long[count + 1];
    for (int i = 0; i < count; i++) {
      histories[i] = (i == 0 ? 0 : histories[i - 1]) + in.number();
      offsets[i] = in.length();
      lengths[i] = in.length();
      long blocks = (lengths[i] + blockBytes - 1) / blockBytes;
      positions[i + 1] = positions[i] + lengths[i] + blocks * Integer.BYTES;
    }
  }

  public static SegmentDirectory load(Disk disk, Segment segment) throws IOException {
    return load(disk, segment.file(), segment.bytes());
  }

  static SegmentDirectory load(Disk disk, String file, long bytes) throws IOException {
    long end = bytes - Integer.BYTES;
    byte[] size = new byte[Integer.BYTES];
    DamageException.readOrThrow(disk, file, Math.max(0, end), size, size.length);
    long position = end - ByteBuffer.wrap(size).getInt();
    Decoder record = position < 0 ? null : Records.read(disk, file, position, end, 0);
    if (record == null) {
      throw new DamageException(file);
    }
    return new SegmentDirectory(Records.versioned(record, file, Records.VERSION));
  }

  void cover(Coverage coverage) {
    for (int i = 0; i < size(); i++) {
      coverage.add(histories[i], offsets[i], end(i), 0);
    }
  }

  int size() {
    return histories.length;
  }

  long end(int extent) {
    return offsets[extent] + lengths[extent];
  }

  /** The first extent that is of a later history, or of this one and ends after the offset. */
  int search(long history, long offset) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (histories[middle] < history || (histories[middle] == history && end(middle) <= offset)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean isOf(int extent, long history) {
    return extent >= 0 && extent < size() && histories[extent] == history;
  }
}
