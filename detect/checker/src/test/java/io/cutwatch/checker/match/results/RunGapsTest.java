package io.cutwatch.checker.match.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunGapsTest {
  @Test
  void watchesDoNotEachGoThroughThem() {
    var all =
        new CountedList<>(
            IntStream.range(0, 1_000).mapToObj(i -> Gap.late("p" + i, "is away")).toList());
    var gaps = new RunGaps(all, false);

    for (int watch = 0; watch < 100; watch++) {
      assertThat(gaps.mayHideADeclaration()).isFalse();
      assertThat(gaps.contains(Gap.late("p999", "is away"))).isTrue();
    }

    assertThat(all.reads()).isLessThanOrEqualTo(2L * all.size());
  }
}
