package io.cutwatch.checker.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With more rows than its levels can name, as only a long run has. */
class DirectoryTest {
  private static final int ROWS = 100_000;
  private static final int ROWS_SURELY_NAMED = 7 << 12;

  private final ChunkRing ring = new ChunkRing();
  private final Directory directory = new Directory(ring, Directory.PLACE);
  private final long[] places = new long[ROWS];

  @ParameterizedTest
  @ValueSource(longs = {0, 64 << 10, 64 << 20})
  void aRowIsFoundOrSaidToBeGone(long ringBytes) {
    var random = new SplittableRandom(1);
    var out = ring.new Writer();
    directory.makeRoom(1);
    for (int row = 0; row < ROWS; row++) {
      out.beginPass();
      places[row] = out.put(new long[3], 0, 3, 0);
      directory.add(0, row + 1, places[row], out);
      ring.endPass(ringBytes, ringBytes);
      check(row - random.nextInt(Math.min(row + 1, 1 << random.nextInt(18))), row + 1);
    }
  }

  private void check(int wanted, int rows) {
    var entry = new Directory.Entry();
    long found = directory.firstAbove(0, Directory.TIME, wanted);
    directory.find(0, found, entry);
    long firstKept = directory.firstAbove(0, Directory.PLACE, ring.lastGone());
    assertThat(ring.has(entry.place)).isEqualTo(wanted >= firstKept);
    if (wanted >= firstKept) {
      assertThat(entry.place).isEqualTo(places[wanted]);
    } else {
      assertThat(entry.time).isGreaterThan(wanted);
      assertThat(!ring.has(places[wanted]) || rows - wanted > ROWS_SURELY_NAMED).isTrue();
    }
  }
}
