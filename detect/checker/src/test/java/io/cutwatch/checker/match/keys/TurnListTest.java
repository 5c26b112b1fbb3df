package io.cutwatch.checker.match.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.SpareMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated programs are too short to reach the widths of a turn's fields. */
class TurnListTest {
  private record Turn(long start, long end, boolean leads) {}

  private final Random random = new Random(1);
  private final Scratch scratch =
      new ScratchFile(new MemoryPageFile()).newPager(0, new SpareMemory(0)).newScratch();
  private final Columns columns = new Columns();
  private final Groups groups = new Groups(scratch, scratch, columns, false);
  private final TurnList list = new TurnList(scratch, scratch, groups, Thresholds.USUAL);
  private final Column column = columns.of(3);
  private final long group = groups.use(groups.createRow(column, Key.of(7)), column);
  private final List<Turn> expected = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4, 4", "20, 4", "4, 27", "19, 26"})
  void aTurnIsKeptExactlyOrRefused(int lengthBits, int distanceBits) {
    int refusals = 0;
    long time = 1L << 46;
    for (int step = 0; step < 20_000; step++) {
      time += (random.nextBoolean() ? 1 : -1) * nearAPowerOfTwo(distanceBits);
      boolean kept =
          list.toLatestOpen(group) && random.nextBoolean()
              ? endOne(nearAPowerOfTwo(lengthBits))
              : add(time);
      if (!kept) {
        refusals++;
        assertThat(stored()).isEqualTo(expected);
        list.clear(group);
        expected.clear();
      }
    }
    assertThat(refusals).isPositive();
  }

  private long nearAPowerOfTwo(int mostBits) {
    int bits = random.nextInt(50) == 0 ? mostBits : 2 + random.nextInt(mostBits - 1);
    return (1L << bits) + random.nextInt(-2, 3);
  }

  private boolean add(long time) {
    long start = PackedPoint.of(random.nextInt(PackedPoint.MAX_TIMELINES), time);
    boolean leads = !list.toLatestOpen(group) && random.nextBoolean();
    return list.add(group, start, 0, leads) && expected.add(new Turn(start, 0, leads));
  }

  private boolean endOne(long length) {
    int[] open =
        IntStream.range(0, expected.size()).filter(i -> expected.get(i).end == 0).toArray();
    int chosen = random.nextInt(open.length);
    for (int later = open.length - 1; later > chosen; later--) {
      assertThat(list.toEarlierOpen()).isTrue();
    }
    Turn turn = expected.get(open[chosen]);
    assertThat(list.point()).isEqualTo(turn.start);
    long end = PackedPoint.time(turn.start) + length;
    boolean kept = list.end(end);
    expected.set(open[chosen], new Turn(turn.start, kept ? end : 0, turn.leads));
    return kept;
  }

  private List<Turn> stored() {
    TurnList.Copy all = list.copy(group);
    return IntStream.range(0, all.starts().length)
        .mapToObj(i -> new Turn(all.starts()[i], all.ends()[i], all.leading().get(i)))
        .toList();
  }
}
