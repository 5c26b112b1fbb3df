package io.cutwatch.load.soak;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.TidewaterPlants;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A soak is worth only as much as its ability to fail. */
class ScorecardTest {
  private static final String QUIET = "lease-clash";

  private final Scorecard card = new Scorecard(new TidewaterPlants());

  @BeforeEach
  void plant() {
    card.record(List.of(new Mark(17, "x", 3, 1_000), new Mark(17, "y", 5, 4_000)));
  }

  private static CutEntry entry(String process, long interval, Map<String, Long> clock) {
    return new CutEntry(
        process, "h", interval, 10, 20, clock, false, false, false, null, null, null, 0);
  }

  private static Reported report(
      long sequence, String account, long intervalOfX, Map<String, Long> clockOfY) {
    List<CutEntry> cut =
        List.of(entry("y", 5, clockOfY), entry("x", intervalOfX, Map.of("x", 10L)));
    Map<String, String> bindings = Map.of("account", account, "a", "y", "b", "x");
    return new Reported(
        sequence, new Detection(Watches.DOUBLE_LOCK, "i", bindings, cut, null, null, List.of()));
  }

  private static Reported right(long sequence) {
    return report(sequence, "17", 3, Map.of("x", 19L, "y", 10L));
  }

  private static WatchReport watch(String name, Verdict verdict, Gap... gaps) {
    return new WatchReport(
        name, "", null, verdict, List.of(gaps), List.of(), 0, List.of(), 0, List.of());
  }

  private Answers finish(WatchReport... watches) {
    return card.finish(
        List.of(Watches.DOUBLE_LOCK, QUIET),
        new Report("r", true, true, 0, List.of(watches), List.of()));
  }

  private Answers finish() {
    return finish(watch(Watches.DOUBLE_LOCK, Verdict.DETECTED), watch(QUIET, Verdict.NEVER_HELD));
  }

  private void assertCounts(long missed, long falseAlarms) {
    Answers answers = finish();
    assertThat(List.of(answers.planted(), answers.missed(), answers.falseAlarms()))
        .containsExactly(1L, missed, falseAlarms);
    assertThat(answers.allRight()).isEqualTo(missed + falseAlarms == 0);
  }

  @ParameterizedTest
  @CsvSource({"true, 2, 0", "false, 2, 0", "true, 4, 1", "false, 4, 1"})
  void aMarkedBoundMayBeLowerButNotHigher(boolean comesFirst, long bound, long mistakes) {
    card.reported(right(1), 5_000);
    Detection exact = report(2, "18", 3, Map.of("x", 19L, "y", 10L)).detection();
    var x =
        new CutEntry(
            "x",
            "h",
            bound,
            true,
            10,
            20,
            Map.of("x", 10L),
            false,
            false,
            false,
            null,
            null,
            null,
            0,
            Map.of(),
            null);
    var bounded =
        new Reported(
            2,
            new Detection(
                exact.watch(),
                "j",
                exact.bindings(),
                List.of(exact.cut().get(0), x),
                null,
                null,
                List.of()));
    if (comesFirst) {
      card.reported(bounded, 8_000);
    }
    card.record(List.of(new Mark(18, "x", 3, 2_000), new Mark(18, "y", 5, 6_000)));
    if (!comesFirst) {
      card.reported(bounded, 8_000);
    }
    Answers answers = finish();
    assertThat(List.of(answers.missed(), answers.falseAlarms())).containsOnly(mistakes);
  }

  @Test
  void eachPlantIsTimedOnceWhetherItsReportOrItsRecordComesFirst() {
    card.reported(report(1, "18", 3, Map.of("x", 19L, "y", 10L)), 8_000);
    assertThat(card.delays()).isEmpty();
    card.record(List.of(new Mark(18, "x", 3, 2_000), new Mark(18, "y", 5, 6_000)));
    assertThat(card.unreported()).isOne();
    card.reported(right(2), 9_000);
    card.reported(right(3), 20_000);
    assertThat(card.unreported()).isZero();
    assertThat(card.delays()).containsExactly(new Delay(6_000, 8_000), new Delay(4_000, 9_000));
  }

  @Test
  void rightDetectionPassesAndIsTimedFromTheLaterSet() {
    assertThat(card.caughtUp()).isFalse();
    card.reported(right(1), 9_000);
    assertThat(card.caughtUp()).isTrue();
    card.endLive();
    card.compareWithFinal(List.of(right(1)));
    assertCounts(0, 0);
    assertThat(Delay.percentileMillis(card.delays(), 50)).isEqualTo(5.0);
  }

