package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the ledger knows of the times at which some host's clock was not being compared. */
class AbsentClocksTest extends ClockFixture {
  private static final long OFF_MICROS = 400_000;

  enum Absence {
    KILLED,
    PAUSED,
    CUT_OFF;

    void begin(Host host) {
      host.paused = this == PAUSED;
      host.cutOff = this == CUT_OFF;
      if (this == KILLED) {
        host.killShipper();
      }
    }

    void end(Host host) {
      host.paused = false;
      host.cutOff = false;
      if (this == KILLED) {
        host.restartShipper();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "KILLED, false",
    "KILLED, true",
    "PAUSED, false",
    "PAUSED, true",
    "CUT_OFF, false",
    "CUT_OFF, true"
  })
  void aWrongClockThatIsAwayShipsNothingUntilTheBreachCoversItsAbsence(
      Absence absence, boolean nodesRestart) {
    Host wrong = new Host("wrong", -OFF_MICROS).inRun();
    pass(4 * SECOND);
    absence.begin(wrong);
    pass(2 * SECOND);
    Host right = new Host("right", 0).inRun();
    pass(10 * SECOND);
    long meanwhile = right.wallMicros();
    finish();
    right.list();
    right.killShipper();
    if (nodesRestart) {
      restartNodes();
    }

    absence.end(wrong);
    passWhileHeld(wrong);

    assertInBreach(meanwhile);
  }

  @ParameterizedTest
  @CsvSource({
    "KILLED, false, 1",
    "KILLED, true, -1",
    "PAUSED, false, -1",
    "PAUSED, true, 1",
    "CUT_OFF, false, 1",
    "CUT_OFF, false, -1",
    "CUT_OFF, true, -1"
  })
  void aClockThatIsSlewedWhileItIsAwayIsHeldToOneThatHasListed(
      Absence absence, boolean nodesRestart, int sign) {
    Host slewed = new Host("slewed", 0).inRun();
    Host right = new Host("right", 0).inRun();
    pass(4 * SECOND);
    absence.begin(slewed);
    slewed.slew(sign * OFF_MICROS);
    pass(10 * SECOND);
    long meanwhile = right.wallMicros();
    finish();
    right.list();
    if (nodesRestart) {
      restartNodes();
    }
    pass(5 * SECOND);

    absence.end(slewed);
    passWhileHeld(slewed);

    assertInBreach(meanwhile);
  }

  @ParameterizedTest
  @CsvSource({"KILLED, true", "KILLED, false", "PAUSED, true", "CUT_OFF, true", "CUT_OFF, false"})
  void aSlewIsFoundThoughTheTimekeepersHaveRestartedAndTheOtherHostHasGone(
      Absence absence, boolean ofTheLateOne) {
    Host late = new Host("late", 0).inRun();
    Host gone = new Host("gone", 0).inRun();
    pass(4 * SECOND);
    absence.begin(late);
    pass(5 * SECOND);
    (ofTheLateOne ? late : gone).slew(OFF_MICROS);
    pass(10 * SECOND);
    long meanwhile = gone.wallMicros();
    finish();
    gone.list();
    gone.killShipper();
    restartNodes();

    absence.end(late);
    passWhileHeld(late);

    assertInBreach(meanwhile);
  }

  @ParameterizedTest
  @EnumSource
  void nodesThatRestartWithOtherClocksMakeNoBreachWhileAnotherShipperRuns(Absence absence) {
    Host late = new Host("late", 0).inRun();
    Host other = new Host("other", 0).inRun();
    pass(4 * SECOND);
    absence.begin(late);
    pass(10 * SECOND);
    finish();
    other.list();
    nodes.forEach(node -> node.aheadMicros += SECOND);
    restartNodes();
    pass(2 * SECOND);

    absence.end(late);
    late.list();

    assertThat(clocks().breaches()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void rightClocksAreInNoBreachAfterAnAbsence(Absence absence) {
    Host away = new Host("away", 0).inRun();
    Host other = new Host("other", 5_000).inRun();
    pass(4 * SECOND);
    absence.begin(away);
    pass(10 * SECOND);
    finish();
    other.list();
    other.killShipper();
    restartNodes();

    absence.end(away);
    away.list();

    assertThat(clocks()).isEqualTo(new Clocks(RUN.clockToleranceMicros(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoClocksThatAreSetAlikeAreInABreachForAsLongAsAThirdWasAway(boolean wasKnown) {
    List<Host> set = List.of(new Host("one", 0).inRun(), new Host("two", 0).inRun());
    Host away = new Host("away", 0);
    if (wasKnown) {
      away.inRun();
    }
    pass(10 * SECOND);
    away.killShipper();
    away.inRun();
    pass(10 * SECOND);
    set.forEach(host -> host.aheadMicros = 2 * SECOND);
    pass(20 * SECOND);
    long meanwhile = away.wallMicros();
    pass(20 * SECOND);
    set.forEach(host -> host.aheadMicros = 0);
    pass(20 * SECOND);

    away.restartShipper();
    passWhileHeld(away);

    assertInBreach(meanwhile);
    pass(10 * SECOND);
    assertThat(clocks().breachesIn(away.wallMicros(), Clocks.FOREVER)).isEmpty();
  }

  @Test
  void theBreachOfASetClockOutlastsARestartOfItsShipperWhileAnotherIsAway() {
    Host set = new Host("set", 0).inRun();
    Host away = new Host("away", 0).inRun();
    pass(10 * SECOND);
    away.killShipper();
    pass(10 * SECOND);
    set.aheadMicros = 2 * SECOND;
    pass(SECOND);
    restartNodes();
    set.restartShipper();
    pass(30 * SECOND);
    long meanwhile = away.wallMicros();
    pass(30 * SECOND);
    set.killShipper();
    restartNodes();

    away.restartShipper();
    passWhileHeld(away);

    assertInBreach(meanwhile);
  }

  @Test
  void aRestartLongAfterABreachDoesNotLengthenIt() {
    Host set = new Host("set", 0).inRun();
    Host other = new Host("other", 0).inRun();
    pass(10 * SECOND);
    set.aheadMicros = OFF_MICROS;
    pass(10 * SECOND);
    set.aheadMicros = 0;
    pass(200 * SECOND);
    Clocks before = clocks();

    other.restartShipper();
    pass(10 * SECOND);

    assertThat(clocks()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void pagesGoOnWhileTheFirstStoresArePaused(int paused) {
    Host host = new Host("one", 0).inRun();
    pass(10 * SECOND);

    nodes.subList(0, paused).forEach(node -> node.paused = true);

    for (int tick = 0; tick < 1_000; tick++) {
      pass(10_000);
      assertThat(host.mayShip()).as("at %d us", nowMicros).isTrue();
    }
  }

  @Test
  void firstPagesWaitOnceForAllTheStoresThatArePaused() {
    nodes.subList(0, 3).forEach(node -> node.paused = true);
    Host host = new Host("one", 0).inRun();

    pass(SECOND);

    assertThat(host.mayShip()).isTrue();
  }

  private void assertInBreach(long wallMicros) {
    assertThat(clocks().breaches()).anyMatch(breach -> breach.contains(wallMicros));
  }
}
