package io.cutwatch.checker.scratch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each structure against its counterpart in the heap, with only four pages of memory. */
class ScratchTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryPageFile file = new MemoryPageFile();
  private final ScratchFile scratchFile = new ScratchFile(file);
  private final Scratch scratch = scratchFile.newPager(0, new SpareMemory(0)).newScratch();

  @Test
  void allocationsAreZeroedAndNeverOverlap() {
    Map<Long, Long> expected = new HashMap<>();
    for (int i = 0; i < 300; i++) {
      int words = 1 + random.nextInt(i % 5 == 0 ? 3 * Scratch.PAGE_WORDS : 40);
      long first = scratch.allocate(Arena.values()[random.nextInt(Arena.values().length)], words);
      assertThat(first).isNotEqualTo(Scratch.NULL);
      for (long address = first; address < first + words; address++) {
        assertThat(scratch.get(address)).isZero();
        expected.put(address, random.nextLong() | 1);
        scratch.set(address, expected.get(address));
      }
    }
    expected.forEach((address, value) -> assertThat(scratch.get(address)).isEqualTo(value));
  }

  @Test
  void aForkAndItsOriginalChangeOnTheirOwn() {
    int words = 40 * Scratch.PAGE_WORDS;
    long first = scratch.allocate(Arena.INDEX, words);
    long[] common = random.longs(words).toArray();
    for (int i = 0; i < words; i++) {
      scratch.set(first + i, common[i]);
    }
    List<Scratch> both = List.of(scratch, scratch.fork());
    List<long[]> expected = List.of(common, common.clone());
    for (int step = 0; step < 2_000; step++) {
      if (step == 30) {
        var restored = new ScratchFile(file);
        Pager pager = restored.newPager(0, new SpareMemory(0));
        var in = new Loader(scratchFile.snapshot(rest -> {}).finish());
        in.nextInt();
        restored.load(in);
        both = List.of(pager.scratch(0), pager.scratch(0).restoredFork().orElseThrow());
      }
      int side = random.nextInt(2);
      int word = random.nextInt(words / 128) * 128;
      assertThat(both.get(side).get(first + word)).isEqualTo(expected.get(side)[word]);
      if (random.nextBoolean()) {
        expected.get(side)[word] = step;
        both.get(side).set(first + word, step);
      }
    }
  }

  /** The pages that stay were written at the peak, so they lie at the file's end. */
  @Test
  void theFileShrinksAfterAPeakAndEachSnapshotStaysWhole() {
    int pages = 20_000;
    int gone = pages - 300;
    long first = scratch.allocate(Arena.INDEX, (long) pages * Scratch.PAGE_WORDS);
    LongStream.range(0, pages)
        .forEach(page -> scratch.set(first + page * Scratch.PAGE_WORDS, page));
    scratch.free(first, first + (long) gone * Scratch.PAGE_WORDS);
    Map<Long, Long> words = new HashMap<>();
    LongStream.range(gone, pages)
        .forEach(page -> words.put(first + page * Scratch.PAGE_WORDS, page));
    List<Stored> wanted = new ArrayList<>();

    for (int snapshots = 0; snapshots < 10; snapshots++) {
      Stored stored = new Stored(scratchFile.snapshot(rest -> {}).finish(), Map.copyOf(words));
      wanted.add(stored);
      // As while another node copies one.
      if (snapshots % 4 != 2) {
        scratchFile.releaseOlderSnapshots();
        wanted.retainAll(List.of(stored));
      }
      for (int step = 0; step < 100; step++) {
        scratchFile.pagers().get(0).releaseSome();
        long address = first + (long) random.nextInt(gone, pages) * Scratch.PAGE_WORDS;
        words.put(address, random.nextLong());
        scratch.set(address, words.get(address));
      }
      wanted.forEach(this::assertWhole);
    }

    assertThat(file.bytes()).isLessThan(4 << 20);
  }

  @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
  private record Stored(byte[] state, Map<Long, Long> words) {}

  private void assertWhole(Stored snapshot) {
    var restored = new ScratchFile(file.copy());
    Pager pager = restored.newPager(0, new SpareMemory(0));
    var in = new Loader(snapshot.state());
    in.nextInt();
    restored.load(in);
    snapshot
        .words()
        .forEach((address, word) -> assertThat(pager.scratch(0).get(address)).isEqualTo(word));
  }

  @Test
  void aTextIsReadBackAsItWasWritten() {
    List<String> texts =
        List.of("", "\0", "abc", "abc\0", "abcd", "abcde", "\uffff\ud83d\udd12", "é".repeat(2_500));
    for (String text : texts) {
      long address = scratch.allocate(Arena.GROUPS, Scratch.wordsFor(text));
      scratch.setText(address, text);
      assertThat(scratch.getText(address)).isEqualTo(text);
      assertThat(new Loader(new Saver().put(text).finish()).nextText()).isEqualTo(text);
    }
  }

  @Test
  void aListFindsEveryEntryAtEverySize() {
    Lists lists = new Lists(scratch, Arena.TRACKS, 3);
    long list = lists.create();
    List<Long> values = new ArrayList<>();
    assertThat(lists.countAtMost(list, 0, Long.MAX_VALUE)).isZero();
    for (long value = 1; values.size() < 2_000; value += random.nextInt(3)) {
      scratch.set(lists.append(list, value) + 2, -value);
      values.add(value);
      int index = random.nextInt(values.size());
      long bound = random.nextLong(value + 2);
      assertThat(lists.size(list)).isEqualTo(values.size());
      assertThat(lists.get(list, index, 2)).isEqualTo(-values.get(index));
      assertThat(lists.countAtMost(list, 0, bound))
          .isEqualTo(values.stream().filter(each -> each <= bound).count());
    }
  }

  @Test
  void aHashIndexTellsApartValuesWithOneHash() {
    HashIndex index = new HashIndex(scratch);
    // The highest hash has the last slot, so its values wrap around.
    long[] hashes = random.longs(1_000).map(hash -> hash % 50 == 0 ? -1 : hash).toArray();
    for (int i = 0; i < 2 * hashes.length; i++) {
      long value = i + 1;
      assertThat(index.find(hashes[i / 2], found -> found == value)).isEqualTo(Scratch.NULL);
      index.add(hashes[i / 2], value);
    }
    for (int i = 0; i < 2 * hashes.length; i++) {
      long value = i + 1;
      assertThat(index.find(hashes[i / 2], found -> found == value)).isEqualTo(value);
    }
  }

  @Test
  void noAdditionToAHashIndexTouchesMoreThanAFewPages() {
    Pager pager = scratchFile.newPager(0, new SpareMemory(0));
    HashIndex index = new HashIndex(pager.newScratch());
    for (long value = 1; value < 50_000; value++) {
      long before = pager.misses();
      index.add(random.nextLong(), value);
      pager.releaseSome();
      assertThat(pager.misses() - before).isLessThan(10);
    }
    assertThat(file.bytes()).as("a table of 2 MiB, and none before it").isLessThan(3_300_000);
  }

  @Test
  void aHashIndexOfFourTimesTheMemoryTakesSeveralNewEntriesForEachPageThatItFetches() {
    assertThat(pagesFetchedByAHashIndex(16 << 20, 2_500_000)).isLessThan(2_500_000 / 5);
  }

  @Test
  void aHashIndexThatOutgrowsASmallCacheFetchesFewPagesForItsNewEntries() {
    assertThat(pagesFetchedByAHashIndex(3 << 20, 190_000)).isLessThan(190_000 / 15);
  }

  @Test
  void aHashIndexThatHasOutgrownItsCacheIsLoadedWithTheEntriesThatAwaitTheirPages() {
    Scratch small = scratchFile.newPager(1 << 20, new SpareMemory(0)).newScratch();
    HashIndex index = new HashIndex(small);
    // It is then moving its entries between tables whose sections differ.
    long[] hashes = random.longs(100_000).toArray();
    for (int i = 0; i < hashes.length; i++) {
      index.add(hashes[i], i + 2);
    }
    var out = new Saver();
    index.save(out);
    HashIndex loaded = new HashIndex(small);
    loaded.load(new Loader(out.finish()));
    for (int i = 0; i < hashes.length; i++) {
      assertThat(loaded.find(hashes[i], any -> true)).isEqualTo(i + 2);
    }
  }

  private long pagesFetchedByAHashIndex(int cacheBytes, int entries) {
    Pager pager = scratchFile.newPager(cacheBytes, new SpareMemory(0));
    HashIndex index = new HashIndex(pager.newScratch());
    long[] hashes = random.longs(entries).toArray();
    var removed = new BitSet();
    for (int value = 2; value < hashes.length; value++) {
      if (index.find(hashes[value], any -> true) == Scratch.NULL) {
        index.add(hashes[value], value);
      }
      if (value % 50 == 0) {
        int asked = Math.max(2, value - random.nextInt(random.nextBoolean() ? value : 50_000));
        assertThat(index.find(hashes[asked], any -> true))
            .isEqualTo(removed.get(asked) ? 0 : asked);
        if (!removed.get(asked)) {
          index.remove(hashes[asked], asked);
          removed.set(asked);
        }
        pager.releaseSome();
      }
    }
    return pager.misses();
  }

  @Test
  void aHashIndexWhoseEntriesComeAndGoStaysSmall() {
    Pager pager = scratchFile.newPager(0, new SpareMemory(0));
    HashIndex index = new HashIndex(pager.newScratch());
    int alive = 1_000;
    long[] hashes = random.longs(100_000).toArray();
    for (int value = 2; value < hashes.length; value++) {
      index.add(hashes[value], value);
      int oldest = value - alive;
      if (oldest >= 2 && oldest % 2 == 0) {
        index.removeLowest(oldest);
      } else if (oldest >= 2) {
        index.remove(hashes[oldest], oldest);
      }
      int asked = Math.max(2, value - random.nextInt(2 * alive));
      assertThat(index.find(hashes[asked], any -> true)).isEqualTo(asked > oldest ? asked : 0);
      pager.releaseSome();
    }
    assertThat(file.bytes()).isLessThan(250_000);
  }

  @Test
  void aListWhoseFirstEntriesAreFreedKeepsTheRestOnLittleDisk() {
    Pager pager = scratchFile.newPager(0, new SpareMemory(0));
    Lists lists = new Lists(pager.newScratch(), Arena.SUMMARIES, 1);
    long list = lists.create();
    for (long freed = 0; lists.size(list) < 3_000_000; pager.releaseSome()) {
      long size = lists.size(list);
      long[] added = LongStream.range(size, size + 1 + random.nextInt(3_000)).toArray();
      lists.appendAll(list, added, added.length);
      long first = Math.max(freed, size - random.nextInt(5_000));
      lists.free(list, freed, first);
      pager.releaseSome();
      freed = first;

      long[] kept = new long[(int) (lists.size(list) - freed)];
      lists.getAll(list, freed, kept);
      assertThat(kept).isEqualTo(LongStream.range(freed, lists.size(list)).toArray());
      assertThat(lists.countAtMost(list, freed, 0, 0)).isEqualTo(Math.max(1, freed));
    }
    assertThat(file.bytes()).as("of 24 MB, with the page table").isLessThan(150_000);
  }

  @Test
  void stacksThatShareCellsKeepTheirOwnValues() {
    long tops = scratch.allocate(Arena.INDEX, 3);
    Stacks stacks = new Stacks(scratch, tops + 2);
    List<Deque<Long>> expected = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    for (long value = 0; value < 5_000; value++) {
      int which = random.nextInt(2);
      Deque<Long> stack = expected.get(which);
      assertThat(stacks.isEmpty(tops + which)).isEqualTo(stack.isEmpty());
      if (stack.isEmpty() && random.nextBoolean()) {
        stacks.move(tops + 1 - which, tops + which);
        stack.addAll(expected.get(1 - which));
        expected.get(1 - which).clear();
      } else if (stack.isEmpty() || random.nextBoolean()) {
        stacks.push(tops + which, value);
        stack.push(value);
      } else {
        assertThat(stacks.pop(tops + which)).isEqualTo(stack.pop());
      }
    }
  }
}
