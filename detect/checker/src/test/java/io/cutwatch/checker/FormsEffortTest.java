package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.HandOvers.Way;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No clause, and no way of handing a key over, costs much more than the plain watch on stamps. */
class FormsEffortTest {
  private static final int CLIENTS = 40;
  private static final int HOLDS = 8_000;
  private static final String PAIR = "held[$k]@$a AND held[$k]@$b";

  @ParameterizedTest
  @CsvSource({
    PAIR + ", 1, 1.0",
    PAIR + " AND busy@$a, 1, 2.5",
    PAIR + " AND busy@p0, 1, 1.2",
    "write[$k]@$a AND held[$k]@$b, 4, 2.5",
    "AT LEAST 2 held[$k]@p*, 1, 1.2",
    "AT LEAST 3 held[$k]@p* AND NOT busy@p0, 2, 2.0",
    "AT LEAST 30 held[$k]@p*, 29, 4.0",
    "ALL held[$k]@p*, 39, 4.0",
  })
  void aClauseCostsAtMostAFifthMore(String terms, int permits, double mostLocks) {
    double plain = effort(terms, Way.STAMPS, permits);

    assertThat(plain).isLessThanOrEqualTo(mostLocks * effort(PAIR, Way.STAMPS, 1));
    assertThat(
            List.of(
                effort(terms + " WITHIN 50ms", Way.STAMPS, permits),
                effort(terms + " FOR 1s", Way.STAMPS, permits),
                effort(terms + " WHILE ALIVE", Way.STAMPS_AFTER_KILLS, permits),
                effort(terms + " WITHIN 50ms", Way.STAMPS_AFTER_KILLS, permits),
                effort(terms + " WITHIN 50ms", Way.CLOCK, permits),
                effort(terms + " WITHIN 59ms WHILE ALIVE", Way.CLOCK, permits)))
        .allMatch(limited -> limited <= 1.2 * plain, "at most 1.2 times " + plain);
  }

  @ParameterizedTest
  @CsvSource({
    PAIR + ", 1",
    "write[$k]@$a AND held[$k]@$b, 4",
    "AT LEAST 2 held[$k]@p*, 1",
    "AT LEAST 30 held[$k]@p*, 29",
    "ALL held[$k]@p*, 39",
  })
  void handOversWhoseStampsAreMissingCostAtMostTwiceAsMuch(String terms, int permits) {
    assertThat(effort(terms, Way.DOUBTS, permits))
        .isLessThan(2 * effort(terms, Way.STAMPS, permits));
  }

  @ParameterizedTest
  @CsvSource({
    PAIR + ", 1",
    "AT LEAST 2 held[$k]@p*, 1",
    "AT LEAST 30 held[$k]@p*, 29",
    "ALL held[$k]@p*, 39"
  })
  void clocksThatDifferPutNoStampedHandOverOutOfTurn(String terms, int permits) {
    assertThat(effort(terms + " WITHIN 50ms", Way.STAMPS_WITH_SKEW, permits))
        .isLessThan(1.2 * effort(terms, Way.STAMPS, permits));
  }

  /** Of the second half of the run. The first has the kills, and the gaps that are named. */
  private static double effort(String condition, Way way, int permits) {
    var run = new ScriptedRun(64 << 20, condition);
    List<Long> efforts = new ArrayList<>();
    new HandOvers(way, CLIENTS, Math.max(4, 100 / permits), permits)
        .play(
            run,
            HOLDS,
            check -> {
              check.run();
              efforts.add(run.checker.effort());
            });
    assertThat(run.detections).isEmpty();
    return run.checker.effort() - efforts.get(efforts.size() / 2);
  }
}
