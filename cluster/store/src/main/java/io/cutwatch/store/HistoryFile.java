package io.cutwatch.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The file of one history: blocks of its bytes, each followed by a CRC-32C of them and their place.
 * The checksum of a last, partial block is kept in the run's manifest instead, so that growing the
 * file never rewrites a byte that is already safe. A trimmed start is a hole in a sparse file, so
 * that every byte keeps its place.
 */
final class HistoryFile {
  /** How much of a history is in its file. */
  record Extent(long length, int lastChecksum) {
    static final Extent EMPTY = new Extent(0, 0);
  }

  private static final int COPY_BYTES = 1 << 20;
  private static final int MOST_COPIED_PER_FREED = 8;

  private final Disk disk;
  private final String path;
  private final long history;
  private final int blockBytes;
  private volatile long start;

  /** Whether it may be on the disk, though perhaps with nothing that a manifest vouches for. */
  volatile boolean present;

  /** For the worker: the file is known to take no space before this offset. */
  private volatile long shedTo;

  HistoryFile(Disk disk, String path, long history, int blockBytes) {
    this.disk = disk;
    this.path = path;
    this.history = history;
    this.blockBytes = blockBytes;
  }

  /** The first byte that is kept. It starts a block. */
  long start() {
    return start;
  }

  void startAt(long offset) {
    start = offset;
  }

  /** About how much space it takes. */
  long diskBytes(Extent extent) {
    return position(extent.length()) - position(Math.min(start, extent.length()));
  }

  /**
   * Frees the space before its start, by copying the rest. It returns false, and waits for a later
   * call, if that would gain little.
   */
  boolean shed(Extent extent) throws IOException {
    long first = start;
    if (first - shedTo < (extent.length() - first) / MOST_COPIED_PER_FREED) {
      return false;
    }
    long end = Math.min(disk.size(path), position(extent.length()));
    String next = path + ".next";
    disk.delete(next);
    for (long at = position(first); at < end; at += COPY_BYTES) {
      byte[] bytes = new byte[(int) Math.min(COPY_BYTES, end - at)];
      disk.read(path, at, bytes);
      disk.write(next, at, bytes);
    }
    if (end > position(first)) {
      disk.sync(next);
      disk.rename(next, path);
    } else {
      disk.delete(path);
    }
    shedTo = first;
    return true;
  }

  /** Reads from within the extent, and throws rather than return a damaged byte. */
  void read(Extent extent, long offset, byte[] into, int length) throws IOException {
    long from = blockStart(offset);
    long to = Math.min(extent.length(), blockStart(offset + length + blockBytes - 1));
    byte[] raw = new byte[(int) (position(to) - position(from))];
    disk.read(path, position(from), raw);
    for (long block = from; block < to; block += blockBytes) {
      int at = (int) (position(block) - position(from));
      int size = (int) Math.min(blockBytes, to - block);
      int expected =
          size == blockBytes ? ByteBuffer.wrap(raw).getInt(at + size) : extent.lastChecksum();
      if (checksum(block, raw, at, size) != expected) {
        throw new IOException(path + " is damaged at byte " + block + " of its history");
      }
      long first = Math.max(block, offset);
      int count = (int) (Math.min(block + size, offset + length) - first);
      System.arraycopy(raw, at + (int) (first - block), into, (int) (first - offset), count);
    }
  }

  /** The start of the first unreadable block that overlaps a stretch, or {@link Copy#UNDAMAGED}. */
  long findDamage(Extent extent, long from, long to) {
    int stride = 64 * blockBytes;
    byte[] scratch = new byte[stride];
    for (long at = Math.max(start, blockStart(from)); at < to; at += stride) {
      long end = Math.min(to, at + stride);
      if (!canRead(extent, at, end, scratch)) {
        for (long block = at; block < end; block += blockBytes) {
          if (!canRead(extent, block, Math.min(end, block + blockBytes), scratch)) {
            return block;
          }
        }
      }
    }
    return Copy.UNDAMAGED;
  }

  /** As {@link #findDamage}, but going only by the file's size. */
  long findTruncation(Extent extent) throws IOException {
    long size = disk.size(path);
    return size < position(extent.length()) && extent.length() > start
        ? Math.max(start, size / (blockBytes + Integer.BYTES) * blockBytes)
        : Copy.UNDAMAGED;
  }

  /** Adds bytes, without syncing. A last block that was damaged stays recognisably so. */
  Extent append(Extent extent, byte[] bytes, int length) throws IOException {
    long from = blockStart(extent.length());
    int kept = (int) (extent.length() - from);
    byte[] data = new byte[kept + length];
    boolean sound = kept == 0 || canRead(extent, from, extent.length(), data);
    System.arraycopy(bytes, 0, data, kept, length);
    int lastChecksum = write(from, data, kept, sound);
    return new Extent(extent.length() + length, lastChecksum);
  }

  /** Overwrites as many blocks from {@code from}, a block's start, as the bytes cover in full. */
  Extent patch(Extent extent, long from, byte[] bytes) throws IOException {
    boolean reachesEnd = from + bytes.length >= extent.length();
    long to = reachesEnd ? extent.length() : blockStart(from + bytes.length);
    int lastChecksum = write(from, Arrays.copyOf(bytes, (int) (to - from)), 0, true);
    return reachesEnd ? new Extent(extent.length(), lastChecksum) : extent;
  }

  void delete() throws IOException {
    disk.delete(path);
    present = false;
  }

  void sync() throws IOException {
    disk.sync(path);
  }

  /** Writes all but the first {@code skip} bytes, and returns a last partial block's checksum. */
  private int write(long from, byte[] data, int skip, boolean firstIsSound) throws IOException {
    ByteBuffer raw = ByteBuffer.allocate((int) (position(data.length) - skip));
    int checksum = 0;
    for (int at = 0; at < data.length; at += blockBytes) {
      int size = Math.min(blockBytes, data.length - at);
      checksum = checksum(from + at, data, at, size) ^ (at == 0 && !firstIsSound ? -1 : 0);
      int first = Math.max(at, skip);
      raw.put(data, first, at + size - first);
      if (size == blockBytes) {
        raw.putInt(checksum);
      }
    }
    present = true;
    disk.write(path, position(from) + skip, raw.array());
    return checksum;
  }

  private boolean canRead(Extent extent, long from, long to, byte[] into) {
    try {
      read(extent, from, into, (int) (to - from));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private int checksum(long block, byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(history).putLong(block).array());
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  private long blockStart(long offset) {
    return offset - offset % blockBytes;
  }

  /** Where a history's byte lies in the file. */
  long position(long offset) {
    return offset + offset / blockBytes * Integer.BYTES;
  }
}
