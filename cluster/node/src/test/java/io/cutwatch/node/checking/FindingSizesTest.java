package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Codec;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FindingSizesTest {
  @Test
  void aDetectionFitsOnlyIfAnEntryOfTheLedgerHoldsIt() {
    assertThat(FindingSizes.fits(withNotes(15_000))).isTrue();
    assertThat(FindingSizes.fits(withNotes(16_000))).isFalse();
  }

  private static Detection withNotes(int processes) {
    String note = "n".repeat(1_000);
    List<CutEntry> cut =
        IntStream.range(0, processes)
            .mapToObj(
                i ->
                    new CutEntry(
                        "p" + i, "1", 1, 1, 2, Map.of(), false, false, false, null, null, note, 0))
            .toList();
    return new Detection("w", "0", Map.of(), cut, null, null, List.of());
  }

  @Test
  void theGapsThatConclusionsShareAreMeasuredOnce() {
    List<Gap> shared = IntStream.range(0, 1_000).mapToObj(i -> Gap.late("p" + i, "away")).toList();
    var sizes = new FindingSizes();

    for (int watch = 0; watch < 100; watch++) {
      List<Gap> gaps = GapList.join(shared, List.of(Gap.late(Gap.WHOLE_RUN, "no flag " + watch)));
      var whole = new Conclusion("w" + watch, 1, gaps, List.of());
      assertThat(sizes.fitted(whole)).isSameAs(whole);
    }

    assertThat(sizes.gapsMeasured()).isEqualTo(1_100);
  }

  @Test
  void aConclusionIsMadeToFitAndStaysUndecidedIfAGapThatItOmitsIsLate() {
    List<Gap> gaps =
        IntStream.range(0, 100_000)
            .mapToObj(i -> new Gap("p".repeat(200) + i, "abandoned", i != 90_000, null, null, null))
            .toList();

    Conclusion fitted = new FindingSizes().fitted(new Conclusion("w", 1, gaps, List.of()));

    assertThat(Codec.encode(fitted).length).isLessThan(15 << 20);
    assertThat(fitted.isFinal()).isFalse();
    assertThat(fitted.gaps())
        .contains(Gap.late(Gap.WHOLE_RUN, (100_001 - fitted.gaps().size()) + " further gaps"));
  }
}
