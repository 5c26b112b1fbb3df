package io.cutwatch.probe.spool;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells that the system is tearing a history's process down. It may have freed the application's
 * locks and connections by then, while the probe's lock and claim still show a living process. See
 * journal/liveness.md.
 */
final class ExitDetector {
  private final Path ownerFile;

  /** The owner's, which vanishes before any of its files is closed. */
  private @Nullable File programLink;

  private boolean ownerIsHidden;

  ExitDetector(SpoolEntry entry) {
    ownerFile = entry.ownerFile();
  }

  /** Costs one system call while the owner lives. False for one that this /proc does not show. */
  boolean isOwnerExiting() throws IOException {
    if (ownerIsHidden || (programLink != null && programLink.exists())) {
      return false;
    }
    ProcessIdentity owner = ProcessIdentity.readFrom(ownerFile);
    if (owner == null) {
      return false;
    }
    ownerIsHidden = !owner.isVisible();
    programLink = ownerIsHidden ? null : owner.programLink();
    return !ownerIsHidden && owner.isExiting();
  }

  /** Another process may continue the history. */
  void forgetOwner() {
    programLink = null;
    ownerIsHidden = false;
  }
}
