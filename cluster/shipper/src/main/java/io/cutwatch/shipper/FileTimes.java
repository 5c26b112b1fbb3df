package io.cutwatch.shipper;

import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The kernel dates a spool's files by the host's clock, whichever its program is shown. */
final class FileTimes {
  /** Files are dated by a clock that may lag, and some file systems keep only whole seconds. */
  private static final long MAX_LAG_MICROS = 2_000_000;

  private FileTimes() {}

  /** As {@link Spools.History#openedOffByMicros}. */
  static long provenOffset(SpoolReader spool, Path root) {
    try {
      long micros = 1_000 * spool.openedBeyondItsFilesMillis();
      boolean isOff = micros < -ProgramClock.ERROR_MICROS || micros > MAX_LAG_MICROS;
      return isOff && areByOwnClock(root) ? micros : 0;
    } catch (IOException noEvidence) {
      return 0; // Its lock is gone, or the disk is full. Its later records are still checked.
    }
  }

  /** They are not if the shipper is shown another clock too, which the timekeepers then check. */
  private static boolean areByOwnClock(Path root) throws IOException {
    long beforeMillis = System.currentTimeMillis();
    Path file = Files.writeString(root.resolve("shipper.time"), "");
    long millis = Files.getLastModifiedTime(file).toMillis();
    long afterMillis = System.currentTimeMillis();
    Files.delete(file);
    return millis >= beforeMillis - ProgramClock.ERROR_MICROS / 1_000 && millis <= afterMillis;
  }
}
