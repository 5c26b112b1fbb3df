package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a watch that comes after a trim may take from the preludes, and what it may not. */
class BlindnessTest extends ScriptedBases {
  private static final long SECOND = 1_000_000;

  private final ScriptedProbe a = open("a");

  @Test
  void twiceHasAGapIfAHoldWithinAnotherWasTrimmed() {
    Flag migrating = a.probe().flag("migrating");
    Hold outer = migrating.hold();
    migrating.hold().close();
    outer.close();
    trimAt(1);
    trimAt(2);
    addAt(3, "TWICE migrating@*");
    assertThat(checker.progress("w").gaps()).anyMatch(Gap::lost);
  }

  @Test
  void twiceHasNoGapIfThePreludesHaveEveryHold() {
    a.probe().flag("migrating").mark();
    trimAt(1);
    addAt(2, "TWICE migrating@*");
    trimAt(3);
    assertThat(detections).isEmpty();
    assertThat(checker.progress("w").gaps()).noneMatch(Gap::lost);
    a.probe().flag("migrating").mark();
    finish();
    assertThat(entries()).map(CutEntry::interval).containsExactly(1L, 2L);
  }

  @Test
  void forDoesNotCountAcrossAValueThatWasLeftOut() {
    a.probe().flag("draining");
    add(new WatchSpec("other", "depth@a > 10 AND draining@a", null));
    setDepth(500, 20);
    a.setWall(40 * SECOND);
    setDepth(600);
    trimAt(41);
    addAt(42, "depth@a > 100 FOR 40s");
    a.setWall(43 * SECOND);
    setDepth(20);
    assertThat(entries()).isEmpty();
  }

  @Test
  void aValueFromBeforeAnOmissionIsNotShownAsTheIntervals() {
    a.probe().flag("draining");
    add(new WatchSpec("other", "depth@a > 10 AND draining@a", null));
    setDepth(500, 20, 600);
    trimAt(1);
    addAt(2, "depth@a > 100");
    assertThat(entries()).singleElement().returns(Map.of(), CutEntry::values);
  }

  @Test
  void aGaugeThatWasSetOnceKeepsItsStartAndValue() {
    setDepth(500);
    trimAt(1);
    addAt(2, "depth@a > 100 FOR 2s");
    assertThat(entries())
        .singleElement()
        .returns(1L, CutEntry::from)
        .returns(Map.of("depth", 500L), CutEntry::values);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depth@a > 100", "NOT granted[7]@a"})
  void anUnknownStartStaysWhereTheWatchFirstSawTheHistory(String term) {
    ScriptedProbe b = open("b");
    b.probe().flag("draining");
    setDepth(1, 2, 500);
    a.probe().keyedFlag("granted").mark(7);
    Cutoff first = trimAt(1).cutoff(a.id());
    addAt(2, term + " AND draining@b");
    trimAt(3);
    assertThat(trimAt(4).cutoff(a.id()).position()).isGreaterThan(first.position());
    b.setWall(3 * SECOND);
    b.probe().flag("draining").set(true);
    assertThat(entries())
        .first()
        .returns(first.position(), CutEntry::from)
        .returns(SECOND, CutEntry::startMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void holdsThatAreAllInThePreludeHaveTheirNumbers(int laterTrims) {
    Flag permit = a.probe().flag("permit");
    permit.hold();
    permit.hold();
    trimAt(1);
    addAt(2, "AT LEAST 3 HOLDS permit@*");
    for (int trim = 0; trim < laterTrims; trim++) {
      trimAt(3);
    }
    permit.hold();
    finish();
    assertThat(entries())
        .extracting(CutEntry::interval, CutEntry::intervalIsBound)
        .containsExactly(tuple(1L, false), tuple(2L, false), tuple(3L, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soDoTheIntervalsOfAComparison(int laterTrims) {
    a.probe().flag("draining");
    add(new WatchSpec("other", "depth@a < 50 AND draining@a", null));
    setDepth(500, 20);
    trimAt(1);
    addAt(2, "depth@a > 100");
    for (int trim = 0; trim < laterTrims; trim++) {
      trimAt(3);
    }
    setDepth(600);
    assertThat(entries())
        .extracting(CutEntry::interval, CutEntry::intervalIsBound)
        .containsExactly(tuple(2L, false));
  }

  /** The flag falls before the trim at 2 s, or after it. */
  @ParameterizedTest
  @CsvSource({"1, 2", "4, 4"})
  void anOutageGoesBackAcrossARestartAsFarAsItIsKnown(long fall, long shown) {
    ScriptedProbe driver = open("driver");
    Runnable stepDown =
        () -> {
          a.setWall(fall * SECOND);
          a.probe().keyedFlag("primary").set(1, false);
        };
    a.probe().keyedFlag("primary").mark(1);
    a.probe().keyedFlag("primary").set(1, true);
    if (fall < 2) {
      stepDown.run();
    }
    trimAt(2);
    addAt(3, "NOT primary[1]@a FOR 10s");
    if (fall > 2) {
      stepDown.run();
    }
    a.setWall(9 * SECOND);
    a.markAlive();
    a.restart();
    a.setWall(15 * SECOND);
    driver.setWall(15 * SECOND);
    finish();
    assertThat(entries()).map(CutEntry::startMicros).containsExactly(shown * SECOND);
  }

  @Test
  void valuesThatWereLeftOutOfAGaugeWithoutAKeyLowerNoNumberOfAKeyedOne() {
    a.probe().keyedGauge("depth");
    setDepth(1, 2, 3);
    a.restart();
    trimAt(1);
    addAt(2, "NOT depth[7]@a > 0");
    assertThat(entries()).map(CutEntry::interval).containsExactly(2L);
  }

  private void setDepth(long... values) {
    for (long value : values) {
      a.probe().gauge("depth").set(value);
    }
  }

  private Base trimAt(long seconds) {
    a.setWall(seconds * SECOND);
    blink(a, "busy", 20);
    return trim();
  }

  private void addAt(long seconds, String condition) {
    add(new WatchSpec("w", condition, seconds * SECOND));
    a.setWall(seconds * SECOND);
    blink(a, "busy", 1);
    catchUp();
  }

  private List<CutEntry> entries() {
    catchUp();
    return detections.stream().map(Detection::cut).flatMap(List::stream).toList();
  }
}
