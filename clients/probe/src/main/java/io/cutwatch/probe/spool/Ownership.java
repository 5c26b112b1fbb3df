package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A probe's claim on its history. Unlike a POSIX lock, it survives the application's opening and
 * closing of the spool's files. The owner file names the process. Where the shipper may be unable
 * to see that process, a {@link LivenessSocket} stands for it. There is not always one, because
 * some archivers fail on a socket. See journal/liveness.md.
 */
final class Ownership {
  enum Owner {
    /** There is none, or it has died. */
    NONE,

    ALIVE,

    /** Only the running shipper can see it, and will erase its claim once it has died. */
    HIDDEN,

    /** Nothing shows whether it lives. */
    UNKNOWN
  }

  /** Its paths are made when needed, since a shipper has thousands of these. */
  private final SpoolEntry entry;

  private @Nullable ProcessIdentity claimant;
  private @Nullable LivenessSocket socket;

  Ownership(SpoolEntry entry) {
    this.entry = entry;
  }

  private Path root() {
    return entry.file().resolveSibling("..");
  }

  Owner owner() throws IOException {
    ProcessIdentity owner = named();
    if (owner == null) {
      return Owner.NONE;
    }
    if (owner.isVisible()) {
      return owner.isAlive() ? ownerIn(owner) : Owner.NONE;
    }
    if (owner.hasLastingLocks()) {
      return Owner.NONE;
    }
    if (Files.exists(entry.socketFile())) {
      return LivenessSocket.isListening(entry.socketFile()) ? Owner.ALIVE : Owner.NONE;
    }
    ProcessIdentity shipper = shipper();
    boolean watched = shipper != null && shipper.view().equals(owner.view()) && isShipperRunning();
    return watched ? Owner.HIDDEN : Owner.UNKNOWN;
  }

  /** A process outlives its probe if it replaces itself. */
  private Owner ownerIn(ProcessIdentity living) throws IOException {
    try {
      boolean replaced = living.hasLastingLocks() && living.hasUnmapped(entry.lockFile());
      return replaced ? Owner.NONE : Owner.ALIVE;
    } catch (IOException unreadable) {
      return living.isAlive() ? Owner.UNKNOWN : Owner.NONE;
    }
  }

  @Nullable ProcessIdentity named() throws IOException {
    return ProcessIdentity.readFrom(entry.ownerFile());
  }

  /** The caller has the turn to write, and has {@link #erase}d any earlier claim. */
  void claim() {
    try {
      ProcessIdentity self = ProcessIdentity.current();
      if (self != null) {
        try {
          // First, since a kill must not leave a claim that nobody can judge.
          ProcessIdentity shipper = shipper();
          if (shipper == null || !shipper.isVisible() || !shipper.isAlive()) {
            socket = LivenessSocket.listen(entry.socketFile());
          }
        } catch (IOException | UnsupportedOperationException e) {
          Warnings.warn("a shipper in another container will not see this process die: " + e);
        }
        self.writeTo(entry.ownerFile());
        claimant = self;
      }
    } catch (IOException e) {
      // A history must go on when the disk is full.
      Warnings.warn("this process must not open its spool's files, for lack of a claim: " + e);
    }
  }

  /** Whether no other process has written over this claim. */
  boolean isIntact() throws IOException {
    return claimant == null || claimant.equals(named());
  }

  boolean hasSocket() {
    return socket != null;
  }

  /** Whether another container has tested this claim, which it does on finding a lock free. */
  boolean wasTested() throws IOException {
    return socket != null && socket.wasCalled();
  }

  /** Gives up this claim, if one was made. */
  void release() throws IOException {
    try {
      if (claimant != null && isIntact()) {
        erase();
      }
    } finally {
      claimant = null;
      if (socket != null) {
        socket.close();
        socket = null;
      }
    }
  }

  /** Removes a claim whose owner writes no more. */
  void erase() throws IOException {
    ProcessIdentity.erase(entry.ownerFile());
    Files.deleteIfExists(entry.socketFile());
  }

  private @Nullable ProcessIdentity shipper() throws IOException {
    return ProcessIdentity.readFrom(root().resolve(Spool.SHIPPER_IDENTITY_FILE));
  }

  /** Only for a shipper in another container: closing the file would unlock one in this process. */
  private boolean isShipperRunning() throws IOException {
    try (FileChannel channel = FileChannel.open(root().resolve(Spool.SHIPPER_LOCK_FILE))) {
      return channel.tryLock(0, 1, true) == null;
    } catch (NoSuchFileException | OverlappingFileLockException noneElsewhere) {
      return false;
    }
  }
}
