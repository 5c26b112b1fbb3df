package io.cutwatch.server.raft.log;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** A voter's snapshots: directories named {@code TERM_INDEX}, each of which appears whole. */
public final class RaftSnapshots implements StateMachineStorage {
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(\\d{1,18})");
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]{0,99}");

  /** The entry that named the voters as of the snapshot. Releases up to 0.3.0 wrote none. */
  private static final String CONFIGURATION = "voters";

  private static final int CHUNK_BYTES = 1 << 20;

  /** The one before the latest stays, since another node may be copying it. */
  private static final int KEPT = 2;

  /** After this long, nobody should still be copying the one before the latest. */
  public static final Duration COPYING_TIME = Duration.ofSeconds(60);

  private final Path root;
  private volatile @Nullable Long supersededNanos;
  private volatile @Nullable SnapshotInfo latest;
  private volatile @Nullable SnapshotInfo received;

  /** A snapshot's files, with their sizes. */
  public record Listing(Position position, Map<String, Long> files) {}

  public RaftSnapshots(Path root) {
    this.root = root;
  }

  /** Where Ratis gathers a leader's snapshot. */
  public Path incoming() {
    return root.resolveSibling(RaftStorageDirectory.TMP_DIR_NAME);
  }

  /** Deletes what an earlier server left of a transfer, and of the snapshots that it replaced. */
  public void deleteLeftovers() throws IOException {
    Directories.deleteTree(incoming());
    for (Path old : replaced()) {
      Directories.deleteTree(old);
    }
  }

  /** The directory is moved aside before a received one is put in its place. */
  private List<Path> replaced() throws IOException {
    return Directories.list(root.resolve("..").normalize()).stream()
        .filter(sibling -> sibling.toFile().getName().startsWith(root.getFileName() + ".tmp"))
        .toList();
  }

  private Position findLatest() throws IOException {
    moveBackIfNotReplaced();
    List<Position> all = positions();
    return all.isEmpty() ? Position.NONE : all.get(all.size() - 1);
  }

  /** Looks at the disk, and checks the latest snapshot. Needs no room. */
  public Position check() throws IOException {
    Position position = findLatest();
    verify(position);
    return position;
  }

  /** Looks at the disk, and loads the latest snapshot into the replica. */
  public Position load(Replica replica) throws IOException {
    Position position = findLatest();
    if (position.equals(Position.NONE)) {
      return position;
    }
    publish(position);
    sync(directory(position));
    replica.restore(position.index(), directory(position));
    return position;
  }

  /**
   * Checks and syncs a leader's snapshot, before it replaces this voter's own and its log. Returns
   * the entry that names its voters.
   */
  public Optional<LogEntryProto> accept(Path gathered, Position position) throws IOException {
    Path snapshot = gathered.resolve(directory(position).getFileName());
    verify(snapshot);
    sync(snapshot);
    received = describe(snapshot, position);
    return configuration(snapshot);
  }

  /**
   * Cannot fail, since Ratis cannot stop unless it moves on to a snapshot that it has received.
   * Waits for the receiver, since readers must not find the replaced log under the new snapshot.
   */
  public synchronized void publishReceived() {
    latest = received;
  }

  /** Makes way for a received snapshot. If Ratis failed to do so, it would delete the others. */
  public void moveAside() throws IOException {
    Files.move(root, root.resolveSibling(root.getFileName() + ".tmp" + System.currentTimeMillis()));
  }

  /** Follows {@link #moveAside}, whether or not a snapshot has arrived. */
  public void finishReplacement() throws IOException {
    moveBackIfNotReplaced();
    Directories.sync(root.resolve(".."));
    deleteLeftovers();
  }

  private void moveBackIfNotReplaced() throws IOException {
    List<Path> replaced = replaced();
    if (Files.notExists(root) && !replaced.isEmpty()) {
      Files.move(replaced.get(replaced.size() - 1), root);
    }
  }

  private static void sync(Path snapshot) throws IOException {
    for (Path file : Directories.list(snapshot)) {
      Directories.sync(file);
    }
    Directories.sync(snapshot);
    Directories.sync(snapshot.resolve(".."));
    Directories.sync(snapshot.resolve("../.."));
  }

  /** Throws if the snapshot at this position, if that is one, is damaged. */
  public void verify(Position position) throws IOException {
    if (position.index() >= 0) {
      verify(directory(position));
    }
  }

  private static void verify(Path snapshot) throws IOException {
    Replica.verify(snapshot);
    configuration(snapshot);
  }

  public Optional<LogEntryProto> configuration(Position position) throws IOException {
    return configuration(directory(position));
  }

  private static Optional<LogEntryProto> configuration(Path snapshot) throws IOException {
    Path file = snapshot.resolve(CONFIGURATION);
    return Files.notExists(file)
        ? Optional.empty()
        : Optional.of(LogEntryProto.parseFrom(CheckedFile.read(file)));
  }

  /** Completes a snapshot that lacks its configuration. */
  public void addConfiguration(Position position, LogEntryProto configuration) throws IOException {
    if (configuration(position).isEmpty()) {
      CheckedFile.write(directory(position).resolve(CONFIGURATION), configuration.toByteArray());
    }
  }

  public Eras eras(Position position) throws IOException {
    return eras(root, position);
  }

  /** Those of a snapshot that is not in place yet. */
  public Eras eras(Path gathered, Position position) throws IOException {
    return Eras.read(gathered.resolve(directory(position).getFileName()));
  }

  public Position latestPosition() {
    SnapshotInfo snapshot = latest;
    return snapshot == null ? Position.NONE : Position.of(snapshot.getTermIndex());
  }

  /** Returns false if the replica is not at this position, or a snapshot has reached it. */
  public synchronized boolean take(
      Position position, Replica replica, @Nullable LogEntryProto configuration)
      throws IOException {
    if (positions().stream().anyMatch(held -> held.index() >= position.index())) {
      return false;
    }
    Path draft = root.resolve("draft");
    Directories.deleteTree(draft);
    Directories.deleteTree(root.resolve("draft.tmp"));
    if (!replica.save(position.index(), draft)) {
      return false;
    }
    if (configuration != null) {
      CheckedFile.write(draft.resolve(CONFIGURATION), configuration.toByteArray());
    }
    Inventory.write(draft);
    sync(draft);
    Files.move(draft, directory(position), StandardCopyOption.ATOMIC_MOVE);
    Directories.sync(root);
    publish(position);
    return true;
  }

  private void publish(Position position) throws IOException {
    latest = describe(directory(position), position);
    supersededNanos = System.nanoTime();
  }

  /** The files that are in this directory now, where they are once it is in place. */
  private SnapshotInfo describe(Path snapshot, Position position) throws IOException {
    List<FileInfo> files = new ArrayList<>();
    for (Path file : Directories.list(snapshot)) {
      // Ratis puts a digest beside each file that it receives.
      if (Files.size(file) > 0 && !file.toString().endsWith(".md5")) {
        files.add(new FileInfo(directory(position).resolve(file.getFileName()), null));
      }
    }
    return new FileListSnapshotInfo(files, position.term(), position.index());
  }

  /** Call now and then. The snapshot before the latest may hold the files of a deleted run. */
  public void dropSuperseded(long nowNanos) throws IOException {
    Long sinceNanos = supersededNanos;
    if (sinceNanos != null && nowNanos - sinceNanos >= COPYING_TIME.toNanos()) {
      supersededNanos = null;
      deleteOlder(0);
    }
  }

  public @Nullable Listing listLatest() {
    SnapshotInfo snapshot = latest;
    if (snapshot == null) {
      return null;
    }
    Map<String, Long> files = new TreeMap<>();
    snapshot.getFiles().forEach(f -> files.put(f.getPath().toFile().getName(), f.getFileSize()));
    return new Listing(Position.of(snapshot.getTermIndex()), files);
  }

  public byte[] read(Request.ReadSnapshot request) throws IOException {
    try (InputStream in =
        Files.newInputStream(file(directory(request.snapshot()), request.file()))) {
      in.skipNBytes(request.offset());
      return in.readNBytes(CHUNK_BYTES);
    }
  }

  /** The path of a file that another node has named. */
  public static Path file(Path directory, String name) throws IOException {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("not the name of a snapshot's file: " + name);
    }
    return directory.resolve(name);
  }

  private Path directory(Position position) {
    return root.resolve(position.term() + "_" + position.index());
  }

  private List<Position> positions() throws IOException {
    return Directories.list(root).stream()
        .map(path -> NAME.matcher(path.toFile().getName()))
        .filter(Matcher::matches)
        .map(name -> new Position(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted()
        .toList();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy ignored) throws IOException {
    deleteOlder(KEPT - 1);
  }

  /** Deletes the snapshots before the one that is published, but for so many. */
  private synchronized void deleteOlder(int kept) throws IOException {
    SnapshotInfo published = latest;
    try {
      List<Position> older =
          positions().stream()
              .filter(held -> published != null && held.index() < published.getIndex())
              .toList();
      for (Position old : older.subList(0, Math.max(0, older.size() - kept))) {
        Directories.deleteTree(directory(old));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause(); // Ratis survives only this kind.
    }
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}
}
