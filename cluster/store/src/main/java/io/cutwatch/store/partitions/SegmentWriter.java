package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes one {@link Segment}, given bytes in the order of histories and offsets. */
public final class SegmentWriter implements AutoCloseable {
  private static final int BUFFERED_BLOCKS = 64;

  private final Disk disk;
  private final int blockBytes;
  private final RunStorage run;
  private final Segments filed;
  private final Partition partition;
  private final Segment segment;
  private final String draft;
  private final ByteBuffer buffer;
  private final CRC32C checksum = new CRC32C();
  private final Encoder entries = new Encoder();
  private long written;
  private int count;
  private long lastHistory;
  private long history = -1;
  private long trimmed;
  private long from;
  private long to;
  private int inBlock;
  private boolean finished;

  SegmentWriter(Disk disk, int blockBytes, Partition partition, Segment segment) {
    this.disk = disk;
    this.blockBytes = blockBytes;
    this.partition = partition;
    run = partition.run;
    filed = partition.segments;
    this.segment = segment;
    draft = segment.file() + Segment.DRAFT_SUFFIX;
    buffer = ByteBuffer.allocate(BUFFERED_BLOCKS * (blockBytes + Integer.BYTES));
  }

  /** As {@link #add}, but leaves out what other segments have too. */
  public void addUnlessFiled(long of, long offset, byte[] bytes, int start, int length)
      throws IOException {
    long end = offset + length;
    for (long at = filed.firstMissing(of, offset); at < end; ) {
      long until = Math.min(end, filed.nextStart(of, at));
      add(of, at, bytes, start + (int) (at - offset), (int) (until - at));
      at = until == end ? end : filed.firstMissing(of, until);
    }
  }

  /** Leaves out what is trimmed, and what it has been given before. */
  public void add(long of, long offset, byte[] bytes, int start, int length) throws IOException {
    if (partition.isCutOff(of, offset)) {
      return;
    }
    if (of != history) {
      endExtent();
      history = of;
      trimmed = run.start(of);
      from = 0;
      to = 0;
    }
    long end = offset + length;
    long first = Math.max(offset, Math.max(trimmed, to));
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
    disk.write(draft, written, buffer.array(), buffer.position());
    written += buffer.position();
    buffer.clear();
  }

  /** Returns once the file and its name are durable, or null if it would have been empty. */
  @Nullable Segment finish() throws IOException {
    endExtent();
    if (count == 0) {
      return null;
    }
    flush();
    Encoder record = Records.begin(new Encoder()).text(run.name).number(blockBytes).number(count);
    Records.end(record.raw(entries.array(), 0, entries.size()), 0);
    byte[] size = ByteBuffer.allocate(Integer.BYTES).putInt(record.size()).array();
    record.raw(size, 0, size.length);
    disk.writeAndSync(draft, written, record.array(), record.size());
    disk.rename(draft, segment.file());
    run.syncDirectory(disk);
    finished = true;
    return segment.withBytes(written + record.size());
  }

  /** Removes what a failure has left, which may be what fills the disk. */
  @Override
  public void close() throws IOException {
    if (!finished && (count > 0 || to > from)) {
      disk.delete(draft);
      disk.delete(segment.file());
    }
  }
}
