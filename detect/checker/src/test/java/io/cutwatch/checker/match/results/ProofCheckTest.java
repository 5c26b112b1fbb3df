package io.cutwatch.checker.match.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Process a holds from 100 until it exits at 200, at position 2. Process b holds until 900. */
class ProofCheckTest {
  @ParameterizedTest
  @CsvSource({"1, false,", "2, false, NOT_CONCURRENT", "1, true,", "2, true, NOT_CONCURRENT"})
  void noStartMayHaveHeardOfAnEnd(long heard, boolean joined, Flaw expected) {
    assertThat(flawOf(match(heard, 150, joined), "", null, null, 0)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "FOR 50us, 150, 0,",
    "FOR 50us, 151, 0, NOT_IN_TIME",
    "FOR 50us, 170, 10,",
    "FOR 50us, 171, 10, NOT_IN_TIME",
    "WITHIN 50us, 250, 0,",
    "WITHIN 50us, 251, 0, NOT_IN_TIME",
    "WHILE ALIVE, 200, 0,",
    "WHILE ALIVE, 201, 0, NOT_IN_TIME",
    "'', 800, 0,"
  })
  void theTimesMustMeetTheClause(String clause, long start, long tolerance, Flaw expected) {
    assertThat(flawOf(match(0, start, false), clause, null, null, tolerance)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"200,,", "201,, NOT_IN_TIME", ", 150,", ", 149, NOT_WHILE_ARMED"})
  void andTheArming(Long since, Long until, Flaw expected) {
    assertThat(flawOf(match(0, 150, false), "", since, until, 0)).isEqualTo(expected);
  }

  private static Flaw flawOf(
      Detection found, String clause, Long since, Long until, long tolerance) {
    var watch = new WatchSpec("w", "up@a AND up@b " + clause, since);
    return ProofCheck.flawOf(
        found,
        new Arming(1, watch, until),
        ConditionParser.parse(watch.condition()),
        new Clocks(tolerance, List.of()));
  }

  private static Detection match(long heardOfA, long startOfB, boolean joined) {
    Map<String, Long> clock = Map.of("a", heardOfA, "b", 1L);
    List<CutEntry> cut =
        List.of(
            new CutEntry("a", "1", 1, 1, 2, Map.of(), false, true, true, 100L, 200L, null, 0),
            new CutEntry(
                "b",
                "2",
                1,
                1,
                2,
                joined ? Map.of() : clock,
                false,
                true,
                false,
                startOfB,
                900L,
                null,
                0));
    return new Detection(
        "w", "0".repeat(32), Map.of(), cut, joined ? clock : null, null, List.of());
  }
}
