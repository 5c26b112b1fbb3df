package io.cutwatch.server.raft.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutwatch.os.Directories;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A voter's term and vote, as Ratis stores them. On a full disk, Ratis replaces that file with the
 * empty one that it failed to write. So a second link keeps the last version that was acted on.
 *
 * @param votedFor empty if the vote of this term has not been given
 */
public record Ballot(long term, String votedFor) {
  private static final String FILE = "raft-meta";
  private static final String KEPT = "raft-meta.kept";
  private static final int LOOKS = 20;
  private static final long LOOK_NANOS = 10_000_000;

  /** A number that only grows in a voter's life. */
  static long rank(long term, boolean voted) {
    return 2 * term + (voted ? 1 : 0);
  }

  long rank() {
    return rank(term, !votedFor.isEmpty());
  }

  /**
   * The later of the file and its second link: an election's write of an earlier term can land last
   * (RATIS-2761). Empty if both are spoilt.
   */
  static Optional<Ballot> read(Path directory) throws IOException {
    Optional<Ballot> latest = parse(directory.resolve(FILE));
    try {
      return Stream.concat(latest.stream(), parse(directory.resolve(KEPT)).stream())
          .max(Comparator.comparingLong(Ballot::rank));
    } catch (NoSuchFileException neverKept) {
      return latest;
    }
  }

  /**
   * Makes the stored ballot durable, and keeps it. Throws if its rank stays lower than needed: the
   * thread of an election shares no lock with the others, so it may be storing that term just now.
   */
  static Ballot secure(Path directory, long neededRank) throws IOException {
    Path draft = directory.resolve(KEPT + ".new");
    for (int look = 0; look < LOOKS; look++) {
      Files.deleteIfExists(draft);
      Files.createLink(draft, directory.resolve(FILE));
      Optional<Ballot> stored = parse(draft).filter(ballot -> ballot.rank() >= neededRank);
      if (stored.isPresent()) {
        Files.move(draft, directory.resolve(KEPT), ATOMIC_MOVE);
        Directories.sync(directory);
        return stored.get();
      }
      LockSupport.parkNanos(LOOK_NANOS);
    }
    throw new IOException("it failed to store its term or vote");
  }

  public void write(Path directory) throws IOException {
    String text = "term=" + term + "\nvotedFor=" + votedFor + "\n";
    Directories.replace(directory.resolve(FILE), text.getBytes(UTF_8));
  }

  private static Optional<Ballot> parse(Path file) throws IOException {
    var fields = new Properties();
    byte[] bytes = Files.readAllBytes(file);
    try {
      fields.load(new ByteArrayInputStream(bytes));
      long term = Long.parseLong(fields.getProperty("term", "missing"));
      return Optional.ofNullable(fields.getProperty("votedFor")).map(id -> new Ballot(term, id));
    } catch (IllegalArgumentException garbled) {
      return Optional.empty();
    }
  }
}
