package io.cutwatch.server.raft.disk;

import io.cutwatch.os.MemoryNote;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Voters;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * All that a voter has promised, put in a {@link MemoryNote} before anyone hears of it. No disk can
 * tell that it was set back, but a disk that has reached its mark is current. Thread-safe.
 */
public final class MemoryMark implements AutoCloseable {
  private static final int BYTES = 5 * Long.BYTES;

  /** Releases up to 0.4.0 noted no voters. */
  private static final int OLD_BYTES = 4 * Long.BYTES;

  private final Path home;
  private String id = "";
  private boolean known;
  private long ballot;
  private Position logged = Position.NONE;
  private long committed = -1;
  private long votersHash;
  private MemoryNote note = noteOf(id);

  public MemoryMark(Path home) {
    this.home = home;
  }

  public static Path file(String id) {
    return noteOf(id).file();
  }

  private static MemoryNote noteOf(String id) {
    return new MemoryNote("voter-" + id);
  }

  /** Takes up what an earlier process noted for this voter, unless this one knows better. */
  synchronized void recall(String voter) {
    if (known && id.equals(voter)) {
      return;
    }
    turnTo(voter);
    byte[] noted = note.read(home).orElse(new byte[0]);
    known = noted.length == BYTES || noted.length == OLD_BYTES;
    if (known) {
      ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(noted, BYTES));
      ballot = bytes.getLong();
      logged = new Position(bytes.getLong(), bytes.getLong());
      committed = bytes.getLong();
      votersHash = bytes.getLong();
    }
  }

  private void turnTo(String voter) {
    note.close();
    id = voter;
    note = noteOf(voter);
  }

  /** A disk with this ballot and log has forgotten nothing. */
  synchronized boolean isReachedBy(long ballotRank, Position last) {
    return known && ballotRank >= ballot && last.compareTo(logged) >= 0;
  }

  /** The voter must promise nothing more, or its note would vouch for the disk as it is now. */
  public synchronized boolean isStuck() {
    return note.isStuck(home);
  }

  /** How far the disk is known to have held committed entries. */
  public synchronized long committed() {
    return known ? committed : -1;
  }

  public synchronized Position logged() {
    return known ? logged : Position.NONE;
  }

  /** Starts over for a voter that has been admitted, and is current once it has this log. */
  public synchronized void begin(String voter, long ballotRank, Position needed) {
    if (!id.equals(voter)) {
      end();
    }
    turnTo(voter);
    known = true;
    ballot = ballotRank;
    logged = needed;
    committed = -1;
    note.begin(content());
  }

  public synchronized void votesWith(Voters voters) {
    if (!lastVotedWith(voters)) {
      votersHash = hash(voters);
      note.update(content());
    }
  }

  synchronized boolean lastVotedWith(Voters voters) {
    return known && votersHash == hash(voters);
  }

  private static long hash(Voters voters) {
    return voters.all().stream().mapToLong(seat -> seat.id().hashCode()).sum();
  }

  synchronized void voted(long ballotRank) {
    ballot = Math.max(ballot, ballotRank);
    note.update(content());
  }

  synchronized void logged(Position last, long committedIndex) {
    boolean further = last.compareTo(logged) > 0;
    if (further || committedIndex > committed) {
      logged = further ? last : logged;
      committed = Math.max(committed, committedIndex);
      note.update(content());
    }
  }

  private byte[] content() {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(ballot).putLong(logged.term()).putLong(logged.index()).putLong(committed);
    return bytes.putLong(votersHash).array();
  }

  /** Forgets the voter. */
  public synchronized void end() {
    known = false;
    note.erase();
  }

  @Override
  public synchronized void close() {
    note.close();
  }
}
