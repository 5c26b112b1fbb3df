package io.cutwatch.os;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The last of a node's disk, which only the ledger may use. Room is made by deleting a run, and
 * that takes a ledger that can still write.
 */
public final class Headroom {
  /** Twice a file of the ledger's log, which each start writes anew. */
  public static final long BYTES = 32 << 20;

  private static final int SMALL_DISK_DIVISOR = 8;

  private Headroom() {}

  /** Fails as a full disk does, if a file of this directory would grow into the headroom. */
  public static void require(Path directory, FileChannel file, long endOfWrite) throws IOException {
    leave(BYTES, directory, endOfWrite - file.size());
  }

  /** The same for a file that lets larger ones go. It need leave only as much as it takes. */
  public static void requireForFreeing(Path directory, FileChannel file, long endOfWrite)
      throws IOException {
    leave(Math.min(BYTES / 4, endOfWrite), directory, endOfWrite - file.size());
  }

  /** How much of a disk of this size detections must leave. They may use a part of the headroom. */
  public static long keptFromDetections(long totalBytes) {
    return Math.min(BYTES, totalBytes / SMALL_DISK_DIVISOR) / 4 * 3;
  }

  private static void leave(long bytes, Path directory, long growth) throws IOException {
    File disk = directory.toFile();
    if (growth > 0 && disk.getUsableSpace() - growth < bytes) {
      long total = disk.getTotalSpace();
      // A file system that tells no size is left to refuse the write itself.
      if (total > 0 && disk.getUsableSpace() - growth < total / SMALL_DISK_DIVISOR) {
        throw new IOException("No space left on device, but for the ledger's");
      }
    }
  }
}
