package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Reported;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OverlapsAheadTest {
  @Test
  void manyPagesShareOnePassOverTheHistoriesAndEachDetectionIsSettled() {
    int count = 3 * OverlapsAhead.MAX_WEIGHT / 100;
    List<Reported> all =
        IntStream.rangeClosed(1, count).mapToObj(i -> found(i, i % 2 == 0 ? null : false)).toList();
    var read = new AtomicInteger();
    var passes = new AtomicInteger();
    var ahead =
        new OverlapsAhead(
            () -> all.subList(read.get(), read.updateAndGet(at -> Math.min(count, at + 100))),
            some -> {
              passes.incrementAndGet();
              return some.stream().map(each -> found(each.sequence(), true)).toList();
            });

    assertThat(all.stream().map(ahead::settle).toList())
        .isEqualTo(IntStream.rangeClosed(1, count).mapToObj(i -> found(i, i % 2 == 0)).toList());
    assertThat(passes).hasValue(2);
  }

  private static Reported found(long sequence, @Nullable Boolean overlapped) {
    return new Reported(
        sequence,
        new Detection(
            "w", "", Map.of(), List.of(openAt(1), openAt(2)), null, overlapped, List.of()));
  }

  private static CutEntry openAt(long micros) {
    return new CutEntry(
        "p" + micros, "1", 1, 1, 2, Map.of(), false, true, false, micros, micros, null, 0);
  }
}
