package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowListsTest {
  private final PageRing ring = new PageRing();
  private final RowLists lists = new RowLists(ring, PLACE);

  /** The row has its own time, so a place that was used again would show. */
  private long add(int timeline, long time) {
    long place = ring.append(new long[] {time}, 0, 1);
    lists.add(timeline, time, place, 0, 0);
    return place;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 8, 1 << 12, 1 << 15, 1 << 24})
  void aRowIsFoundOrSaidToBeGone(long ringBytes) {
    var random = new Random(ringBytes);
    List<Long> places = new ArrayList<>();
    lists.makeRoom(2);
    while (places.size() < 20_000) {
      for (int left = 1 + random.nextInt(30); left > 0; left--) {
        places.add(add(1, 2L * (places.size() + 1)));
      }
      long limit = random.nextInt(50) == 0 ? ringBytes / 8 : ringBytes;
      ring.endPass(limit, limit);
      lists.shrink(random.nextInt(2));
      int wanted =
          places.size() - 1 - random.nextInt(Math.min(places.size(), 1 << random.nextInt(15)));
      long time = 2L * (wanted + 1);

      long row = lists.firstAbove(1, TIME, time - 1 - random.nextInt(2));

      long place = lists.get(1, row, PLACE);
      assertThat(ring.has(place)).isEqualTo(ring.has(places.get(wanted)));
      assertThat(lists.get(1, row, TIME)).isGreaterThanOrEqualTo(time);
      if (ring.has(place)) {
        assertThat(row).isEqualTo(wanted);
        assertThat(ring.frame(place)[PageRing.offset(place)]).isEqualTo(time);
        assertThat(lists.get(1, row - 1, TIME)).isEqualTo(time - 2);
      }
      assertThat(lists.firstAbove(1, TIME, 2L * places.size())).isEqualTo(lists.end(1));
      assertThat(lists.firstAbove(0, TIME, 0)).isEqualTo(lists.end(0));
    }
  }

  @Test
  void anIdleHistoryKeepsOnlyHowFarItGot() {
    lists.makeRoom(1);
    for (int time = 1; time <= 200; time++) {
      add(0, time);
    }
    ring.endPass(0, 0);
    lists.shrink(1);

    assertThat(lists.bytes()).isZero();
    long row = lists.firstAbove(0, TIME, 199);
    assertThat(ring.has(lists.get(0, row, PLACE))).isFalse();
    assertThat(lists.get(0, row, TIME)).isEqualTo(200);

    long place = add(0, 201);
    assertThat(lists.get(0, lists.firstAbove(0, TIME, 200), PLACE)).isEqualTo(place);
  }
}
