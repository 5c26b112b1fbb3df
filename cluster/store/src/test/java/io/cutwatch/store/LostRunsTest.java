package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store starts with a run that the restored ledger lacks. */
class LostRunsTest {
  private static final long HISTORY = 42;
  private static final StoreLimits LIMITS = new StoreLimits(16, 1_000, 1_000, 100, 4, 1_000);

  @TempDir Path directory;

  /** The lost run shares the log with another, whose pages need room elsewhere first. */
  @Test
  void onAFullDiskItGoesOnOnceAUserDeletesARun() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      ship(before, "large");
      before.fileAll();
      ship(before, "kept");
      ship(before, "lost");
    }
    var disk = new CountingDisk(directory);
    disk.full = () -> Files.exists(directory.resolve(RunStorage.directoryOf("large")));
    try (var node = SteppedStore.withNoView(disk, LIMITS)) {
      assertThat(settles(node, Set.of("large", "kept"), Set.of())).isFalse();

      assertThat(settles(node, Set.of("kept"), Set.of("large"))).isTrue();
      assertThat(node.store.catalog.runNames()).containsExactly("kept");
    }
  }

  /** A backup would have its bytes, but nothing to tell it from a namesake. */
  @Test
  void nothingOfARunIsFetchedUntilTheStoreHasHeardOfIt() throws IOException {
    try (var node = new SteppedStore(new CountingDisk(directory), LIMITS, "b")) {
      var stream = new StreamId("new", Placement.groupOf(HISTORY), 7);
      var positions = new Message.Positions(List.of(new Message.Position(stream, 2, 1)));
      var holding = new Message.Holding(HISTORY, 0, 10, 0);
      node.fromPeer("b", positions);
      node.fromPeer("b", new Message.Holdings("new", stream.group(), List.of(holding)));
      node.ticks(10);
      assertThat(node.linkTo("b").sent).allMatch(Message.Follow.class::isInstance);

      var run = new ClusterView.Run("new", ClusterView.RunState.RUNNING, List.of());
      var members = List.of(SteppedStore.member("a"), SteppedStore.member("b"));
      node.store.viewChanged(new ClusterView("cluster", 2, members, List.of(run)));
      node.fromPeer("b", positions);
      node.ticks(1);
      assertThat(node.linkTo("b").sent(Message.FetchPages.class)).hasSize(1);
      assertThat(node.linkTo("b").sent(Message.FetchBytes.class)).hasSize(1);
    }
  }

  @Test
  void aLogThatCannotBeReadJustThenDoesNotBringItBack() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      ship(before, "lost");
    }
    var disk = new CountingDisk(directory);
    disk.unreadable = (file, position) -> file.startsWith("pages-");
    try (var node = SteppedStore.withNoView(disk, LIMITS)) {
      node.store.setAsideAllBut(Set.of(), Set.of(), Set.of("lost"));
      assertThat(settles(node, Set.of(), Set.of())).isTrue();
    }

    try (var node = SteppedStore.withNoView(new CountingDisk(directory), LIMITS)) {
      assertThat(node.store.catalog.runNames()).isEmpty();
      assertThat(node.disk.list("")).anyMatch(name -> name.matches("set-aside-.*pages-0"));
    }
  }

  @Test
  void aTrimThatTheLedgerHasLostLeavesAHole() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      before.store.trim("kept", Map.of(HISTORY, 50L));
      var stream = new StreamId("kept", Placement.groupOf(HISTORY), 7);
      var stretch = new Stretch(stream, 0, 0, List.of(page(HISTORY, 50, 10, 0)));
      before.shipper(new TestLink()).received(new Message.Pages(List.of(stretch)));
      before.fileAll();
    }
    try (var node = SteppedStore.withNoView(new CountingDisk(directory), LIMITS)) {
      node.store.untrimBeyond("kept", Map.of(HISTORY, 50L));
      assertThat(node.lengths("kept")).containsEntry(HISTORY, 60L);

      node.store.untrimBeyond("kept", Map.of(HISTORY, 20L));

      assertThat(node.store.copies("kept"))
          .containsExactly(new Copy(HISTORY, 20, List.of(new Extent(50, 60))));
    }
  }

  /** It ticks before its ledger has caught up, and so before it could take the trim back again. */
  @Test
  void whatHasFilledThatHoleOutlastsARestart() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      before.store.trim("kept", Map.of(HISTORY, 50L));
      before.ticks(1);
    }
    try (var node = SteppedStore.withNoView(new CountingDisk(directory), LIMITS)) {
      node.store.untrimBeyond("kept", Map.of());
      node.store.viewChanged(
          new ClusterView("cluster", 1, List.of(SteppedStore.member("a")), List.of()));
      ship(node, "kept");
      node.fileAll();
      node.assertServes("kept", HISTORY, 0, 10);
    }

    try (var node = SteppedStore.withNoView(new CountingDisk(directory), LIMITS)) {
      node.ticks(10);
      node.store.untrimBeyond("kept", Map.of());

      node.assertServes("kept", HISTORY, 0, 10);
    }
  }

  @Test
  void bytesThatAreBeingFreedAsATrimIsTakenBackAreAHoleToo() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      ship(before, "kept");
      before.fileAll();
      before.store.catalog.findOrMakeRun("kept").writeStarts(before.disk, Map.of(HISTORY, 5L));
    }
    try (var node = SteppedStore.withNoView(new CountingDisk(directory), LIMITS)) {
      // The first write is that of the smaller segment.
      node.disk.full =
          () -> {
            node.store.untrimBeyond("kept", Map.of());
            return false;
          };
      node.ticks(10);

      assertThat(node.store.copies("kept"))
          .containsExactly(new Copy(HISTORY, 0, List.of(new Extent(5, 10))));
    }
  }

  private static boolean settles(SteppedStore node, Set<String> known, Set<String> deleted) {
    node.store.setAsideAllBut(known, deleted, Set.of());
    node.ticks(200);
    return node.store.setAsideAllBut(known, deleted, Set.of());
  }

  private static void ship(SteppedStore node, String run) {
    var stream = new StreamId(run, Placement.groupOf(HISTORY), 7);
    var stretch = new Stretch(stream, 0, 0, List.of(page(HISTORY, 0, 10, 0)));
    node.shipper(new TestLink()).received(new Message.Pages(List.of(stretch)));
    node.ticks(1);
  }
}
