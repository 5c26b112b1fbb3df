package io.cutwatch.node.checking;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchSizesTest {
  private final WatchSizes sizes = new WatchSizes(null);

  @ParameterizedTest
  @ValueSource(strings = {"up[$k]@$a AND up[$k]@$b", "AT LEAST 2 up@*"})
  void anEndedArmingThatChoosesProcessesCostsWhatItDoesOnceItWakes(String condition) {
    WatchSizes.Size size = sizes.of(new WatchSpec("w", condition, null), 600);

    assertThat(size.ended()).isGreaterThan(size.armed());
  }

  @Test
  void everyCursorCountsHoweverLargeTheRun() {
    assertThat(sizes.of(new WatchSpec("w", "f@$a AND f@$b", null), 80_000).armed())
        .isEqualTo(10_000);
  }

  @Test
  void aGlobForEachShardDoesNotScanTheRosterEachTime() {
    var onRoster =
        new WatchSizes(
            IntStream.range(0, 10_000)
                .mapToObj(i -> "replica-%d-of-shard-%05d-x".formatted(i % 5, i / 5))
                .toList());
    for (int shard = 0; shard < 2_000; shard++) {
      String condition = "ALL NOT leader@replica-*-of-shard-%05d-*".formatted(shard);
      assertThat(onRoster.ofGlobs(new WatchSpec("w", condition, null))).isEqualTo(5);
    }
    assertThat(onRoster.comparisons()).isLessThan(500_000);
  }

  @Test
  void aLongConditionCountsWithNoGlob() {
    String condition =
        IntStream.range(0, 1_016).mapToObj(i -> "f" + i + "@a").collect(joining(" AND "));
    assertThat(sizes.of(new WatchSpec("w", condition, null), 1).armed()).isEqualTo(1_000);
  }
}
