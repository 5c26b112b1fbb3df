package io.cutwatch.server.raft.disk;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.transport.Durability;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Completes the writes of one Ratis server before anyone relies on them, and notes them in the
 * {@link MemoryMark}. Ratis syncs no directory, and carries on in a term that it failed to store.
 * After one failure nothing passes any more. Thread-safe.
 */
public final class SyncGate implements Durability {
  private final Path directory;
  private final MemoryMark mark;
  private final Position floor;
  private volatile long ballot = -1;
  private volatile long committed = -1;
  private volatile @Nullable Throwable failure;
  private @Nullable Path openSegment;
  private long appendedTerm = -1;

  /** The voter supports no candidate, itself included, whose log ends before {@code floor}. */
  public SyncGate(Path directory, MemoryMark mark, Position floor) {
    this.floor = floor;
    this.directory = directory;
    this.mark = mark;
  }

  @Override
  public void requireTerm(long term, boolean voted) throws IOException {
    long needed = Ballot.rank(term, voted);
    passIf(
        needed <= ballot,
        () -> {
          if (needed > ballot) {
            long stored = Ballot.secure(directory, needed).rank();
            mark.voted(stored);
            ballot = stored;
          }
        });
  }

  /** Throws unless the stored vote of this term is for this candidate. */
  public void requireVoteFor(String candidate, long term) throws IOException {
    if (!Ballot.read(directory).equals(Optional.of(new Ballot(term, candidate)))) {
      throw new IOException("its vote in term " + term + " is not for " + candidate);
    }
  }

  @Override
  public void requireAppended(long term, long index) throws IOException {
    passIf(
        false,
        () -> {
          // Entries of another term may have replaced the segment by one of the same name.
          syncNewSegment(term != appendedTerm);
          appendedTerm = term;
          mark.logged(new Position(term, index), -1);
        });
  }

  @Override
  public void requireCommitted(long term, long index) throws IOException {
    requireTerm(term, false);
    passIf(
        index <= committed,
        () -> {
          syncNewSegment(false);
          committed = Math.max(committed, index);
          mark.logged(new Position(term, index), -1);
        });
  }

  /** Only this shows a commit: a leader also announces those that its message will complete. */
  public void requireApplied(long term, long index) throws IOException {
    requireCommitted(term, index);
    mark.logged(new Position(term, index), index);
  }

  @Override
  public void requireElectable(long term, long index) throws IOException {
    if (new Position(term, index).compareTo(floor) < 0) {
      throw new IOException("a voter is known whose log is better");
    }
  }

  /** Ratis renames a segment before it begins the next. */
  private void syncNewSegment(boolean regardless) throws IOException {
    if (regardless || openSegment == null || !Files.exists(openSegment)) {
      openSegment = Segment.list(directory).stream().filter(Segment::isOpen).findAny().orElse(null);
      Directories.sync(directory);
    }
  }

  /** Takes no lock if nothing is to do, so that a slow disk holds up no heartbeat. */
  private void passIf(boolean done, CheckedRunnable<IOException> step) throws IOException {
    throwIfFailed();
    if (!done) {
      synchronized (this) {
        throwIfFailed();
        try {
          step.run();
        } catch (IOException e) {
          failure = e;
          throw e;
        }
      }
    }
  }

  /** Ratis caches entries that it failed to write, and acknowledges them when they come again. */
  public void fail(Throwable cause) {
    failure = cause;
  }

  public void throwIfFailed() throws IOException {
    Throwable cause = failure;
    if (cause != null) {
      throw failureOf(cause);
    }
  }

  /** A cause with no message, such as a closed channel, is named by its class. */
  public static IOException failureOf(Throwable cause) {
    return new IOException(Objects.toString(cause.getMessage(), cause.toString()), cause);
  }
}
