package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * One history's files among the {@link UnshippedMarks}. A life has a mark from before its first
 * record until the ledger lists it. The mark is named by the length at which the life began, so a
 * shipper that removes it cannot hit that of the next restart.
 */
final class LifeMarks {
  /** Takes the length's place once a byte of the life is confirmed. */
  static final String SHIPPED = "shipped";

  private final SpoolEntry history;
  private final SpoolFile file;
  private long shippedStart = -1;

  LifeMarks(SpoolEntry history, SpoolFile file) {
    this.history = history;
    this.file = file;
  }

  /** The probe's part. The new mark stands for the earlier lives too. */
  void begin() throws IOException {
    UnshippedMarks all = UnshippedMarks.around(history);
    long start = file.length();
    if (!all.areAskedFor()) {
      return;
    }
    try {
      PrivateFiles.createDirectories(all.directoryOf(history.run()));
      PrivateFiles.create(mark(start));
      if (file.lifeStart() != start) {
        Files.deleteIfExists(mark(file.lifeStart()));
      }
      file.setLifeStart(start);
    } catch (IOException e) {
      if (start == 0) {
        throw e;
      }
      // A disk that refuses new files must not cost the records of a restart, which need none.
      Warnings.warn("cannot mark the restart of " + history.file() + ": " + e);
    }
  }

  /** It is now known to be of the run that is being shipped, and not of a later namesake. */
  void confirmed(long length) {
    long start = file.lifeStart();
    if (start != shippedStart && start < length) {
      shippedStart = start;
      try {
        Files.move(mark(start), mark(SHIPPED), StandardCopyOption.ATOMIC_MOVE);
      } catch (NoSuchFileException none) {
        // An earlier shipper has done it, or the probe has left none.
      } catch (IOException full) {
        Warnings.warn("cannot note that " + history.file() + " is being shipped: " + full);
      }
    }
  }

  void listed(long length) throws IOException {
    long start = file.lifeStart();
    if (start < length) {
      remove(start);
    }
  }

  /** For a history that no probe can have. One may have been killed before its first record. */
  void removeAll() throws IOException {
    remove(file.lifeStart());
    Files.deleteIfExists(mark(file.length()));
  }

  private void remove(long start) throws IOException {
    Files.deleteIfExists(mark(start));
    Files.deleteIfExists(mark(SHIPPED));
  }

  private Path mark(Object suffix) {
    return UnshippedMarks.around(history).markOf(history, suffix.toString());
  }
}
