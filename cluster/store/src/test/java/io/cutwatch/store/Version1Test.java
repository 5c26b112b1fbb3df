package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The archive is a store that release 0.1.0 wrote. It has two runs, histories that are trimmed in
 * part and in full, and bytes that are only in its log.
 */
class Version1Test {
  private static final long TRIMMED = 0xabc000000001L;
  private static final long GONE = 0x123000000002L;

  @TempDir Path directory;

  @Test
  void opensWholeHoweverOftenTheMigrationIsCutShort() throws IOException {
    int failures = 0;
    for (boolean failed = true; failed; failures++) {
      Path store = unpack("store-" + failures);
      try (var disk = new CountingDisk(store)) {
        disk.changesLeft = failures;
        new SteppedStore(disk, StoreLimits.DEFAULT).close();
        failed = false;
      } catch (IOException cutShort) {
        assertThat(cutShort).hasMessageContaining("No space");
      }
      assertWhole(store);
      assertWhole(store);
      try (var files = Files.walk(store)) {
        assertThat(files.map(file -> file.getFileName().toString()))
            .noneMatch(name -> name.matches("log-.*|manifest|trimmed|[0-9a-f]{12}"));
      }
    }
    assertThat(failures).isGreaterThan(15);
  }

  @Test
  void whatOnlyTheLogHadIsServedOnceAPeerHasItToo() throws IOException {
    try (var node = new SteppedStore(new CountingDisk(unpack("store")), StoreLimits.DEFAULT, "b")) {
      assertThat(node.lengths("soak")).containsEntry(1L, 10_000L).doesNotContainKey(2L);
      var follower = new SteppedStore.TestLink();
      node.store
          .accept(follower)
          .received(new Message.Follow("b", 0, List.of(), List.of(), List.of()));
      node.ticks(1);

      node.fromPeer("b", follower.sent(Message.Positions.class).get(0));

      node.assertServes("soak", 1, 0, 15_000);
    }
  }

  @Test
  void aDamagedBlockIsLeftOut() throws IOException {
    Path store = unpack("store");
    Path file = store.resolve(RunStorage.directoryOf("soak")).resolve(HistoryIds.format(1));
    spoil(file, 5_000);

    try (var node = new SteppedStore(new CountingDisk(store), StoreLimits.DEFAULT)) {
      assertThat(node.lengths("soak")).containsEntry(1L, 4_092L);
      node.assertServes("soak", 1, 8_184, 15_000 - 8_184);
    }
  }

  @Test
  void theSoundRecordsAfterABadOneAreConvertedAndTheirLogIsKept() throws IOException {
    Path store = unpack("store");
    Path log = store.resolve("log-000000000001");
    byte[] sound = Files.readAllBytes(log);
    spoil(log, 2);
    Files.write(log, sound, StandardOpenOption.APPEND);

    assertWhole(store);

    assertThat(store.resolve("set-aside-format-1-" + log.getFileName())).hasSize(2L * sound.length);
  }

  @Test
  void theFilesOfADamagedManifestAreKept() throws IOException {
    Path store = unpack("store");
    String run = RunStorage.directoryOf("other");
    spoil(store.resolve(run).resolve("manifest"), 12);

    new SteppedStore(new CountingDisk(store), StoreLimits.DEFAULT).close();

    assertThat(store.resolve("set-aside-format-1-" + run + "-" + HistoryIds.format(1))).hasSize(50);
  }

  private static void spoil(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at]++;
    Files.write(file, bytes);
  }

  private static void assertWhole(Path store) throws IOException {
    try (var node = new SteppedStore(new CountingDisk(store), StoreLimits.DEFAULT)) {
      assertThat(node.lengths("soak"))
          .isEqualTo(Map.of(1L, 15_000L, 2L, 700L, 5L, 300L, TRIMMED, 21_000L, GONE, 8_184L));
      node.assertServes("soak", 1, 0, 15_000);
      node.assertServes("soak", 2, 0, 700);
      node.assertServes("soak", 5, 0, 300);
      node.assertServes("soak", TRIMMED, 13_000, 8_000);
      node.assertServes("other", 1, 0, 50);
      node.fileAll();
    }
  }

  private Path unpack(String name) throws IOException {
    Path store = Files.createDirectory(directory.resolve(name));
    try (var archive =
        new ZipInputStream(Version1Test.class.getResourceAsStream("/store-format-1.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectory(store.resolve(entry.getName()));
        } else {
          Files.copy(archive, store.resolve(entry.getName()));
        }
      }
    }
    return store;
  }
}
