package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolReader.State;
import io.cutwatch.probe.spool.SpoolRun;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SpoolTest {
  private static final int BOOT_TEXT_AT = 516;
  private static final int VERSION_AT = 8;

  @TempDir Path root;

  @Test
  void aBacklogWaitsInPrivateFilesThatGoOnceReleased() throws IOException {
    Path spool = root.resolve("spool");
    try (Probe probe = Shipment.probe(spool, "../a", DIRECT).open()) {
      Thread.currentThread().interrupt(); // It must not close a file under the probe.
      toggle(probe, 600_000);
    }
    assertThat(Thread.interrupted()).isTrue();
    try (Stream<Path> all = Files.walk(spool)) {
      for (Path path : all.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
    try (Shipment shipment = new Shipment(spool, "../a")) {
      Path firstOverflow = Path.of(shipment.entry.file() + ".0");
      assertThat(firstOverflow).exists();

      DecodedHistory history = shipment.shipAll();
      assertThat(history.position).isEqualTo(1_200_000);
      assertThat(history.count("gap")).isZero();
      assertThat(firstOverflow).doesNotExist();
      assertThat(shipment.reader.state()).isEqualTo(State.ENDED);

      shipment.entry.delete();
      assertThat(shipment.entry.file().getParent().toFile().list())
          .allMatch(name -> name.equals("name") || name.startsWith("index"));
    }
  }

  @Test
  void aShipperThatKeepsUpCausesNoOverflow() throws IOException {
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a")) {
      for (int round = 0; round < 200; round++) {
        toggle(probe, 1000);
        shipment.ship(Integer.MAX_VALUE);
      }

      assertThat(shipment.shipAll().position).isEqualTo(400_000);
      assertThat(Path.of(shipment.entry.file() + ".0")).doesNotExist();
    }
  }

  @Test
  void aFrugalReaderSeesTheSameBytes() throws IOException {
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a");
        SpoolReader frugal = shipment.entry.openFrugally()) {
      toggle(probe, 20_000);
      byte[] expected = new byte[(int) frugal.length()];
      byte[] actual = new byte[expected.length];

      shipment.reader.read(0, expected, 0, expected.length);
      frugal.read(0, actual, 0, actual.length);

      assertThat(actual).hasSizeGreaterThan(80_000).isEqualTo(expected);
    }
  }

  /** A shipper has 128 MiB for 600 processes. */
  @Test
  void aReaderOfABacklogMapsAtMost20KiB() throws IOException {
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open()) {
      toggle(probe, 20_000);
      SpoolEntry entry = Shipment.histories(root).get(0);
      List<String> before = mappingsOf(entry);
      try (SpoolReader reader = entry.open()) {
        reader.read(0, new byte[80_000], 0, 80_000);

        long mapped =
            mappingsOf(entry).stream()
                .filter(mapping -> !before.contains(mapping))
                .map(mapping -> mapping.split("[- ]"))
                .mapToLong(ends -> Long.parseLong(ends[1], 16) - Long.parseLong(ends[0], 16))
                .sum();
        assertThat(mapped).isBetween(1L, 20L << 10);
      }
    }
  }

  @Test
  void aWindowedReaderSeesTheSameBytesThroughOnePageAtATime() throws IOException {
    List<ByteBuffer> unmapped = new ArrayList<>();
    long length = 0;
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a");
        SpoolReader windowed = shipment.entry.openWindowed(unmapped::add)) {
      for (int tick = 0; tick < 200; tick++) {
        toggle(probe, 100 + 2 * tick);
        byte[] expected = new byte[(int) (windowed.length() - length)];
        byte[] actual = new byte[expected.length];
        shipment.reader.read(length, expected, 0, expected.length);
        windowed.read(length, actual, 0, actual.length);
        assertThat(actual).isEqualTo(expected);
        length += actual.length;
        windowed.release(length);
      }
    }
    assertThat(length).isGreaterThan(80_000);
    assertThat(unmapped)
        .hasSize((int) ((length + 4095) / 4096))
        .allMatch(page -> page.capacity() == 4096);
  }

  private static List<String> mappingsOf(SpoolEntry entry) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(mapping -> mapping.endsWith(entry.file().getFileName().toString()))
        .toList();
  }

  @Test
  void theProcessesOfAHostFillOneGroupAfterAnother() throws IOException {
    for (int i = 0; i < 25; i++) {
      Shipment.probe(root, "p" + i, DIRECT).open().close();
    }

    Map<Long, Long> sizes =
        new Spool(root)
            .runs().get(0).histories().stream()
                .collect(Collectors.groupingBy(entry -> entry.id() >>> 36, Collectors.counting()));
    assertThat(sizes.values()).containsExactlyInAnyOrder(12L, 12L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void threadsShareOneOrderWhileAnUnevenShipperReads(StampKind kind) throws Exception {
    int threads = 4;
    int rounds = 60_000;
    try (Probe probe = Shipment.probe(root, "a", kind).open();
        Probe peer = Shipment.probe(root, "b", kind).open();
        Shipment shipment = new Shipment(root, "a")) {
      List<CompletableFuture<Void>> work = new ArrayList<>();
      for (int thread = 0; thread < threads; thread++) {
        long firstKey = (long) thread * rounds;
        work.add(
            CompletableFuture.runAsync(
                () -> exchange(probe, peer, firstKey, rounds), task -> new Thread(task).start()));
      }
      Random random = new Random(3);
      while (!work.stream().allMatch(CompletableFuture::isDone)) {
        shipment.ship(random.nextInt(40_000));
        Thread.sleep(random.nextInt(3));
      }
      work.forEach(CompletableFuture::join);

      DecodedHistory history = shipment.shipAll();
      assertThat(history.position).isEqualTo(2L * threads * rounds);
      assertThat(history.count("raise")).isEqualTo((long) threads * rounds);
      assertThat(history.trueFlags).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void reachingTheLimitLeavesAnExactGapThatEndsByItself(StampKind kind) throws Exception {
    try (Probe probe = Shipment.probe(root, "a", kind).spoolLimit(20_000).open();
        Shipment shipment = new Shipment(root, "a")) {
      toggle(probe, 50_000);
      probe.flag("leader").set(true);
      assertThat(shipment.reader.length()).isBetween(19_900L, 20_016L);

      assertResumes(shipment, 100_001);
    }
  }

  @Test
  void aGapEndsThoughTheApplicationsLoggingThrows() throws Exception {
    Logger logger = Logger.getLogger("io.cutwatch.probe");
    List<String> warnings = new CopyOnWriteArrayList<>();
    logger.setFilter(
        record -> {
          warnings.add(record.getMessage());
          throw new NoClassDefFoundError("a logging library");
        });
    try (Probe probe = Shipment.probe(root, "a", DIRECT).spoolLimit(20_000).open();
        Shipment shipment = new Shipment(root, "a")) {
      toggle(probe, 50_000);
      probe.flag("leader").set(true);

      assertResumes(shipment, 100_001);
      assertThat(warnings).anyMatch(warning -> warning.contains("the spool of a is full"));
    } finally {
      logger.setFilter(null);
    }
  }

  @Test
  void aDiskThatRefusesWritesLeavesAGapAndThrowsNothing() throws Exception {
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a")) {
      refuseOverflow(shipment);
      toggle(probe, 100_000);
      probe.flag("leader").set(true);

      assertResumes(shipment, 200_001);
    }
  }

  @Test
  void aHistoryCanBeClosedAndContinuedOnADiskThatRefusesWrites() throws Exception {
    Probe first = Shipment.probe(root, "a", DIRECT).open();
    try (Shipment shipment = new Shipment(root, "a")) {
      refuseOverflow(shipment);
      toggle(first, 100_000);
      first.close();
      Shipment.probe(root, "a", DIRECT).open().close();

      assertThat(shipment.shipAll().last(5))
          .containsExactly("gap", "skip", "closed", "restart", "closed");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestartInheritsTheClockAfterEverythingWasShipped(StampKind kind) throws IOException {
    Probe first = Shipment.probe(root, "a", kind).open();
    try (Probe peer = Shipment.probe(root, "b", kind).open();
        Shipment shipment = new Shipment(root, "a")) {
      toggle(peer, 5);
      first.flag("leader").set(true);
      first.accept(peer.stamp());
      first.close();
      shipment.shipAll();
      assertThat(shipment.reader.isEndedAndReleased()).isTrue();

      try (Probe second = Shipment.probe(root, "a", kind).open()) {
        second.flag("other").set(true);
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        DecodedHistory history = shipment.shipAll();
        assertThat(history.records).containsSubsequence("closed", "restart", "raise other");
        assertThat(history.time).isEqualTo(kind == DIRECT ? 13 : 12);
        assertThat(Shipment.histories(root)).hasSize(2);
      }
    }
  }

  @Test
  void aLivingNamesakeOrAnotherKindOfStampMeansASeparateHistory() throws IOException {
    try (Probe first = Shipment.probe(root, "a", DIRECT).open();
        Probe second = Shipment.probe(root, "a", DIRECT).open()) {
      assertThat(first.stamp()).isNotEqualTo(second.stamp());
      for (SpoolEntry entry : Shipment.histories(root)) {
        try (SpoolReader reader = entry.open()) {
          assertThat(reader.state()).isEqualTo(State.ALIVE);
          assertThat(reader.seal()).isFalse();
        }
      }
    }
    Shipment.probe(root, "a", StampKind.VECTOR).open().close();
    assertThat(Shipment.histories(root)).hasSize(3);
  }

  @Test
  void aSpoolFromAnEarlierBootIsNeitherContinuedNorSealed() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    SpoolEntry old = Shipment.histories(root).get(0);
    overwrite(old, BOOT_TEXT_AT, '!');
    Shipment.probe(root, "a", DIRECT).open().close();

    assertThat(Shipment.histories(root)).hasSize(2);
    try (SpoolReader reader = old.open()) {
      assertThat(reader.state()).isEqualTo(State.EARLIER_BOOT);
      assertThat(reader.seal()).isFalse();
      assertThat(reader.isEndedAndReleased()).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSpoolOfVersionOneIsShippedAndBecomesVersionFourAtARestart(Application restart)
      throws Exception {
    Shipment.probe(root, "a", DIRECT).open().close();
    SpoolEntry old = Shipment.histories(root).get(0);
    overwrite(old, VERSION_AT, 1);
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().records).containsExactly("open a", "closed");

      restart.start(root).destroyForcibly().waitFor();
      assertThat(shipment.shipAll().count("restart")).isOne();
    }
    assertThat(Files.readAllBytes(old.file())[VERSION_AT]).isEqualTo((byte) 4);
  }

  @Test
  void aSpoolOfAnotherVersionIsRefusedAndLeftAlone() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    SpoolEntry old = Shipment.histories(root).get(0);
    overwrite(old, VERSION_AT, 9);
    Shipment.probe(root, "a", DIRECT).open().close();

    assertThat(Shipment.histories(root)).hasSize(2);
    assertThatIOException().isThrownBy(old::open).withMessageContaining("version 9");
  }

  @Test
  void aProbeThatOpensAfterTheFinishChangesNothingAndIsNotBelieved() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    try (Probe running = Shipment.probe(root, "b", DIRECT).open();
        Shipment closed = new Shipment(root, "a");
        Shipment open = new Shipment(root, "b")) {
      Path run = new Spool(root).run(Shipment.RUN).directory();
      Files.createFile(run.resolve(SpoolRun.FINISHED_FILE));
      for (String name : List.of("a", "c")) {
        try (Probe late = Shipment.probe(root, name, DIRECT).open()) {
          late.flag("x").set(true);
          running.accept(late.stamp());
        }
      }

      assertThat(run.resolve(SpoolRun.TURNED_AWAY_FILE)).exists();
      assertThat(Shipment.histories(root)).hasSize(2);
      assertThat(closed.shipAll().records).containsExactly("open a", "closed");
      assertThat(open.shipAll().records).containsExactly("open b", "damage", "damage");
    }
  }

  @ParameterizedTest
  @EnumSource
  void callsAllocateNothing(StampKind kind) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (Probe a = Shipment.probe(root, "a", kind).open();
        Probe b = Shipment.probe(root, "b", kind).open()) {
      Flag flag = a.flag("flag");
      KeyedFlag keyed = b.keyedFlag("keyed");
      Channel out = a.channel();
      Channel in = b.channel();
      ByteBuffer buffer = ByteBuffer.allocate(a.maxStampBytes());
      long before = 0;
      for (int i = 0; i < 4000; i++) {
        if (i == 1000) {
          before = threads.getCurrentThreadAllocatedBytes();
        }
        flag.set(i % 2 == 0, "note");
        out.stamp(buffer.clear());
        in.accept(buffer.flip());
        keyed.set("key", i % 2 == 0);
        keyed.set(-17, i % 2 == 0);
      }

      // Less than one object a round: the JVM itself makes a few as it compiles.
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(3000 * 4);
    }
  }

  /** The history must pick up at the position that it would have reached with no gap. */
  private static void assertResumes(Shipment shipment, long changes) throws Exception {
    Shipment.await(() -> shipment.shipAll().count("resume") == 1);
    DecodedHistory history = shipment.shipAll();
    assertThat(history.last(5))
        .containsExactly("gap", "skip", "flag leader", "raise leader", "resume");
    assertThat(history.position).isEqualTo(changes + 3);
  }

  private static void refuseOverflow(Shipment shipment) throws IOException {
    Files.createDirectory(Path.of(shipment.entry.file() + ".0"));
  }

  private static void exchange(Probe probe, Probe peer, long firstKey, int rounds) {
    KeyedFlag lock = probe.keyedFlag("lock");
    Flag busy = peer.flag("busy");
    for (long key = firstKey; key < firstKey + rounds; key++) {
      lock.set(key, true);
      peer.accept(probe.stamp());
      busy.set(key % 2 == 0);
      probe.accept(peer.stamp());
      lock.set(key, false);
    }
  }

  private static void toggle(Probe probe, int times) {
    Flag flag = probe.flag("busy");
    for (int i = 0; i < times; i++) {
      flag.set(true);
      flag.set(false);
    }
  }

  static void overwrite(SpoolEntry entry, int at, int value) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(entry.file().toFile(), "rw")) {
      file.seek(at);
      file.write(value);
    }
  }
}
