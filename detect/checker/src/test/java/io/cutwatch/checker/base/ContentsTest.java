package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ContentsTest {
  @Test
  void formatOneIsTakenToTraceNoDamage() {
    assertThat(read(formatOne(0)).unnamedLosses()).isFalse();
    Contents migrated = read(formatOne(7));
    var entry =
        new Contents.HistoryEntry(
            new Cutoff(5, "a", 40, 30, 20, 1, 9),
            0,
            0,
            Map.of(),
            new long[0],
            null,
            null,
            PartCounts.NONE);
    assertThat(migrated)
        .usingRecursiveComparison()
        .isEqualTo(
            new Contents(
                false,
                7,
                true,
                Map.of(5L, 30L),
                false,
                Counts.NONE,
                Map.of(5L, entry),
                Map.of(),
                Forgotten.NOBODY));
    assertThat(read(migrated.encode(0)))
        .usingRecursiveComparison()
        .ignoringFields("wholeCounts")
        .isEqualTo(migrated);
  }

  @Test
  void formatThreeOpensWholeAndKnowsNoFirstIntervals() {
    var cutoff = new Cutoff(5, "a", 40, 30, 20, 1, 9);
    assertThat(read(formatThree(0)).histories())
        .usingRecursiveComparison()
        .isEqualTo(
            Map.of(
                5L,
                new Contents.HistoryEntry(
                    cutoff, 0, 0, Map.of(), new long[] {7}, null, null, PartCounts.NONE)));
  }

  @Test
  void formatThreeIsTakenToTraceNoDamageOnceItHasAGap() {
    assertThat(read(formatThree(0)).untraced()).isEmpty();
    assertThat(read(formatThree(1)).untraced()).isEqualTo(Map.of(5L, 30L));
    assertThat(read(formatThree(1)).keepsFirstNews()).isFalse();
  }

  private static byte[] formatThree(int hiddenThrough) {
    byte[] contents = {
      3, (byte) hiddenThrough, 0, 0, 0, 0, 1, 5, 1, 'a', 40, 30, 20, 2, 9, 0, 0, 0, 1, 7, 0
    };
    return Arrays.copyOf(contents, contents.length + Long.BYTES);
  }

  private static byte[] formatOne(int hiddenThrough) {
    byte[] contents = {1, (byte) hiddenThrough, 1, 5, 1, 'a', 40, 30, 20, 2, 9, 0, 0, 0, 0};
    return Arrays.copyOf(contents, contents.length + Long.BYTES);
  }

  private static Contents read(byte[] bytes) {
    return Contents.read(
        (base, at, length) -> Arrays.copyOfRange(bytes, (int) at, (int) at + length),
        1,
        bytes.length);
  }
}
