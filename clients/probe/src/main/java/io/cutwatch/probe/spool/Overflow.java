package io.cutwatch.probe.spool;

import static io.cutwatch.probe.spool.SpoolFile.BLOCK_BYTES;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The plain files that hold a history's backlog: file n has the bytes from n MiB on. They are
 * written, not mapped, so a full disk is an exception and a backlog takes no resident memory.
 * RandomAccessFile is used because an interrupt of the calling thread would close a channel.
 */
final class Overflow {
  private static final int FILE_BYTES = 1 << 20;
  private static final int FILE_BLOCKS = FILE_BYTES / BLOCK_BYTES;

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
    byte[] bytes = new byte[BLOCK_BYTES];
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
    if (file.firstKeptBlock()
        == block) { // Otherwise the slot may have been reused during the copy.
      // A hole would be read as records. The file is measured first, since a release deletes it.
      if (out.length() < offset % FILE_BYTES && file.released() < offset) {
        throw truncated(entry.overflowFile(numberOf(offset)));
      }
      out.seek(offset % FILE_BYTES);
      out.write(bytes);
      file.raiseSpilled(offset + BLOCK_BYTES);
    }
  }

  /** Reads spilled bytes, up to the end of one file, and returns how many. */
  int read(long offset, byte[] into, int at, int most) throws IOException {
    int count = (int) Math.min(most, FILE_BYTES - offset % FILE_BYTES);
    Path path = entry.overflowFile(offset / FILE_BYTES);
    try (RandomAccessFile in = openToRead(path)) {
      in.seek(offset % FILE_BYTES);
      in.readFully(into, at, count);
    } catch (EOFException e) {
      throw truncated(path);
    }
    return count;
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
