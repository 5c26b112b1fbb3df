package io.cutwatch.ledger.raft;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * The directory with which a node votes. It is checked here before Ratis sees it, because Ratis
 * formats what is missing and carries on.
 *
 * <pre>
 * identity   who the voter is, and the inode and change time of the anchor
 * anchor     an empty file. No copy of it has the same inode and change time
 * raft/      Ratis's log, term and vote, and the snapshots
 * </pre>
 */
final class VoterDisk {
  private static final long ROOM_BYTES = 64 << 20;

  private final Path root;
  private final Path identityFile;
  private final Path anchor;

  private record Stored(Identity identity, String anchor) {}

  /**
   * What a readable disk holds.
   *
   * @param copied the files are not those that the voter wrote, so they may be an old copy
   */
  record Content(Identity identity, long term, Position last, Voters voters, boolean copied) {}

  VoterDisk(Path root) {
    this.root = root;
    this.identityFile = root.resolve("identity");
    this.anchor = root.resolve("anchor");
  }

  Path storage() {
    return root.resolve("raft");
  }

  /** A user makes this file to vouch for a copied directory whose peers will never all return. */
  Path vouchingFile() {
    return root.resolve("is-current");
  }

  Snapshots snapshots(UUID group) {
    return new Snapshots(storage().resolve(group.toString()).resolve("sm"));
  }

  boolean hasRoom() {
    return root.toFile().getUsableSpace() >= ROOM_BYTES;
  }

  boolean exists() {
    return Files.exists(identityFile);
  }

  /** Reads and checks everything, and loads the snapshot. Throws if anything is damaged. */
  Content inspect(Replica replica) throws IOException {
    try {
      Stored stored = Codec.decode(CheckedFile.read(identityFile), Stored.class);
      Identity identity = stored.identity();
      Path current = storage().resolve(identity.group().toString()).resolve("current");
      var log = new StoredLog(current, snapshots(identity.group()).load(replica));
      Voters voters = log.voters().orElse(new Voters(identity.founders(), List.of()));
      boolean copied = !Files.exists(anchor) || !stored.anchor().equals(fingerprint());
      return new Content(identity, log.term(), log.last(), voters, copied);
    } catch (RuntimeException e) {
      throw new IOException(e.toString(), e);
    }
  }

  /** Records that the directory, as it is now, is this voter's. */
  void claim(Identity identity) throws IOException {
    if (!Files.exists(anchor)) {
      Directories.sync(Files.createFile(anchor));
    }
    Directories.sync(storage());
    CheckedFile.write(identityFile, Codec.encode(new Stored(identity, fingerprint())));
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

  private String fingerprint() throws IOException {
    return Files.getAttribute(anchor, "unix:ino") + " " + Files.getAttribute(anchor, "unix:ctime");
  }
}
