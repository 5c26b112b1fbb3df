package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one {@link Segment}, given bytes in the order of histories and offsets. */
public final class SegmentWriter implements AutoCloseable {
  private final Disk disk;
  private final RunStorage run;
  private final Segments filed;
  private final Partition partition;
  private final Segment segment;
  private final String draft;
  private final ExtentWriter extents;
  private long history = -1;
  private long trimmed;
  private boolean finished;

  SegmentWriter(Disk disk, int blockBytes, Partition partition, Segment segment) {
    this.disk = disk;
    this.partition = partition;
    run = partition.run;
    filed = partition.segments;
    this.segment = segment;
    draft = segment.file() + Segment.DRAFT_SUFFIX;
    extents = new ExtentWriter(disk, draft, blockBytes);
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
      history = of;
      trimmed = run.start(of);
    }
    extents.add(of, trimmed, offset, bytes, start, length);
  }

  /** Returns once the file and its name are durable, or null if it would have been empty. */
  @Nullable Segment finish() throws IOException {
    if (extents.isEmpty()) {
      return null;
    }
    Encoder record = Records.begin(new Encoder());
    long written = extents.finish(run.name, record);
    Records.end(record, 0);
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
    if (!finished && !extents.isEmpty()) {
      disk.delete(draft);
      disk.delete(segment.file());
    }
  }
}
