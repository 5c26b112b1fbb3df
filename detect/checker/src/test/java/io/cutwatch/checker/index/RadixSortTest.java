package io.cutwatch.checker.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RadixSortTest {
  @ParameterizedTest(name = "keys of {0} bits")
  @ValueSource(ints = {1, 5, 12, 23, 47, 64})
  void theSecondSortKeepsTheOrderOfTheFirstAmongEqualKeys(int bits) {
    var random = new SplittableRandom(bits);
    var sort = new RadixSort();
    for (int size : new int[] {0, 1, 2, 3, 5_000, 100}) {
      long[] minor = random.longs(size, 0, 50).toArray();
      long[] major = random.longs(size).map(key -> key >> (Long.SIZE - bits)).toArray();

      sort.reset(size);
      sort.sortBy(minor);
      sort.sortBy(major);

      Comparator<Integer> order =
          Comparator.<Integer>comparingLong(i -> major[i]).thenComparingLong(i -> minor[i]);
      assertThat(IntStream.range(0, size).map(sort::indexAt).boxed().toList())
          .isEqualTo(IntStream.range(0, size).boxed().sorted(order).toList());
    }
  }
}
