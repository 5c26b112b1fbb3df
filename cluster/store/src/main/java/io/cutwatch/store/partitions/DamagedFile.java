package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A segment that is {@link SetAside}. Each try copies the blocks that can be read by now into a new
 * segment. Tries come one at a time, and any thread may ask how they have gone.
 */
public final class DamagedFile {
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 10_000;

  public final String name;
  private final Disk disk;
  private volatile @Nullable SegmentDirectory directory;
  private volatile List<Message.Range> lacking = List.of();
  private volatile boolean unreadable;
  private volatile boolean gone;
  private volatile long tryAtMillis = Long.MIN_VALUE;
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  DamagedFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  boolean isDue(long nowMillis) {
    return nowMillis >= tryAtMillis;
  }

  public boolean isGone() {
    return gone;
  }

  /** The disk refuses to read its directory, so there is no telling what it holds. */
  public boolean isUnreadable() {
    return unreadable;
  }

  /** Null until its directory has been read. */
  public @Nullable String run() {
    SegmentDirectory known = directory;
    return known == null ? null : known.run;
  }

  /** Call once the {@link #run} is known. */
  public int group() {
    return Placement.groupOf(requireDirectory().histories[0]);
  }

  /** Its blocks that no other segment had at the last try. */
  public List<Message.Range> lacking() {
    return lacking;
  }

  public void readDirectory(long nowMillis) throws IOException {
    long bytes = disk.size(name);
    gone = bytes == 0;
    try {
      SegmentDirectory read = SegmentDirectory.load(disk, name, bytes);
      lacking = blocksOf(read);
      unreadable = false;
      directory = read;
    } catch (DamageException e) {
      unreadable = e.isReadError();
      pause(nowMillis);
    }
  }

  private static List<Message.Range> blocksOf(SegmentDirectory directory) {
    List<Message.Range> blocks = new ArrayList<>();
    for (int i = 0; i < directory.size(); i++) {
      for (long at = directory.offsets[i]; at < directory.end(i); at += directory.blockBytes) {
        int length = (int) Math.min(directory.blockBytes, directory.end(i) - at);
        blocks.add(new Message.Range(directory.histories[i], at, length));
      }
    }
    return blocks;
  }

  /** Deletes the file once the partition's segments have had each of its blocks. */
  public void salvage(Partition partition, long nowMillis) throws IOException {
    pause(nowMillis);
    strikeOutFiled(partition);
    partition.files.add(this::copyReadable);
    strikeOutFiled(partition);
    if (lacking.isEmpty()) {
      delete();
    }
  }

  public void delete() throws IOException {
    disk.delete(name);
    gone = true;
  }

  private void copyReadable(SegmentWriter segment) throws IOException {
    SegmentDirectory known = requireDirectory();
    // No reading ahead, since one bad sector would fail the read of its sound neighbours.
    var reader = new SegmentReader(disk, name, known, false);
    for (Message.Range block : lacking) {
      try {
        reader.read(
            known.search(block.history(), block.offset()),
            block.offset(),
            block.offset() + 1,
            (offset, bytes, start, length) ->
                segment.addUnlessFiled(block.history(), offset, bytes, start, length));
      } catch (DamageException stillBad) {
        // A peer or a later try brings this block.
      }
    }
  }

  private void strikeOutFiled(Partition partition) {
    lacking = lacking.stream().filter(block -> !partition.hasFiled(block)).toList();
  }

  private void pause(long nowMillis) {
    tryAtMillis = nowMillis + pauseMillis;
    pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, 2 * pauseMillis);
  }

  private SegmentDirectory requireDirectory() {
    return Objects.requireNonNull(directory);
  }
}
