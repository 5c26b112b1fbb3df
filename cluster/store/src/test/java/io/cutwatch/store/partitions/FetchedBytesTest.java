package io.cutwatch.store.partitions;

import static io.cutwatch.store.SteppedStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.CountingDisk;
import io.cutwatch.store.SteppedStore;
import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.bytes.RecentBytes;
import io.cutwatch.store.disk.StoreLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cache gives the right bytes or none, and never takes the disk from the store. */
class FetchedBytesTest {
  private static final long HISTORY = 7;
  private static final int MIB = 1 << 20;

  @TempDir Path directory;

  private final BlockPool pool = new BlockPool(1 << 16, 0);
  private final RunStorage run = new RunStorage("run");

  private SteppedStore world;
  private FetchedBytes fetched;

  @BeforeEach
  void start() throws IOException {
    world = SteppedStore.withNoView(new CountingDisk(directory), StoreLimits.DEFAULT);
    fetched = new FetchedBytes(world.disk, world, world, 4092);
    run.cache = new MirrorCache(run, pool, fetched, StoreLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    world.close();
  }

  @Test
  void filesThatOverlapServeEveryReadThatTheyCover() {
    var random = new Random(1);
    var kept = new BitSet();
    for (int fetch = 0; fetch < 100; fetch++) {
      int offset = random.nextInt(500_000);
      int length = 1 + random.nextInt(20_000);
      keep(offset, length);
      kept.set(offset, offset + length);
      for (int read = 0; read < 20; read++) {
        int from = random.nextInt(500_000);
        int count = 1 + random.nextInt(30_000);
        assertThat(serves(from, count)).isEqualTo(kept.nextClearBit(from) >= from + count);
      }
    }
  }

  @Test
  void noOtherHistoryOrRunIsGivenThem() {
    keep(0, 100);

    assertThat(serves(run, HISTORY + 1, 0, 10)).isFalse();
    assertThat(serves(new RunStorage(run.name), HISTORY, 0, 10)).isFalse();
  }

  @Test
  void damagedOrMissingBytesAreNotServed() throws IOException {
    keep(0, 10_000);
    Path file = directory.resolve(FetchedBytes.DIRECTORY).resolve("0");
    byte[] damaged = Files.readAllBytes(file);
    damaged[9_000] ^= 1;
    Files.write(file, damaged);

    assertThat(serves(0, 8_000)).isTrue();
    assertThat(serves(8_000, 2_000)).isFalse();
    keep(20_000, 100);
    Files.delete(file.resolveSibling("1"));
    assertThat(serves(20_000, 10)).isFalse();
  }

  @Test
  void damagedBytesAreKeptAnewOnceTheyAreFetchedAgain() throws IOException {
    keep(0, 10_000);
    Files.write(directory.resolve(FetchedBytes.DIRECTORY).resolve("0"), new byte[10_000]);
    assertThat(serves(0, 100)).isFalse();

    keep(0, 10_000);

    assertThat(serves(0, 10_000)).isTrue();
  }

  @Test
  void aWriteThatFailsLosesOnlyItsOwnBytes() {
    world.disk.full = () -> true;
    keep(0, 100);
    world.disk.full = () -> false;
    keep(100, 100);

    assertThat(serves(0, 100)).isFalse();
    assertThat(serves(100, 100)).isTrue();
  }

  @Test
  void aSlowDiskIsNotWaitedFor() {
    MirrorCache cache = run.cache;
    int half = StoreLimits.DEFAULT.minLogBytes();
    for (long offset = 0; offset < 8L * half; offset += MIB) {
      cache.add(SteppedStore.page(HISTORY, offset, MIB, 0));
      cache.tick(0);
    }

    assertThat(cache.bytes()).isLessThan(5L * half);
  }

  @Test
  void itTakesAQuarterOfTheFreeSpaceAndGivesThatBackAsTheDiskFills() {
    for (int piece = 0; piece < 40; piece++) {
      world.disk.freeBytes = 100L * MIB - fetched.diskBytes();
      keep(piece * MIB, MIB);
      assertThat(fetched.diskBytes()).isBetween(1L, 25L * MIB);
    }
    assertThat(serves(39 * MIB, MIB)).isTrue();

    world.disk.freeBytes = 0;
    tickAfter(1);

    assertThat(directory.resolve(FetchedBytes.DIRECTORY)).isEmptyDirectory();
  }

  @Test
  void whatIsStillReadStays() {
    keep(0, 100);
    for (int read = 0; read < 3; read++) {
      tickAfter(FetchedBytes.IDLE_MILLIS - 1);
      assertThat(serves(0, 100)).isTrue();
    }
  }

  @Test
  void whatAReaderHasYetToReachStays() {
    keep(0, 100);
    keep(100, 100);
    keep(200, 100);
    for (int read = 0; read < 3; read++) {
      tickAfter(FetchedBytes.IDLE_MILLIS - 1);
      assertThat(serves(100, 100)).isTrue();
    }

    assertThat(serves(0, 100)).isFalse();
    assertThat(serves(200, 100)).isTrue();
  }

  @Test
  void theFilesOfARunThatIsNoLongerMirroredGoAtOnce() {
    keep(0, 100);
    run.cache = null;
    tickAfter(1);

    assertThat(directory.resolve(FetchedBytes.DIRECTORY)).isEmptyDirectory();
  }

  @Test
  void aStartRemovesWhatTheLastLeft() {
    keep(0, 100);
    fetched = new FetchedBytes(world.disk, world, world, 4092);

    assertThat(directory.resolve(FetchedBytes.DIRECTORY)).doesNotExist();
  }

  private void keep(int offset, int length) {
    var recent = new RecentBytes(pool, null);
    recent.add(SteppedStore.page(HISTORY, offset, length, 0));
    fetched.keep(run, () -> List.of(recent.freeze()), () -> {});
    world.work();
  }

  private void tickAfter(long millis) {
    world.nowMillis += millis;
    fetched.tick();
    world.work();
  }

  private boolean serves(int offset, int length) {
    return serves(run, HISTORY, offset, length);
  }

  private boolean serves(RunStorage of, long history, int offset, int length) {
    byte[] into = new byte[length];
    Read read = new Read(history, offset, into, 0, length);
    var asking = new Read(history, offset, null, 0, length);
    fetched.read(of, read);
    fetched.read(of, asking);
    assertThat(asking.isDone()).isEqualTo(read.isDone());
    if (read.isDone()) {
      assertThat(into).isEqualTo(bytes(history, offset, length));
    }
    return read.isDone();
  }
}
