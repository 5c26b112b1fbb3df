package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store starts on a log in which one bit has changed. */
class DamagedLogTest {
  private static final long FIRST = 42;
  private static final long SECOND = 43;

  @TempDir Path directory;

  /** The bit is in the record's length, checksum, version or page. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 8, 100})
  void theRecordsAfterItAreServedAndTheFileIsKept(int position) throws IOException {
    try (var node = start()) {
      ship(node, FIRST, 0, 0);
      ship(node, SECOND, 0, 0);
    }
    byte[] damaged = flipBit(position);

    try (var node = start()) {
      node.ticks(20);
      node.fileAll();
      assertThat(node.lengths(RUN)).containsOnlyKeys(SECOND);
      node.assertServes(RUN, SECOND, 0, 100);
      assertThat(setAside(node))
          .singleElement()
          .satisfies(file -> assertThat(directory.resolve(file)).hasBinaryContent(damaged));
    }
  }

  @Test
  void soAreThoseOfItsOwnStreamThatWereConfirmedOnlyLater() throws IOException {
    try (var node = start("b", "c")) {
      for (int number = 0; number < 5; number++) {
        ship(node, FIRST, number, Math.max(0, number - 1));
      }
    }
    flipBit(100);

    try (var node = start("b", "c")) {
      node.ticks(20);
      assertThat(node.store.account().copies(RUN))
          .singleElement()
          .satisfies(copy -> assertThat(copy.behindHoles()).containsExactly(new Extent(100, 300)));
      node.assertServes(RUN, FIRST, 100, 200);
    }
  }

  @Test
  void aBadLastRecordIsATornEnd() throws IOException {
    try (var node = start()) {
      ship(node, FIRST, 0, 0);
      ship(node, SECOND, 0, 0);
    }
    flipBit((int) Files.size(directory.resolve("pages-0")) - 1);

    try (var node = start()) {
      node.ticks(20);
      node.fileAll();
      assertThat(node.lengths(RUN)).containsOnlyKeys(FIRST);
      assertThat(setAside(node)).isEmpty();
    }
  }

  @Test
  void staleRecordsOfAnEarlierLogOfThatNumberAreNotTaken() throws IOException {
    try (var node = start()) {
      ship(node, FIRST, 0, 0);
      ship(node, SECOND, 0, 0);
    }
    Files.move(directory.resolve("pages-0"), directory.resolve(WriteAheadLog.SPARE));
    try (var node = start()) {
      ship(node, FIRST, 0, 0);
    }

    try (var node = start()) {
      node.ticks(20);
      assertThat(node.lengths(RUN)).containsOnlyKeys(FIRST);
    }
  }

  private static List<String> setAside(SteppedStore node) throws IOException {
    return node.disk.list("").stream().filter(name -> name.startsWith("set-aside-")).toList();
  }

  private byte[] flipBit(int position) throws IOException {
    Path log = directory.resolve("pages-0");
    byte[] bytes = Files.readAllBytes(log);
    bytes[position] ^= 1;
    Files.write(log, bytes);
    return bytes;
  }

  private SteppedStore start(String... peers) throws IOException {
    return new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, peers);
  }

  private static void ship(SteppedStore node, long history, int number, int confirmed) {
    var stream = new StreamId(RUN, Placement.groupOf(history), history);
    var pages = List.of(page(history, 100L * number, 100, 0));
    node.shipper(new TestLink())
        .received(new Message.Pages(List.of(new Stretch(stream, confirmed, number, pages))));
    node.work();
  }
}
