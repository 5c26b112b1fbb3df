package io.cutwatch.server.raft.disk;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.VoteAdmission.Proof;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Voters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.util.function.CheckedFunction;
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
public final class VoterDisk implements AutoCloseable {
  private static final long ROOM_BYTES = 64 << 20;
  private static final String LOST_COMMITS = "-lost-commits";

  private final Path root;
  private final Path identityFile;
  private final CopyDetector anchor;
  private final MemoryMark mark;
  private final Consent consent = new Consent();

  /** This process has let the disk vote, so a claim that it left unfinished makes no copy. */
  private boolean admitted;

  private record Stored(Identity identity, String anchor, CopyDetector.@Nullable Origin origin) {}

  /**
   * What a readable disk holds.
   *
   * @param ballot with the vote counted as spent, if that is not known
   * @param termLost it may have voted in a later term than the ballot's
   */
  public record Content(
      Identity identity, Ballot ballot, StoredLog log, Proof proof, boolean termLost) {
    public Position last() {
      return log.last();
    }

    public Voters voters() {
      return log.voters().orElse(new Voters(identity.founders(), List.of()));
    }
  }

  public VoterDisk(Path root) {
    this.root = root;
    this.identityFile = root.resolve("identity");
    this.anchor = new CopyDetector(root);
    this.mark = new MemoryMark(root);
  }

  public Path storage() {
    return root.resolve("raft");
  }

  public Consent consent() {
    return consent;
  }

  public RaftSnapshots snapshots(UUID group) {
    return new RaftSnapshots(storage().resolve(group.toString()).resolve("sm"));
  }

  public MemoryMark mark() {
    return mark;
  }

  /** There is room, and a new file can be written and synced. */
  public boolean works() {
    Path probe = root.resolve("probe");
    try {
      Directories.replace(probe, new byte[1]);
      Files.delete(probe);
      return root.toFile().getUsableSpace() >= ROOM_BYTES;
    } catch (IOException e) {
      return false;
    }
  }

  /** True too if that cannot be found out. */
  public boolean exists() {
    return !Files.notExists(identityFile);
  }

  public Identity identity() throws IOException {
    return stored().identity();
  }

  private Stored stored() throws IOException {
    return Codec.decode(CheckedFile.read(identityFile), Stored.class);
  }

  /**
   * Reads and checks everything. Damage is a {@link DamagedFileException} or a {@link
   * NoSuchFileException}; any other error may pass.
   *
   * @param readSnapshot checks or loads the latest one
   * @param remembered the voters as last heard of, which count only with a user's consent
   */
  public Content inspect(
      CheckedFunction<RaftSnapshots, Position, IOException> readSnapshot, Voters remembered)
      throws IOException {
    Stored stored = stored();
    Identity identity = stored.identity();
    String id = identity.seat().id();
    RaftSnapshots snapshots = snapshots(identity.group());
    boolean copied = !admitted && !anchor.matches(stored.anchor(), stored.origin());
    Voters assumed = consent.isGiven() ? remembered : Voters.NONE;
    var log = new StoredLog(log(identity), snapshots, readSnapshot.apply(snapshots), assumed);
    Optional<Ballot> written = Ballot.read(log(identity));
    // A term that Ratis failed to store is one in which it gave no vote, but entries may have it.
    Ballot ballot =
        written
            .filter(found -> found.term() >= log.last().term())
            .orElse(new Ballot(log.last().term(), id));
    mark.recall(id);
    Proof proof = mark.isReachedBy(ballot.rank(), log.last()) ? Proof.CURRENT : Proof.NONE;
    if (log.hasUnreadableEnd() && proof != Proof.CURRENT) {
      throw new IOException(log(identity) + ": the end of the log cannot be read");
    }
    return new Content(
        identity, ballot, log, copied || written.isEmpty() ? Proof.COPY : proof, written.isEmpty());
  }

  /**
   * A user has put back a copy whose list of voters still holds. Doing that for every voter
   * restores the cluster, so the mark does not object.
   */
  public boolean isBackupOfSameVoters(Content content) {
    return content.proof() == Proof.COPY
        && !content.termLost()
        && mark.lastVotedWith(content.voters());
  }

  /**
   * Makes what was inspected durable, for a voter that has been admitted.
   *
   * @param ballot the one with which it goes on
   * @param needed the log that it must reach to count as current
   */
  public void resume(Content content, Ballot ballot, Position needed) throws IOException {
    content.log().mend();
    ballot.write(log(content.identity()));
    mark.begin(content.identity().seat().id(), ballot.rank(), needed);
    admitted = true;
  }

  /** For a new identity, after {@link #erase}. */
  public void begin(Identity identity) {
    mark.begin(identity.seat().id(), 0, Position.NONE);
    admitted = true;
  }

  /** Records that the directory, as it is now, is this voter's. */
  public void claim(Identity identity) throws IOException {
    if (exists()) {
      anchor.keepFormer(stored().origin());
    }
    anchor.create();
    Directories.sync(root);
    Directories.sync(log(identity));
    Directories.sync(log(identity).resolve(".."));
    Directories.sync(storage());
    CheckedFile.write(
        identityFile, Codec.encode(new Stored(identity, anchor.fingerprint(), anchor.origin())));
    anchor.forgetFormer();
    Directories.sync(root.resolve(".."));
    Directories.sync(root.resolve("../.."));
  }

  /** Whether it holds a log that this cluster knows nothing of. */
  public boolean holdsOtherThan(UUID group) throws IOException {
    return Files.exists(storage())
        && Directories.list(storage()).stream().anyMatch(log -> !log.endsWith(group.toString()));
  }

  /** Moves the files to a new directory beside this one, for good, and returns that. */
  public Path setAside() throws IOException {
    return moveAside("");
  }

  /** As {@link #setAside}, under a name that says that the cluster lacks some of the entries. */
  public Path setAsideLostCommits() throws IOException {
    return moveAside(LOST_COMMITS);
  }

  public List<Path> lostCommits() throws IOException {
    return Directories.list(root.resolveSibling("")).stream()
        .filter(path -> path.toString().endsWith(LOST_COMMITS))
        .toList();
  }

  private Path moveAside(String suffix) throws IOException {
    String name = "set-aside-" + System.currentTimeMillis() + suffix;
    Path aside = Files.move(root, root.resolveSibling(name));
    Directories.sync(aside.resolve(".."));
    return aside;
  }

  /** Ends the identity for good, and leaves an empty directory. */
  public void erase() throws IOException {
    if (Files.deleteIfExists(identityFile)) {
      Directories.sync(root);
    }
    mark.end();
    Directories.deleteTree(root);
    Files.createDirectories(storage());
  }

  /** Where Ratis keeps the log, the term and the vote. */
  public Path log(Identity identity) {
    return storage().resolve(identity.group().toString()).resolve("current");
  }

  @Override
  public void close() {
    mark.close();
  }
}
