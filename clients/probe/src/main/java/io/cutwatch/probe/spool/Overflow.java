package io.cutwatch.probe.spool;

import static io.cutwatch.probe.spool.SpoolFile.BLOCK_BYTES;

import io.cutwatch.probe.internal.LittleEndian;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32;

/**
 * The plain files that hold a history's backlog: file n has the blocks from n MiB on, each followed
 * by its checksum. They are written, not mapped, so a full disk is an exception and a backlog takes
 * no resident memory. RandomAccessFile is used because an interrupt of the calling thread would
 * close a channel.
 */
final class Overflow {
  private static final int FILE_BYTES = 1 << 20;
  private static final int FILE_BLOCKS = FILE_BYTES / BLOCK_BYTES;
  private static final int CHECKED_BLOCK_BYTES = BLOCK_BYTES + Long.BYTES;

  private final SpoolEntry entry;
  private final SpoolFile file;

  Overflow(SpoolEntry entry, SpoolFile file) {
    this.entry = entry;
    this.file = file;
  }

  /** The file that has a byte. */
  static long numberOf(long offset) {
    return offset / FILE_BYTES;
  }

  /**
   * Moves some of the full, unreleased blocks out of their slots, oldest first. Threads may do so
   * at once, and none waits for another: at worst, both write the same bytes to the same place.
   */
  void spill(int mostBlocks) throws IOException {
    long block = file.firstKeptBlock();
    long end = Math.min(file.length() / BLOCK_BYTES, block + mostBlocks);
    byte[] bytes = new byte[CHECKED_BLOCK_BYTES];
    while (block < end) {
      long number = block / FILE_BLOCKS;
      Path path = entry.overflowFile(number);
      if (!Files.exists(path)) {
        PrivateFiles.create(path);
      }
      try (RandomAccessFile out = new RandomAccessFile(path.toFile(), "rw")) {
        while (block < end && block / FILE_BLOCKS == number) {
          spillBlock(block, bytes, out);
          block = file.firstKeptBlock();
        }
      }
    }
  }

  private void spillBlock(long block, byte[] bytes, RandomAccessFile out) throws IOException {
    long offset = block * BLOCK_BYTES;
    file.get(file.addressOf(offset), bytes, 0, BLOCK_BYTES);
    VarHandle.acquireFence();
    if (file.firstKeptBlock() != block) {
      return; // The slot may have been reused during the copy.
    }
    // Nothing behind a hole can be shipped, so it counts as a full disk, and a restart then starts
    // another history. The file is measured first, since a release deletes it.
    if (block % FILE_BLOCKS > 0 && out.length() < endOf(block - 1) && file.released() < offset) {
      throw truncated(entry.overflowFile(numberOf(offset)));
    }
    LittleEndian.putWord(bytes, BLOCK_BYTES, checksum(block, bytes));
    out.seek(endOf(block) - sizeOf(block));
    out.write(bytes, 0, sizeOf(block));
    file.raiseSpilled(offset + BLOCK_BYTES);
  }

  /** Reads spilled bytes, up to the end of one file, and returns how many. */
  int read(long offset, byte[] into, int at, int most) throws IOException {
    int count = (int) Math.min(most, FILE_BYTES - offset % FILE_BYTES);
    Path path = entry.overflowFile(numberOf(offset));
    byte[] bytes = new byte[CHECKED_BLOCK_BYTES];
    try (RandomAccessFile in = openToRead(path)) {
      for (int done = 0; done < count; ) {
        long block = (offset + done) / BLOCK_BYTES;
        in.seek(endOf(block) - sizeOf(block));
        in.readFully(bytes, 0, sizeOf(block));
        if (file.hasChecksum(block)
            && LittleEndian.word(bytes, BLOCK_BYTES) != checksum(block, bytes)) {
          throw new DamagedBacklogException(path);
        }
        int within = (int) ((offset + done) % BLOCK_BYTES);
        int part = Math.min(count - done, BLOCK_BYTES - within);
        System.arraycopy(bytes, within, into, at + done, part);
        done += part;
      }
    } catch (EOFException e) {
      throw truncated(path);
    }
    return count;
  }

  private int sizeOf(long block) {
    return file.hasChecksum(block) ? CHECKED_BLOCK_BYTES : BLOCK_BYTES;
  }

  /** Where a block ends in its file. Those with no checksum come first, so none overlap. */
  private long endOf(long block) {
    return (block % FILE_BLOCKS + 1) * sizeOf(block);
  }

  /** It is never 0, and tells the block from those of other places and histories. */
  private long checksum(long block, byte[] bytes) {
    byte[] place = new byte[2 * Long.BYTES];
    LittleEndian.putWord(place, 0, entry.id());
    LittleEndian.putWord(place, Long.BYTES, block);
    CRC32 crc = new CRC32();
    crc.update(place);
    crc.update(bytes, 0, BLOCK_BYTES);
    return 1L << Integer.SIZE | crc.getValue();
  }

  private static EOFException truncated(Path path) {
    return new EOFException(path + " has been truncated");
  }

  /**
   * @throws NoSuchFileException only if the file is gone, and not for want of a handle or a right
   */
  static RandomAccessFile openToRead(Path path) throws IOException {
    try {
      return new RandomAccessFile(path.toFile(), "r");
    } catch (FileNotFoundException e) {
      throw Files.notExists(path) ? new NoSuchFileException(path.toString()) : e;
    }
  }

  /** Deletes the files that a release from one offset to another has emptied. */
  void deleteBetween(long from, long to) throws IOException {
    for (long number = from / FILE_BYTES; number < to / FILE_BYTES; number++) {
      Files.deleteIfExists(entry.overflowFile(number));
    }
  }
}
