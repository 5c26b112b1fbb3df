package io.cutwatch.store.partitions;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.store.CountingDisk;
import io.cutwatch.store.SteppedStore;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lone store with a long run, and bounds on the work that its disk does. */
class SegmentsTest {
  private static final StoreLimits LIMITS =
      new StoreLimits(508, 16 << 10, 1 << 20, 1 << 20, 4, 1_000);
  private static final int HISTORIES = 50;
  private static final int PIECE_BYTES = 40;

  @TempDir Path directory;

  private SteppedStore node;
  private Link.Handler shipper;
  private final long[] lengths = new long[HISTORIES];
  private long pages;

  @BeforeEach
  void start() throws IOException {
    node = new SteppedStore(new CountingDisk(directory), LIMITS);
    shipper = node.shipper(new SteppedStore.TestLink());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void anOldReadCostsAFewDirectoriesAndItsOwnBytes() throws IOException {
    for (int segment = 0; segment < 256; segment++) {
      ship(10, history -> true);
      node.ticks(1);
    }
    node.fileAll();
    stop();
    start();
    assertThat(segments()).hasSizeGreaterThan(250);

    node.disk.reads = 0;
    node.assertServes(RUN, idOf(7), 30_000, 400);
    assertThat(node.disk.reads).as("three for each step of a bisection").isLessThan(3 * 12);

    node.assertServes(RUN, idOf(8), 0, (int) lengths[8]);
    node.disk.readBytes = 0;
    node.assertServes(RUN, idOf(9), 0, (int) lengths[9]);
    assertThat(node.disk.readBytes).isLessThan(lengths[9] * 11 / 10);
  }

  @Test
  void smallSegmentsAreMergedAndEachByteIsWrittenAFewTimes() throws IOException {
    for (int minute = 0; minute < 300; minute++) {
      ship(1, history -> history < 10);
      node.fileAll();
    }

    assertThat(segments()).hasSizeLessThan(30);
    assertThat(node.disk.writtenBytes).isLessThan(8 * Arrays.stream(lengths).sum());
    assertAllServed();
  }

  @Test
  void historiesThatRestForLongAreFoundInAnyOrderOfReads() {
    Random random = new Random(1);
    for (int segment = 0; segment < 100; segment++) {
      ship(1 + random.nextInt(30), history -> random.nextInt(1 + history * history) == 0);
      node.fileAll();
    }

    for (int read = 0; read < 3_000; read++) {
      int history = random.nextInt(HISTORIES);
      long offset = random.nextLong(lengths[history] + 1);
      node.assertServes(
          RUN,
          idOf(history),
          offset,
          random.nextInt((int) Math.min(999, lengths[history] - offset) + 1));
    }
  }

  @Test
  void aTrimFreesTheDiskThoughOneHistoryIsHeldBack() throws IOException {
    for (int segment = 0; segment < 20; segment++) {
      ship(10, history -> true);
      node.fileAll();
    }
    long before = node.store.status().diskBytes();
    Map<Long, Long> starts = new HashMap<>();
    IntStream.range(1, HISTORIES)
        .forEach(history -> starts.put(idOf(history), lengths[history] - 100));

    node.store.trim(RUN, starts);
    node.ticks(2);
    stop();
    start();

    assertThat(node.store.status().diskBytes()).isLessThan(before / 20);
    node.assertServes(RUN, idOf(0), 0, (int) lengths[0]);
    node.assertServes(RUN, idOf(1), lengths[1] - 100, 100);
    assertThat(node.lengths(RUN)).hasSize(HISTORIES).containsEntry(idOf(1), lengths[1]);
  }

  @Test
  void damageCostsOnlyItsBlock() throws IOException {
    ship(20, history -> true);
    node.fileAll();
    try (var file = new RandomAccessFile(segments().get(0).toFile(), "rw")) {
      file.seek(600);
      file.writeBytes("not history");
    }

    assertThatThrownBy(this::assertAllServed).hasMessageContaining("damaged");
    node.ticks(1);

    assertThat(node.lengths(RUN)).containsEntry(idOf(0), 508L).containsEntry(idOf(1), lengths[1]);
    lengths[0] = 508;
    assertAllServed();
  }

  private void assertAllServed() {
    IntStream.range(0, HISTORIES)
        .forEach(history -> node.assertServes(RUN, idOf(history), 0, (int) lengths[history]));
  }

  private void ship(int count, IntPredicate active) {
    for (int i = 0; i < count; i++) {
      PageBuilder page = new PageBuilder();
      for (int history = 0; history < HISTORIES; history++) {
        if (active.test(history)) {
          page.add(
              idOf(history),
              lengths[history],
              bytes(idOf(history), lengths[history], PIECE_BYTES),
              0);
          lengths[history] += PIECE_BYTES;
        }
      }
      shipper.received(
          new Message.Pages(
              List.of(new Stretch(new StreamId(RUN, 1, 1), 0, pages++, List.of(page.build())))));
    }
    node.work();
  }

  private static long idOf(int history) {
    return (1L << 42) + history;
  }

  private List<Path> segments() throws IOException {
    try (var files = Files.list(directory.resolve(RunStorage.directoryOf(RUN)))) {
      return files.filter(file -> file.getFileName().toString().startsWith("segment-")).toList();
    }
  }
}
