package io.cutwatch.probe.spool;

import static io.cutwatch.probe.spool.SpoolFile.BLOCK_BYTES;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The plain files that hold a history's backlog: file n has the bytes from n MiB on. They are
 * written, not mapped, so a full disk is an exception and a backlog takes no resident memory.
 * RandomAccessFile is used because an interrupt of the calling thread would close a channel.
 */
final class Overflow {
  private static final int FILE_BYTES = 1 << 20;

  private final SpoolEntry entry;
  private final SpoolFile file;

  Overflow(SpoolEntry entry, SpoolFile file) {
    this.entry = entry;
    this.file = file;
  }

  /** Moves the full, unreleased blocks out of their slots. */
  void spill(byte[] block) throws IOException {
    long end = file.length() / BLOCK_BYTES * BLOCK_BYTES;
    long offset = Math.max(file.spilled(), file.released()) / BLOCK_BYTES * BLOCK_BYTES;
    while (offset < end) {
      Path path = entry.overflowFile(offset / FILE_BYTES);
      if (!Files.exists(path)) {
        PrivateFiles.create(path);
      }
      try (RandomAccessFile out = new RandomAccessFile(path.toFile(), "rw")) {
        out.seek(offset % FILE_BYTES);
        do {
          // If the block is released and reused meanwhile, this copies bytes that nobody will read.
          file.get(file.addressOf(offset), block, 0, BLOCK_BYTES);
          out.write(block);
          offset += BLOCK_BYTES;
          file.setSpilled(offset);
        } while (offset < end && offset % FILE_BYTES != 0);
      }
    }
  }

  /** Reads spilled bytes, up to the end of one file, and returns how many. */
  int read(long offset, byte[] into, int at, int most) throws IOException {
    int count = (int) Math.min(most, FILE_BYTES - offset % FILE_BYTES);
    Path path = entry.overflowFile(offset / FILE_BYTES);
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      in.seek(offset % FILE_BYTES);
      in.readFully(into, at, count);
    }
    return count;
  }

  /** Deletes the files that a release from one offset to another has emptied. */
  void deleteBetween(long from, long to) throws IOException {
    for (long number = from / FILE_BYTES; number < to / FILE_BYTES; number++) {
      Files.deleteIfExists(entry.overflowFile(number));
    }
  }
}
