package io.cutwatch.server.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The directory with which a node votes. It is checked here before Ratis sees it, because Ratis
 * formats what is missing and carries on.
 *
 * <pre>
 * identity   who the voter is, and what its anchor was like
 * anchor*    the {@link CopyDetector}, which no copy reproduces
 * raft/      Ratis's log, term and vote, and the snapshots
 * </pre>
 */
final class VoterDisk {
  private static final long ROOM_BYTES = 64 << 20;

  private final Path root;
  private final Path identityFile;
  private final CopyDetector anchor;

  private record Stored(Identity identity, String anchor, CopyDetector.@Nullable Origin origin) {}

  /**
   * What a readable disk holds.
   *
   * @param copied the files are not those that the voter wrote, so they may be an old copy
   * @param termLost it may have voted in a later term than {@code term}
   */
  record Content(
      Identity identity,
      long term,
      Position last,
      Voters voters,
      boolean copied,
      boolean termLost) {}

  VoterDisk(Path root) {
    this.root = root;
    this.identityFile = root.resolve("identity");
    this.anchor = new CopyDetector(root);
  }

  Path storage() {
    return root.resolve("raft");
  }

  /** A user makes this file to vouch for a copied directory whose peers will never all return. */
  Path vouchingFile() {
    return root.resolve("is-current");
  }

  RaftSnapshots snapshots(UUID group) {
    return new RaftSnapshots(storage().resolve(group.toString()).resolve("sm"));
  }

  boolean hasRoom() {
    return root.toFile().getUsableSpace() >= ROOM_BYTES;
  }

  boolean isFull() {
    return root.toFile().getUsableSpace() == 0;
  }

  boolean hasLostTerm(Identity identity) throws IOException {
    return StoredLog.hasLostTerm(current(identity));
  }

  boolean exists() {
    return Files.exists(identityFile);
  }

  /** Reads and checks everything, and loads the snapshot. Throws if anything is damaged. */
  Content inspect(Replica replica) throws IOException {
    try {
      Stored stored = Codec.decode(CheckedFile.read(identityFile), Stored.class);
      Identity identity = stored.identity();
      var log = new StoredLog(current(identity), snapshots(identity.group()).load(replica));
      Voters voters = log.voters().orElse(new Voters(identity.founders(), List.of()));
      boolean copied = !anchor.matches(stored.anchor(), stored.origin());
      return new Content(identity, log.term(), log.last(), voters, copied, log.termLost());
    } catch (RuntimeException e) {
      throw new IOException(e.toString(), e);
    }
  }

  /** Replaces a lost term and vote. The vote counts as spent, so that none is given twice. */
  void restoreTerm(Identity identity, long term) throws IOException {
    Path next = root.resolve("next-term");
    Files.writeString(next, "term=" + term + "\nvotedFor=" + identity.seat().id() + "\n");
    Directories.sync(next);
    Files.move(next, current(identity).resolve(StoredLog.TERM_FILE), ATOMIC_MOVE);
    Directories.sync(current(identity));
  }

  /** Records that the directory, as it is now, is this voter's. */
  void claim(Identity identity) throws IOException {
    anchor.create();
    Directories.sync(storage());
    CheckedFile.write(
        identityFile, Codec.encode(new Stored(identity, anchor.fingerprint(), anchor.origin())));
    Directories.sync(root.resolve(".."));
    Files.deleteIfExists(vouchingFile());
  }

  /** Ends the identity for good, and leaves an empty directory. */
  void erase() throws IOException {
    if (Files.deleteIfExists(identityFile)) {
      Directories.sync(root);
    }
    Directories.deleteTree(root);
    Files.createDirectories(storage());
  }

  private Path current(Identity identity) {
    return storage().resolve(identity.group().toString()).resolve("current");
  }
}
