package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.Findings;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.Scrubber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot is checked as a whole. */
class RaftSnapshotsTest {
  private static final String RUN = "r";

  private final Submitter submitter =
      new Submitter((id, entry) -> new CompletableFuture<>(), () -> {});
  private Path root;
  private Replica replica;
  private RaftSnapshots snapshots;

  @BeforeEach
  void startARun(@TempDir Path directory) throws IOException {
    root = Files.createDirectory(directory.resolve("sm"));
    replica = new Replica(directory.resolve("scratch"), submitter);
    snapshots = new RaftSnapshots(root);
    List<WatchSpec> watches = List.of(new WatchSpec("w", "up[$key]@a", null));
    apply(new Command.StartRun(RUN, null, List.of(), watches, 1, false, 60_000L));
  }

  @AfterEach
  void close() {
    replica.close();
    submitter.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", "OPTIONS", "eras", "voters"})
  void aFileThatIsShortOrGoneIsDamage(String name) throws IOException {
    Path file = file(take(), name);

    cutTo(file, Files.size(file) - 1);
    assertThatThrownBy(snapshots::check).isInstanceOf(DamagedFileException.class);

    Files.delete(file);
    assertThatThrownBy(snapshots::check).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aDamagedOneIsNotClearedForSending() throws IOException {
    cutTo(file(take(), "eras"), 1);

    try (var scrubber = new Scrubber(root, snapshots)) {
      assertThatThrownBy(() -> scrubber.requireSound(1, replica.applied()))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  @Test
  void oneWithNoInventoryMustHaveItsDetections() throws IOException {
    apply(new Command.RecordDetections(RUN, 1, List.of(Encoded.of(Findings.of("w", 0, 2, true)))));

    assertThat(damageOnceItsManifestNamesNoRows()).hasMessageContaining("detections of run");
  }

  @Test
  void oneWithNoInventoryMustHaveItsBases() throws IOException {
    apply(new Command.PutBasePiece(RUN, 7, 0, new byte[100]));
    apply(new Command.CommitBase(RUN, 7, 0, 1, 2, List.of()));

    assertThat(damageOnceItsManifestNamesNoRows()).hasMessageContaining("bases or evidence of run");
  }

  /** The last records of a manifest name no file, so cutting those off does no harm. */
  private DamagedFileException damageOnceItsManifestNamesNoRows() throws IOException {
    Path snapshot = take();
    Files.deleteIfExists(snapshot.resolve("inventory"));
    snapshots.check();
    Path manifest = file(snapshot, "MANIFEST");
    try {
      while (true) {
        cutTo(manifest, Files.size(manifest) - 1);
        snapshots.check();
      }
    } catch (DamagedFileException e) {
      return e;
    }
  }

  private void apply(Command command) {
    var next = new Position(1, replica.applied() + 1);
    replica.apply(next, new LogEntry(UUID.randomUUID(), command).encode());
  }

  private Path take() throws IOException {
    var position = new Position(1, replica.applied());
    assertThat(snapshots.take(position, replica, Voters.NONE.toEntry(position))).isTrue();
    assertThat(snapshots.check()).isEqualTo(position);
    return file(root, "1_");
  }

  private static Path file(Path directory, String prefix) throws IOException {
    return Directories.list(directory).stream()
        .filter(file -> file.toFile().getName().startsWith(prefix))
        .findAny()
        .orElseThrow();
  }

  private static void cutTo(Path file, long length) throws IOException {
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) length));
  }
}
