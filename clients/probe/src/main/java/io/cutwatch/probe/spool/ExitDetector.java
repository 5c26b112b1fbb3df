package io.cutwatch.probe.spool;

import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Tells that the system is tearing a history's process down. It may have freed the application's
 * locks and connections by then, while the probe's lock and claim still show a living process. See
 * journal/liveness.md.
 */
final class ExitDetector {
  enum Finding {
    NOT_EXITING,
    EXITING,

    /** It is hidden and has lost its plain lock: by exiting, or by opening its spool's files. */
    MAYBE_EXITING
  }

  private final SpoolEntry entry;
  private final SpoolFile file;
  private final WriterLock lock;

  /** The owner's, which vanishes before any of its files is closed. */
  private @Nullable File programLink;

  /** The owner, if this /proc does not show it. */
  private @Nullable ProcessIdentity hiddenOwner;

  ExitDetector(SpoolEntry entry, SpoolFile file, WriterLock lock) {
    this.entry = entry;
    this.file = file;
    this.lock = lock;
  }

  /** Costs one system call while the owner lives. */
  Finding look() throws IOException {
    if ((programLink != null && programLink.exists())
        || (hiddenOwner != null && lock.isHeldPlainlyBy(hiddenOwner))) {
      return Finding.NOT_EXITING;
    }
    forgetOwner();
    ProcessIdentity owner = ProcessIdentity.readFrom(entry.ownerFile());
    if (owner == null) {
      return Finding.NOT_EXITING;
    }
    if (owner.isVisible()) {
      programLink = owner.programLink();
      return owner.mayRunAgain() ? Finding.NOT_EXITING : Finding.EXITING;
    }
    hiddenOwner = owner;
    boolean tookNone = owner.hasLastingLocks() && !file.isProbeSureToLockPlainly();
    return tookNone || lock.isHeldPlainlyBy(owner) ? Finding.NOT_EXITING : Finding.MAYBE_EXITING;
  }

  /** Another process may continue the history. */
  void forgetOwner() {
    programLink = null;
    hiddenOwner = null;
  }
}
