package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.PAGE_BYTES;
import static io.cutwatch.checker.scratch.Scratch.PAGE_WORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {
  /** Enough to need every level of a page table. */
  private static final long MANY_WORDS = (1L << 25) * PAGE_WORDS;

  private final CountingFile disk = new CountingFile();
  private ScratchFile file = new ScratchFile(disk);
  private Pager pager = file.newPager(0, new SpareMemory(0));

  /** Against maps in the heap, while scratches come and go and memory changes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aCrashAtAnyMomentLeavesTheLastStoredSnapshot(long seed) {
    var random = new SplittableRandom(seed);
    Map<Long, Map<Long, Long>> live = new HashMap<>();
    byte[] stored = file.snapshot(rest -> {}).finish();
    Map<Long, Map<Long, Long>> inStored = Map.of();
    Snapshot begun = null;
    Map<Long, Map<Long, Long>> inBegun = Map.of();
    for (int step = 0; step < 3_000; step++) {
      int choice = random.nextInt(200);
      if (choice < 190) {
        change(live, random);
      } else if (choice == 190) {
        restore(stored);
        live = copy(inStored);
        begun = null;
        assertHolds(live);
      } else if (choice == 191) {
        pager.resize(random.nextInt(64) * (long) PAGE_BYTES, new SpareMemory(0), 1);
      } else if (begun == null) {
        begun = file.snapshot(rest -> {});
        inBegun = copy(live);
      } else if (!begun.writeSome()) {
        stored = begun.finish();
        inStored = inBegun;
        begun = null;
        file.releaseOlderSnapshots();
      }
    }
    assertHolds(live);
  }

  private void change(Map<Long, Map<Long, Long>> live, SplittableRandom random) {
    if (live.isEmpty() || random.nextInt(100) == 0) {
      Scratch added = pager.newScratch();
      added.allocate(Arena.INDEX, MANY_WORDS);
      live.put(added.number(), new HashMap<>());
    }
    List<Long> numbers = new ArrayList<>(live.keySet());
    Scratch scratch = pager.scratch(numbers.get(random.nextInt(numbers.size())));
    Map<Long, Long> words = live.get(scratch.number());
    long address = (1L + random.nextInt(3) << random.nextInt(24)) * PAGE_WORDS;
    if (random.nextInt(120) == 0) {
      scratch.close();
      live.remove(scratch.number());
    } else if (random.nextInt(300) == 0 && scratch.clear()) {
      scratch.allocate(Arena.INDEX, MANY_WORDS);
      words.replaceAll((any, value) -> 0L);
    } else if (random.nextInt(10) == 0 && pager.isSealed()) {
      scratch.free(address, address + PAGE_WORDS);
      pager.releaseSome();
      words.put(address, 0L);
    } else {
      assertThat(scratch.get(address)).isEqualTo(words.getOrDefault(address, 0L));
      words.put(address, random.nextLong());
      scratch.set(address, words.get(address));
    }
  }

  private static Map<Long, Map<Long, Long>> copy(Map<Long, Map<Long, Long>> scratches) {
    Map<Long, Map<Long, Long>> copy = new HashMap<>();
    scratches.forEach((number, words) -> copy.put(number, new HashMap<>(words)));
    return copy;
  }

  private void assertHolds(Map<Long, Map<Long, Long>> scratches) {
    scratches.forEach(
        (number, words) ->
            words.forEach((at, word) -> assertThat(pager.scratch(number).get(at)).isEqualTo(word)));
  }

  @Test
  void aSnapshotOfALargeScratchCostsOnlyWhatChanged() {
    Scratch scratch = filled(10_000);
    store();
    long bytesBefore = disk.pages.bytes();
    for (int round = 0; round < 20; round++) {
      disk.writes = 0;
      scratch.set(5_000L * PAGE_WORDS, round);

      assertThat(store().length).isLessThan(100);
      assertThat(disk.writes).as("the page, and the two nodes above it").isEqualTo(3);
    }
    assertThat(disk.pages.bytes()).isEqualTo(bytesBefore + 3 * PAGE_BYTES);
  }

  @Test
  void anOlderSnapshotStaysWholeUntilItIsReleased() {
    Scratch scratch = filled(300);
    byte[] old = store();
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 300).forEach(page -> scratch.set(page * PAGE_WORDS, -1));
      file.snapshot(rest -> {}).finish();
    }

    restore(old);
    LongStream.rangeClosed(1, 300)
        .forEach(page -> assertThat(pager.scratch(0).get(page * PAGE_WORDS)).isEqualTo(page));
  }

  @Test
  void aClosedScratchLeavesTheDiskOnceNoSnapshotHasIt() {
    Scratch saved = filled(1_000);
    store();
    long both = disk.pages.bytes();
    filled(1_000).close();
    saved.close();
    assertThat(disk.pages.bytes()).isBetween(both, both * 11 / 10);

    store();
    assertThat(disk.pages.bytes()).isLessThan(both / 7);
  }

  @Test
  void aDamagedPageIsNeverRead() {
    filled(1);
    restore(store());
    disk.write(0, ByteBuffer.allocate(PAGE_BYTES));

    assertThatThrownBy(() -> pager.scratch(0).get(PAGE_WORDS))
        .isInstanceOf(DamagedSnapshotException.class);
  }

  private Scratch filled(long pages) {
    Scratch scratch = pager.newScratch();
    scratch.allocate(Arena.INDEX, pages * PAGE_WORDS);
    LongStream.rangeClosed(1, pages).forEach(page -> scratch.set(page * PAGE_WORDS, page));
    return scratch;
  }

  private byte[] store() {
    byte[] state = file.snapshot(rest -> {}).finishAndSync();
    file.releaseOlderSnapshots();
    return state;
  }

  private void restore(byte[] state) {
    Loader in = new Loader(state);
    assertThat(in.nextInt()).as("pagers").isOne();
    file = new ScratchFile(disk);
    pager = file.newPager(0, new SpareMemory(0));
    file.load(in);
  }

  private static final class CountingFile implements PageFile {
    final MemoryPageFile pages = new MemoryPageFile();
    int writes;

    @Override
    public void read(long offset, ByteBuffer into) {
      pages.read(offset, into);
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      writes++;
      pages.write(offset, from);
    }

    @Override
    public void sync() {
      pages.sync();
    }

    @Override
    public void keepOnly(IntPredicate parts) {
      pages.keepOnly(parts);
    }
  }
}
