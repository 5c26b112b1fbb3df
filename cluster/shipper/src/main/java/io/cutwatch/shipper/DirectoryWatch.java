package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import java.io.File;
import java.nio.file.Path;

/** Says when a directory is worth listing again, for the price of one stat now and then. */
final class DirectoryWatch {
  /**
   * A modification time is coarse, so a change may hide behind the last for a tick of the system.
   */
  private static final long[] SETTLING_MILLIS = {15, 1_100};

  /** A modification time also misses changes in subdirectories, so list at least this often. */
  private static final long MAX_SPACING_MILLIS = 5_000;

  /** Keeps listing to a few percent of a core. */
  private static final int ENTRIES_PER_MILLI = 40;

  private final File directory;
  private long modified;
  private long changedAtMillis;
  private long listedAtMillis = -MAX_SPACING_MILLIS;

  DirectoryWatch(Path directory) {
    this.directory = directory.toFile();
  }

  boolean isDue(int entries) {
    long now = Clock.SYSTEM.millis();
    if (now < listedAtMillis + entries / ENTRIES_PER_MILLI) {
      return false;
    }
    long latest = directory.lastModified();
    boolean due =
        latest != modified || now >= listedAtMillis + Math.max(MAX_SPACING_MILLIS, 5L * entries);
    changedAtMillis = latest != modified ? now : changedAtMillis;
    modified = latest;
    for (long settling : SETTLING_MILLIS) {
      due |= listedAtMillis < changedAtMillis + settling && now >= changedAtMillis + settling;
    }
    listedAtMillis = due ? now : listedAtMillis;
    return due;
  }
}
