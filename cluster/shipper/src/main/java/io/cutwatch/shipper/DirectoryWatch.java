package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import java.io.File;
import java.nio.file.Path;

/** Says when a directory is worth listing again, for the price of one stat now and then. */
final class DirectoryWatch {
  private static final long MIN_SPACING_MILLIS = 20;

  /** A modification time is coarse, and does not show changes inside subdirectories. */
  private static final long SETTLING_MILLIS = 1_000;

  private static final long MAX_SPACING_MILLIS = 5_000;

  /** Keeps listing to a few percent of a core. */
  private static final int ENTRIES_PER_MILLI = 10;

  private final File directory;
  private long modified;
  private long settledAtMillis;
  private long lookAtMillis;
  private long listAtMillis;

  DirectoryWatch(Path directory) {
    this.directory = directory.toFile();
  }

  boolean isDue(int entries) {
    long now = Clock.SYSTEM.millis();
    if (now < lookAtMillis) {
      return false;
    }
    lookAtMillis = now + MIN_SPACING_MILLIS + entries / ENTRIES_PER_MILLI;
    long latest = directory.lastModified();
    if (latest != modified) {
      modified = latest;
      settledAtMillis = now + SETTLING_MILLIS;
    }
    if (now >= settledAtMillis && now < listAtMillis) {
      return false;
    }
    listAtMillis = now + MAX_SPACING_MILLIS;
    return true;
  }
}
