package io.cutwatch.store.bytes;

import static io.cutwatch.store.SteppedStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemtableTest {
  private static final int HISTORIES = 4;
  private static final int MAX_LENGTH = 400;

  @Test
  void piecesThatOverlapOrLeaveHolesReadBackAsGiven() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Memtable table = new Memtable(new BlockPool(8 << random.nextInt(5), 0));
      Coverage coverage = new Coverage();
      List<BitSet> given = Stream.generate(BitSet::new).limit(HISTORIES).toList();
      for (int batch = 0; batch < 8; batch++) {
        table.add(
            List.of(anyPage(given, random), anyPage(given, random)), coverage, new ReentrantLock());
      }

      List<BitSet> visited = Stream.generate(BitSet::new).limit(HISTORIES).toList();
      table.forEach(
          (history, offset, bytes, start, length) -> {
            assertThat(Arrays.copyOfRange(bytes, start, start + length))
                .isEqualTo(bytes(history, offset, length));
            BitSet seen = visited.get((int) history);
            assertThat(given.get((int) history).nextSetBit(seen.length()))
                .as("none skipped")
                .matches(next -> next < 0 || next >= offset);
            seen.set((int) offset, (int) offset + length);
          });
      assertThat(visited).as("seed %d", seed).isEqualTo(given);
      for (int history = 0; history < HISTORIES; history++) {
        int from = random.nextInt(MAX_LENGTH / 4);
        int to = given.get(history).nextClearBit(from);
        byte[] into = new byte[to - from];
        table.read(new Read(history, from, into, 0, into.length));
        assertThat(into).as("seed %d", seed).isEqualTo(bytes(history, from, into.length));
        assertThat(coverage.firstMissing(history, from)).as("seed %d", seed).isEqualTo(to);
      }
    }
  }

  @Test
  void aHistoryTakesAFewExtentsAndLittleSpareRoomHoweverManyItsPieces() {
    Memtable table = new Memtable(new BlockPool(1 << 15, 0));
    for (int tick = 0; tick < 500; tick++) {
      PageBuilder page = new PageBuilder();
      for (int history = 0; history < 100; history++) {
        page.add(history, 40L * tick, new byte[40], 1 + tick);
      }
      table.add(List.of(page.build()), null, new ReentrantLock());
    }

    assertThat(table.extents()).isLessThan(100 * 20);
    assertThat(table.size()).isLessThan(500 * 100 * 40 * 13 / 10);
  }

  @Test
  void historiesThatComeInTheSameOrderAreNotSearchedForAgain() {
    HistorySlots slots = new HistorySlots();
    long[] ids = new Random(1).longs(1_000, 0, 1L << 48).toArray();
    for (int tick = 0; tick < 100; tick++) {
      for (int i = 0; i < ids.length; i++) {
        assertThat(slots.slotOf(ids[i])).isEqualTo(i);
      }
    }

    assertThat(slots.searches()).isLessThanOrEqualTo(ids.length + 1);
  }

  private static Page anyPage(List<BitSet> given, Random random) {
    PageBuilder page = new PageBuilder();
    for (int history = random.nextInt(2); history < HISTORIES; history++) {
      BitSet has = given.get(history);
      int offset = random.nextInt(4) == 0 ? random.nextInt(MAX_LENGTH) : has.nextClearBit(0);
      int length = random.nextInt(40);
      page.add(history, offset, bytes(history, offset, length), 0);
      has.set(offset, offset + length);
    }
    return page.build();
  }
}
