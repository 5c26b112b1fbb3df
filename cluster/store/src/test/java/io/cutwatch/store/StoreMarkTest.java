package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a start would make of a lone store's files, if the store were killed just now. */
class StoreMarkTest {
  private static final StoreLimits LIMITS = new StoreLimits(508, 4096, 4096, 1 << 20, 4, 1_000);
  private static final int PIECE_BYTES = 100;

  @TempDir Path root;

  private final long cluster = ThreadLocalRandom.current().nextLong();
  private Path directory;
  private StoreMark mark;
  private SteppedStore node;
  private Link.Handler shipper;
  private Runnable aroundChange = () -> {};
  private long history = 1L << 40;
  private long pages;

  @BeforeEach
  void startWithNoDoubt() throws IOException {
    directory = Files.createDirectory(root.resolve("store"));
    start();
    assertThat(mark.vouches()).isFalse();
    mark.vouch();
  }

  @AfterEach
  void stop() {
    node.close();
    mark.withdraw();
    StoreMark.noteOf(cluster, "twin").erase();
  }

  @Test
  void aKillAtAnyMomentLeavesNoDoubt() throws IOException {
    List<Boolean> moments = new ArrayList<>();
    aroundChange = () -> moments.add(vouchesFor(directory));

    for (int step = 0; step < 150; step++) {
      shipAndTend(step);
    }
    node.store.trim(RUN, Map.of(history, pages * PIECE_BYTES / 2));
    node.ticks(3);
    var deleted = new ClusterView.Run(RUN, ClusterView.RunState.DELETED, List.of());
    node.store.viewChanged(
        new ClusterView("cluster", 2, List.of(SteppedStore.member("a")), List.of(deleted)));
    node.ticks(3);

    assertThat(files("segment-.*")).isEmpty();
    assertThat(moments).hasSizeGreaterThan(300).containsOnly(true);
  }

  @Test
  void aCopyThatLacksTheLastPageIsADoubt() throws IOException {
    for (int step = 0; step < 150; step++) {
      Path copy = copy(directory, root.resolve("copy-" + step));
      assertThat(vouchesFor(copy)).as("while it lacks nothing, at step %d", step).isTrue();

      shipAndTend(step);

      assertThat(vouchesFor(copy)).as("at step %d", step).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatIsPutBackUnderTheRunningStore(boolean filed) throws IOException {
    ship();
    Path copy = copy(directory, root.resolve("copy"));
    ship();
    if (filed) {
      node.fileAll();
    }
    for (Path file : files("(pages|segment)-.*")) {
      Files.delete(file);
    }
    copy(copy, directory);
    node.ticks(5);

    ship();

    assertThat(vouchesFor(directory)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orUnderAStoreThatIsStarting(boolean setBack) throws IOException {
    ship();
    node.close();
    mark.close();
    mark = new StoreMark(directory, "a", cluster);
    if (setBack) {
      Files.delete(files("pages-.*").get(0));
    }
    var config = new StoreConfig("a", directory, new Address(Address.LOOPBACK, 0), null, mark);

    StoreServer.start(config, node, request -> new CompletableFuture<>()).close();

    assertThat(mark.vouches()).isEqualTo(!setBack);
  }

  /** The start moves the older log's last page to a new log, which gets the lost one's number. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orOneWhoseStartWritesALogInThePlaceOfALostOne(boolean setBack) throws IOException {
    ship();
    restart();
    ship();
    node.close();
    mark.close();
    mark = new StoreMark(directory, "a", cluster);
    if (setBack) {
      Files.delete(directory.resolve("pages-2"));
    }

    openStore();

    assertThat(directory.resolve("pages-2")).exists();
    assertThat(mark.vouches()).isEqualTo(!setBack);
    if (setBack) {
      assertThat(StoreMark.noteOf(cluster, "a").file()).as("for a kill just now").doesNotExist();
    }
  }

  @Test
  void aSegmentThatHasVanishedStaysOwedThoughTheStoreHasDroppedIt() throws IOException {
    ship();
    node.fileAll();
    restart();
    Files.delete(files("segment-.*").get(0));
    node.ticks(20);
    assertThat(node.store.status().badFiles()).isEqualTo(1);

    assertThat(vouchesFor(directory)).isFalse();

    mark.withdraw();
    mark.vouch();
    assertThat(vouchesFor(directory)).as("once it is refilled").isTrue();
  }

  @Test
  void aSegmentOfTheSameNameAndSizeWithAnotherHistoryIsADoubt() throws IOException {
    ship();
    node.fileAll();
    Path segment = files("segment-.*").get(0);
    byte[] other = Files.readAllBytes(segment);
    Files.delete(segment);
    restart();
    mark.vouch();
    history++;
    pages = 0;
    ship();
    node.fileAll();
    assertThat(segment).hasSize(other.length);
    assertThat(vouchesFor(directory)).isTrue();

    Files.write(segment, other);

    assertThat(vouchesFor(directory)).isFalse();
  }

  @Test
  void aWriteThatFailsLeavesNoDoubt() {
    ship();
    node.disk.full = () -> true;
    ship();
    assertThat(vouchesFor(directory)).isTrue();

    node.disk.full = () -> false;
    node.ticks(50);

    node.assertServes(RUN, history, 0, 2 * PIECE_BYTES);
    assertThat(vouchesFor(directory)).isTrue();
  }

  private void start() throws IOException {
    mark = new StoreMark(directory, "a", cluster);
    openStore();
  }

  private void openStore() throws IOException {
    var disk = new CountingDisk(directory);
    disk.aroundChange = () -> aroundChange.run();
    node = new SteppedStore(disk, new MarkedDisk(disk, mark), LIMITS);
    shipper = node.shipper(new SteppedStore.TestLink());
  }

  private void restart() throws IOException {
    node.close();
    mark.close();
    start();
  }

  /** The log is filled and used again, then filed while it is small, so that segments merge. */
  private void shipAndTend(int step) throws IOException {
    ship();
    node.ticks(1);
    if (step > 100 && step % 2 == 0) {
      node.fileAll();
    }
    if (step == 10 || step == 125) {
      restart();
    }
    node.assertServes(RUN, history, 0, (int) pages * PIECE_BYTES);
  }

  private void ship() {
    Page page = SteppedStore.page(history, pages * PIECE_BYTES, PIECE_BYTES, 0);
    var stream = new StreamId(RUN, Placement.groupOf(history), history);
    shipper.received(new Message.Pages(List.of(new Stretch(stream, pages, pages, List.of(page)))));
    pages++;
    node.work();
  }

  /** Starts with a copy of the note, so that the running store's own stays as it is. */
  private boolean vouchesFor(Path files) {
    try {
      Path note = StoreMark.noteOf(cluster, "a").file();
      Files.copy(note, StoreMark.noteOf(cluster, "twin").file(), REPLACE_EXISTING);
      byte[] lineage = Files.readAllBytes(files.resolve("lineage"));
      try (var twin = new StoreMark(files, "twin", cluster)) {
        Files.write(files.resolve("lineage"), lineage);
        return twin.vouches();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> files(String pattern) throws IOException {
    try (var all = Files.walk(directory)) {
      return all.filter(file -> file.getFileName().toString().matches(pattern)).toList();
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path file : Directories.list(from)) {
      if (Files.isDirectory(file)) {
        copy(file, to.resolve(file.getFileName()));
      } else if (!file.endsWith("lock")) {
        Files.copy(file, to.resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }
    return to;
  }
}
