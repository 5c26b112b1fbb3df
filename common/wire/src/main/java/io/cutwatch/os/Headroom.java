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

  /** It is more than detections must leave, so that a checker can still commit what it finds. */
  private static final double KEPT_FROM_CHECKERS = 0.8;

  private Headroom() {}

  /** Fails as a full disk does, if a file of this directory would grow into the headroom. */
  public static void require(Path directory, FileChannel file, long endOfWrite) throws IOException {
    leave(BYTES, 1, directory, endOfWrite - file.size());
  }

  /** The same for a checker's file. Nothing is trimmed without one, so it may use a little more. */
  public static void requireForChecking(Path directory, FileChannel file, long endOfWrite)
      throws IOException {
    leave(BYTES, KEPT_FROM_CHECKERS, directory, endOfWrite - file.size());
  }

  /** The same for a file that lets larger ones go. It need leave only as much as it takes. */
  public static void requireForFreeing(Path directory, FileChannel file, long endOfWrite)
      throws IOException {
    leave(Math.min(BYTES / 4, endOfWrite), 1, directory, endOfWrite - file.size());
  }

  /** How much of a disk of this size detections must leave. They may use a part of the headroom. */
  public static long keptFromDetections(long totalBytes) {
    return Math.min(BYTES, totalBytes / SMALL_DISK_DIVISOR) / 4 * 3;
  }

  private static void leave(long bytes, double part, Path directory, long growth)
      throws IOException {
    File disk = directory.toFile();
    if (growth > 0 && disk.getUsableSpace() - growth < part * bytes) {
      long total = disk.getTotalSpace();
      // A file system that tells no size is left to refuse the write itself.
      if (total > 0 && disk.getUsableSpace() - growth < part * total / SMALL_DISK_DIVISOR) {
        throw new IOException("No space left on device, but for the ledger's");
      }
    }
  }
}
