package io.cutwatch.checker.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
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

  @Test
  void aBandThatRestsHasNoTailsAndKnowsHowFarEachHistoryGot() {
    var out = ring.new Writer();
    directory.makeRoom(3);
    for (int row = 1; row <= 200; row++) {
      directory.add(row % 2, row, out.put(new long[3], 0, 3, 0), out);
    }
    directory.restIdleBands();
    assertThat(directory.rows(0)).isEqualTo(100);
    ring.endPass(0, 0);
    directory.restIdleBands();
    assertThat(directory.bytes()).isZero();
    assertGoneThrough(1, 199);

    out.beginPass();
    long place = out.put(new long[3], 0, 3, 0);
    directory.add(0, 300, place, out);
    assertGoneThrough(0, 200);
    assertGoneThrough(1, 199);
    assertThat(directory.rows(2)).isZero();
    var entry = new Directory.Entry();
    directory.find(0, directory.firstAbove(0, Directory.TIME, 200), entry);
    assertThat(entry.place).isEqualTo(place);
  }

  private void assertGoneThrough(int timeline, long time) {
    var entry = new Directory.Entry();
    long row = directory.firstAbove(timeline, Directory.TIME, time - 1);
    directory.find(timeline, row, entry);
    assertThat(entry.time).isEqualTo(time);
    assertThat(ring.has(entry.place)).isFalse();
    assertThat(directory.firstAbove(timeline, Directory.TIME, time)).isEqualTo(row + 1);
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
