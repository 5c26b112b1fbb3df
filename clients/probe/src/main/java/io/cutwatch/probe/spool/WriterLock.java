package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import io.cutwatch.probe.spool.Ownership.Owner;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A handle on a history's lock file. The system drops its locks when a process dies, and keeps them
 * while it is paused.
 *
 * <p>Byte 0 is the turn to write, held by a probe or a sealer. Byte 1 is held by a probe alone and
 * shows that it lives. They are apart so that a successor cannot mistake the shipper for a living
 * predecessor. Byte 2 is the plain POSIX lock of a probe whose others belong to an open file.
 *
 * <p>POSIX locks belong to the process, and closing any descriptor of the file drops them all. So
 * the handles of a JVM share one channel, which closes with the last of them. The application may
 * still open the file, so a free lock counts only if the history's {@link Ownership} is free too.
 */
final class WriterLock implements AutoCloseable {
  private static final int TURN_BYTE = 0;
  private static final int ALIVE_BYTE = 1;
  private static final int PLAIN_BYTE = 2;

  private static final class SharedChannel {
    final FileChannel channel;
    final @Nullable Object fileKey;
    int handles;

    SharedChannel(Path path) throws IOException {
      PrivateFiles.create(path);
      fileKey = keyOf(path);
      channel = PrivateFiles.openOrCreate(path);
    }

    boolean isAt(Path path) throws IOException {
      return fileKey != null && fileKey.equals(keyOf(path));
    }
  }

  /** Guards every handle too. No call under it waits. */
  private static final Map<Path, SharedChannel> OPEN = new HashMap<>();

  /** The locks of probes that a shipper may be judging from another container. */
  private static final Set<WriterLock> WITH_SOCKET = new HashSet<>();

  private final Path path;
  private final SharedChannel shared;
  private final Ownership ownership;
  private @Nullable FileLock turn;
  private @Nullable FileLock alive;
  private boolean closed;

  WriterLock(SpoolEntry entry) throws IOException {
    path = entry.lockFile();
    ownership = new Ownership(entry);
    synchronized (OPEN) {
      SharedChannel existing = OPEN.get(path);
      if (existing == null || !existing.isAt(path)) {
        existing = new SharedChannel(path);
        OPEN.put(path, existing);
      }
      shared = existing;
      shared.handles++;
    }
  }

  boolean tryTakeTurn() throws IOException {
    synchronized (OPEN) {
      if (turn == null) {
        FileLock taken = tryLock(TURN_BYTE, false);
        try {
          if (taken != null && ownership.owner() == Owner.NONE) {
            ownership.erase();
            turn = taken;
          }
        } finally {
          if (turn == null) {
            release(taken);
          }
        }
      }
      return turn != null;
    }
  }

  /** Follows {@link #tryTakeTurn}. Fails only while another process tests or takes a lock. */
  boolean tryShowAlive() throws IOException {
    synchronized (OPEN) {
      alive = tryLock(ALIVE_BYTE, false);
      if (alive == null) {
        return false;
      }
      ownership.claim();
      // Another thread may have dropped the turn before the claim could be seen, so take it again.
      release(turn);
      turn = tryLock(TURN_BYTE, false);
      if (turn != null && ownership.isIntact()) {
        if (ownership.hasSocket()) {
          WITH_SOCKET.add(this);
        }
        return true;
      }
      unlock();
      return false;
    }
  }

  /**
   * False if the shipper has removed the file since it was opened, so that its locks stop nobody.
   */
  boolean isLinked() throws IOException {
    return shared.isAt(path);
  }

  private static @Nullable Object keyOf(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException removed) {
      return null;
    }
  }

  Owner owner() throws IOException {
    synchronized (OPEN) {
      return isHeldByProbe() ? Owner.ALIVE : ownership.owner();
    }
  }

  /** Whether the claim's owner has ended or may be about to, whatever it still holds. */
  boolean mayBeLeaving() throws IOException {
    ProcessIdentity owner = ownership.named();
    return owner != null && !(owner.isVisible() ? owner.mayRunAgain() : isHeldPlainlyBy(owner));
  }

  /** Unlike a claim, a lock cannot be left from an earlier boot. */
  boolean isHeldByProbe() throws IOException {
    return isAnyHeld(ALIVE_BYTE, ALIVE_BYTE);
  }

  /** The system frees a plain lock early in an exit, and those of an open file late. */
  boolean isHeldPlainlyBy(ProcessIdentity owner) throws IOException {
    return isAnyHeld(owner.hasLastingLocks() ? PLAIN_BYTE : ALIVE_BYTE, PLAIN_BYTE);
  }

  /**
   * Takes byte 1 again wherever another container has found it free, since the probe is not seen
   * alive from there without it. Returns whether that can be needed later.
   */
  static boolean retakeMissed() throws IOException {
    synchronized (OPEN) {
      for (WriterLock lock : WITH_SOCKET) {
        if (lock.ownership.wasTested()) {
          lock.retake();
        }
      }
      return !WITH_SOCKET.isEmpty();
    }
  }

  /** The JVM wants a lock released first, which may still be held. Byte 2 stands in meanwhile. */
  private void retake() throws IOException {
    try (FileLock standIn = tryLock(PLAIN_BYTE, false)) {
      if (standIn != null) {
        release(alive);
        alive = tryLock(ALIVE_BYTE, false);
      }
    }
  }

  private boolean isAnyHeld(int first, int last) throws IOException {
    synchronized (OPEN) {
      try (FileLock test = tryLock(first, last - first + 1, true)) {
        return test == null;
      }
    }
  }

  @Override
  public void close() {
    synchronized (OPEN) {
      if (closed) {
        return;
      }
      closed = true;
      boolean last = --shared.handles == 0;
      if (last) {
        OPEN.remove(path, shared);
      }
      try {
        try {
          unlock();
        } finally {
          if (last) {
            shared.channel.close();
          }
        }
      } catch (IOException e) {
        Warnings.warn("cannot unlock " + path + ": " + e);
      }
    }
  }

  private void unlock() throws IOException {
    WITH_SOCKET.remove(this);
    try {
      ownership.release();
    } finally {
      release(alive);
      release(turn);
      alive = null;
      turn = null;
    }
  }

  private @Nullable FileLock tryLock(int position, boolean isShared) throws IOException {
    return tryLock(position, 1, isShared);
  }

  private @Nullable FileLock tryLock(int position, int size, boolean isShared) throws IOException {
    try {
      return shared.channel.tryLock(position, size, isShared);
    } catch (OverlappingFileLockException heldInThisJvm) {
      if (shared.handles == 1) {
        shared.handles++; // The holder is in another class loader: never close the file under it.
      }
      return null;
    }
  }

  private static void release(@Nullable FileLock lock) throws IOException {
    if (lock != null) {
      lock.release();
    }
  }
}