  @Test
  void silenceIsAMiss() {
    assertCounts(1, 0);
  }

  @Test
  void reportAfterTheServiceStoppedIsAMiss() {
    card.endLive();
    card.reported(right(1), 9_000);
    assertCounts(1, 0);
  }

  @Test
  void laterIntervalIsAMissAndAFalseAlarm() {
    card.reported(report(1, "17", 4, Map.of("y", 10L)), 9_000);
    assertCounts(1, 1);
  }

  @Test
  void otherAccountIsAMissAndAFalseAlarm() {
    card.reported(report(1, "18", 3, Map.of("y", 10L)), 9_000);
    assertCounts(1, 1);
  }

  @Test
  void clocksThatProveNothingDoNotCount() {
    card.reported(report(1, "17", 3, Map.of("x", 20L, "y", 10L)), 9_000);
    card.reported(report(2, "17", 3, Map.of()), 9_000);
    assertCounts(1, 2);
  }

  @Test
  void secondReportIsAFalseAlarm() {
    card.reported(right(1), 9_000);
    card.reported(right(2), 9_000);
    assertCounts(0, 1);
  }

  @Test
  void detectionThatOneNodeLacksIsRetracted() {
    card.reported(right(1), 9_000);
    card.compareWithFinal(List.of(right(1)));
    card.compareWithFinal(List.of());
    assertThat(finish().retracted()).isEqualTo(1);
  }

  @Test
  void gapOrOtherVerdictOrAbsenceIsWrong() {
    WatchReport gappy = watch(Watches.DOUBLE_LOCK, Verdict.DETECTED, Gap.late("x", "late"));
    assertThat(finish(gappy, watch(QUIET, Verdict.INCOMPLETE)).wrongVerdicts()).isEqualTo(2);
    assertThat(finish(watch(Watches.DOUBLE_LOCK, Verdict.NEVER_HELD)).wrongVerdicts()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "x,,, 1",
    "*,,, 1",
    "y, 3000, 5000, 1",
    "z,,, 0",
    "x, 2000000,, 0",
    "x,, -2000000, 0"
  })
  void aMissedPlantLiesInAGapOnlyOfItsProcessesAndItsTime(
      String process, @Nullable Long from, @Nullable Long to, long inGaps) {
    var gap = new Gap(process, "clocks", true, null, from, to);

    Answers answers =
        finish(
            watch(Watches.DOUBLE_LOCK, Verdict.INCOMPLETE, gap), watch(QUIET, Verdict.NEVER_HELD));

    assertThat(List.of(answers.missed(), answers.missedInGaps())).containsExactly(1L, inGaps);
    assertThat(answers.allRight()).isFalse();
  }

  @Test
  void aGapExcusesNeitherAFalseVerdictNorAnotherWatchsMiss() {
    Gap gap = Gap.late("x", "late");

    Answers answers =
        finish(
            watch(Watches.DOUBLE_LOCK, Verdict.INCOMPLETE), watch(QUIET, Verdict.INCOMPLETE, gap));
    Answers alarmed =
        finish(watch(Watches.DOUBLE_LOCK, Verdict.DETECTED), watch(QUIET, Verdict.DETECTED, gap));

    assertThat(List.of(answers.wrongVerdicts(), answers.verdictsWithGaps(), answers.missedInGaps()))
        .containsExactly(2L, 1L, 0L);
    assertThat(alarmed.verdictsWithGaps()).isZero();
  }

  @Test
  void noiseNeverMakesTheLibraryASaving() {
    assertThat(Rise.ofRuns(List.of(-0.2, -0.1, 0.3)).charged()).isZero();
    assertThat(Rise.ofRuns(List.of(-0.2, -0.1, 0.3)).estimate()).isEqualTo(-0.1);
    assertThat(Rise.ofRuns(List.of(0.4, 0.1)).charged()).isEqualTo(0.4);
  }

  @Test
  void phasesAreComparedInPairsAndForEachMessage() {
    // 100 and then 300 ns more for each message, on a machine that slows down; then a stall.
    Rise rise =
        Rise.ofPhases(
            List.of(1_000L, 10L, 4_000L, 20L, 5_000L, 10L, 8_000L, 10L, 7L, 0L, 9L, 1L), 1e9);
    assertThat(rise.cores()).containsExactly(100.0, 300.0);
    assertThat(rise.estimate()).isEqualTo(200);
    assertThat(rise.standardError()).isEqualTo(100);
  }
}
