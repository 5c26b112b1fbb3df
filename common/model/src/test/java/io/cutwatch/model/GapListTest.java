package io.cutwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GapListTest {
  @Test
  void joinsAndUnionsAreThoseOfPlainLists() {
    var random = new Random(1);
    List<Gap> one = gaps(0, 20);
    for (int round = 0; round < 2_000; round++) {
      int count = random.nextInt(one.size() + 1);
      List<Gap> more = new ArrayList<>(gaps(random.nextInt(40), random.nextInt(40)));
      more.removeAll(one.subList(0, count));
      List<Gap> other = GapList.join(one, count, more);
      assertThat(other)
          .containsExactlyElementsOf(
              Stream.concat(one.stream().limit(count), more.stream()).toList());
      assertThat(other.equals(one)).isEqualTo(List.copyOf(other).equals(List.copyOf(one)));
      assertThat(GapList.union(List.of(one, other)))
          .containsExactlyElementsOf(
              Stream.concat(one.stream(), other.stream()).distinct().toList());
      one = other;
    }
  }

  @Test
  void aRunsGapsAreNeverCopied() {
    List<Gap> tooManyToCopy = Collections.nCopies(Integer.MAX_VALUE - 2, Gap.NO_ROSTER);
    List<Gap> watch = GapList.join(GapList.join(tooManyToCopy, gaps(0, 1)), gaps(1, 2));
    assertThat(watch.get(Integer.MAX_VALUE - 1)).isEqualTo(gaps(1, 2).get(0));
  }

  private static List<Gap> gaps(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> Gap.late("p" + i, "missing")).toList();
  }
}
