package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Reads checked blocks of one {@link Segment}, through a buffer. For one thread. */
final class SegmentReader {
  private static final int BUFFERED_BLOCKS = 64;

  final SegmentDirectory directory;
  private final Disk disk;
  private final String file;
  private final boolean sequential;
  private final CRC32C checksum = new CRC32C();
  private byte[] buffer = {};
  private long bufferFrom;
  private long bufferTo;

  /** If {@code sequential}, it reads ahead for the extents that follow. */
  SegmentReader(Disk disk, String file, SegmentDirectory directory, boolean sequential) {
    this.disk = disk;
    this.file = file;
    this.directory = directory;
    this.sequential = sequential;
  }

  /** Passes on the blocks of an extent that overlap some offsets, and never a damaged one. */
  void read(int extent, long from, long to, Memtable.Sink<IOException> sink) throws IOException {
    int blockBytes = directory.blockBytes;
    int stride = blockBytes + Integer.BYTES;
    long start = directory.offsets[extent];
    long blocks = (Math.min(to, directory.end(extent)) - start + blockBytes - 1) / blockBytes;
    long needed =
        Math.min(directory.positions[extent + 1], directory.positions[extent] + blocks * stride);
    for (long block = Math.max(0, from - start) / blockBytes; block < blocks; block++) {
      long offset = start + block * blockBytes;
      int length = (int) Math.min(blockBytes, directory.end(extent) - offset);
      long position = directory.positions[extent] + block * stride;
      if (position < bufferFrom || position + length + Integer.BYTES > bufferTo) {
        long limit = sequential ? directory.positions[directory.size()] : needed;
        fill(position, (int) Math.min(limit - position, (long) BUFFERED_BLOCKS * stride));
      }
      int at = (int) (position - bufferFrom);
      Segment.beginChecksum(checksum, directory.histories[extent], offset);
      checksum.update(buffer, at, length);
      if ((int) checksum.getValue() != ByteBuffer.wrap(buffer).getInt(at + length)) {
        throw new DamageException(file);
      }
      sink.accept(offset, buffer, at, length);
    }
  }

  private void fill(long position, int length) throws IOException {
    buffer = buffer.length < length ? new byte[length] : buffer;
    bufferTo = 0;
    DamageException.readOrThrow(disk, file, position, buffer, length);
    bufferFrom = position;
    bufferTo = position + length;
  }
}
