package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** What a final report may do to a detection. */
final class FinalReports {
  private FinalReports() {}

  /** Only where the overlap on the wall clock was unknown may it prolong the open intervals. */
  static void assertAsMadeOrSettled(Detection reported, Detection made) {
    if (made.overlappedOnWallClock() != null) {
      assertThat(reported).isEqualTo(made);
      return;
    }
    assertThat(reported)
        .usingRecursiveComparison()
        .ignoringFields("overlappedOnWallClock", "cut")
        .isEqualTo(made);
    List<CutEntry> cut = reported.cut();
    assertThat(cut).hasSameSizeAs(made.cut());
    IntStream.range(0, cut.size()).forEach(i -> assertProlonged(cut.get(i), made.cut().get(i)));
  }

  private static void assertProlonged(CutEntry reported, CutEntry made) {
    if (!made.open() && !made.exited()) {
      assertThat(reported).isEqualTo(made);
      return;
    }
    assertThat(reported)
        .usingRecursiveComparison()
        .ignoringFields("until", "open", "exited", "endMicros")
        .isEqualTo(made);
    assertThat(reported.until()).isGreaterThanOrEqualTo(made.until());
    assertThat(reported.endMicros())
        .isGreaterThanOrEqualTo(Objects.requireNonNull(made.endMicros()));
  }
}
