package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes the blocks of a {@link Segment}, given bytes in the order of histories and offsets. */
final class ExtentWriter {
  private static final int BUFFERED_BLOCKS = 64;

  private final Disk disk;
  private final String file;
  private final int blockBytes;
  private final ByteBuffer buffer;
  private final CRC32C checksum = new CRC32C();
  private final Encoder entries = new Encoder();
  private long written;
  private int count;
  private long lastHistory;
  private long history = -1;
  private long from;
  private long to;
  private int inBlock;

  ExtentWriter(Disk disk, String file, int blockBytes) {
    this.disk = disk;
    this.file = file;
    this.blockBytes = blockBytes;
    buffer = ByteBuffer.allocate(BUFFERED_BLOCKS * (blockBytes + Integer.BYTES));
  }

  /** Leaves out what lies before the offset {@code least}, and what it has been given before. */
  void add(long of, long least, long offset, byte[] bytes, int start, int length)
      throws IOException {
    if (of != history) {
      endExtent();
      history = of;
      from = 0;
      to = 0;
    }
    long end = offset + length;
    long first = Math.max(offset, Math.max(least, to));
    if (first > to && first < end) {
      endExtent();
      from = first;
      to = first;
    }
    while (first <= to && to < end) {
      if (inBlock == 0) {
        if (buffer.remaining() < blockBytes + Integer.BYTES) {
          flush();
        }
        Segment.beginChecksum(checksum, history, to);
      }
      int part = (int) Math.min(end - to, blockBytes - inBlock);
      buffer.put(bytes, start + (int) (to - offset), part);
      to += part;
      inBlock += part;
      if (inBlock == blockBytes) {
        endBlock();
      }
    }
  }

  private void endBlock() {
    if (inBlock > 0) {
      checksum.update(buffer.array(), buffer.position() - inBlock, inBlock);
      buffer.putInt((int) checksum.getValue());
      inBlock = 0;
    }
  }

  private void endExtent() {
    endBlock();
    if (to > from) {
      entries.number(history - lastHistory).number(from).number(to - from);
      lastHistory = history;
      count++;
    }
  }

  private void flush() throws IOException {
    disk.write(file, written, buffer.array(), buffer.position());
    written += buffer.position();
    buffer.clear();
  }

  boolean isEmpty() {
    return count == 0 && to == from;
  }

  /** Writes the rest, encodes the {@link SegmentDirectory}, and returns the file's length. */
  long finish(String run, Encoder directory) throws IOException {
    endExtent();
    flush();
    directory.text(run).number(blockBytes).number(count).raw(entries.array(), 0, entries.size());
    return written;
  }
}
