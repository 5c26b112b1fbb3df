package io.cutwatch.server.raft;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.cutwatch.os.OwnerOnly;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a voter has promised, noted in the machine's memory before anyone hears of it. No disk
 * can tell that it was set back, but that leaves the mark alone. So a disk that has reached its
 * mark is current. The mark outlives the process where there is a {@code /dev/shm}, and ends with
 * the machine's boot or the container. Thread-safe.
 */
final class MemoryMark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryMark.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final int BYTES = 4 * Long.BYTES;

  private final Path home;
  private String id = "";
  private boolean known;
  private long ballot;
  private Position logged = Position.NONE;
  private long committed = -1;

  /** Not a channel, which an interrupt of any writer would close. */
  private @Nullable RandomAccessFile shared;

  /** Only the owner of {@code home} is believed, since every user may write to shared memory. */
  MemoryMark(Path home) {
    this.home = home;
  }

  static Path file(String id) {
    return SHARED_MEMORY.resolve("cutwatch-voter-" + id);
  }

  /** Takes up what an earlier process noted for this voter, unless this one knows better. */
  synchronized void recall(String voter) {
    if (known && id.equals(voter)) {
      return;
    }
    id = voter;
    known = false;
    try {
      if (Files.getOwner(file(id), NOFOLLOW_LINKS).equals(Files.getOwner(home))
          && Files.size(file(id)) == BYTES) {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file(id)));
        ballot = bytes.getLong();
        logged = new Position(bytes.getLong(), bytes.getLong());
        committed = bytes.getLong();
        known = true;
      }
    } catch (IOException e) {
      LOG.debug("No mark of an earlier process", e);
    }
  }

  /** A disk with this ballot and log has forgotten nothing. */
  synchronized boolean isReachedBy(long ballotRank, Position last) {
    return known && ballotRank >= ballot && last.compareTo(logged) >= 0;
  }

  /** How far the disk is known to have held committed entries. */
  synchronized long committed() {
    return known ? committed : -1;
  }

  synchronized Position logged() {
    return known ? logged : Position.NONE;
  }

  /** Starts over for a voter that has been admitted, and is current once it has this log. */
  synchronized void begin(String voter, long ballotRank, Position needed) {
    end();
    id = voter;
    known = true;
    ballot = ballotRank;
    logged = needed;
    committed = -1;
    try {
      Files.deleteIfExists(file(id));
      shared = new RandomAccessFile(Files.createFile(file(id), OwnerOnly.FILE).toFile(), "rw");
    } catch (IOException e) {
      LOG.debug("The mark will end with this process", e);
    }
    share();
  }

  synchronized void voted(long ballotRank) {
    ballot = Math.max(ballot, ballotRank);
    share();
  }

  synchronized void logged(Position last, long committedIndex) {
    logged = Collections.max(List.of(logged, last));
    committed = Math.max(committed, committedIndex);
    share();
  }

  private void share() {
    if (shared == null) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(ballot).putLong(logged.term()).putLong(logged.index()).putLong(committed);
    try {
      shared.seek(0);
      shared.write(bytes.array());
    } catch (IOException e) {
      LOG.debug("The mark will end with this process", e);
      unshare();
    }
  }

  /** Forgets the voter. */
  synchronized void end() {
    known = false;
    unshare();
  }

  /** A mark that is no longer kept up would vouch for an old disk. */
  private void unshare() {
    close();
    try {
      Files.deleteIfExists(file(id));
    } catch (IOException e) {
      LOG.warn("Could not delete {}: {}", file(id), e.toString());
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (shared != null) {
        shared.close();
      }
    } catch (IOException e) {
      LOG.debug("Could not close the mark", e);
    }
    shared = null;
  }
}
