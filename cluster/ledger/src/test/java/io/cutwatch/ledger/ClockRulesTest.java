package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HistoryLength;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClockRulesTest {
  private static final long SECOND = 1_000_000;
  private static final long LASTS = Long.MAX_VALUE;
  private static final List<String> HOSTS = List.of("a", "b", "c");

  private LedgerState state = new LedgerState(new MemoryTable());

  @BeforeEach
  void start() {
    commit(new Command.StartRun("r", null, HOSTS, List.of(), 1, true, null, 5_000L, "", null));
  }

  @Test
  void aRunFromAnOlderLogTakesClocksToAgree() {
    commit(new Command.StartRun("old", null, HOSTS, List.of(), 1));
    commit(
        new Command.ReportClock("old", "a", List.of(), new Breach(1, LASTS, "set"), 1, null, null));

    assertThat(state.run("old").facts().clocks()).isEqualTo(Clocks.EXACT);
    assertThat(facts().clocks()).isEqualTo(new Clocks(5_000, List.of()));
  }

  @Test
  void replayingAnOlderLogAddsNoHostThatItsSnapshotLacks() {
    commit(new Command.RegisterHost("gone"));
    commit(new Command.StartRun("old", null, List.of(), List.of(), 1));
    commit(new Command.StartRun("new", null, List.of(), List.of(), 1, false, null, 0L, "", null));
    commit(new Command.RetireHost("gone", 0, null, false));

    assertThat(state.coveredHosts("old")).isNull();
    assertThat(state.coveredHosts("new")).containsExactly("gone");
  }

  @Test
  void theBreachesOfManyHostsAreOneUntilTheLastHasEnded() {
    report("a", 1, 100, LASTS);
    long version = facts().version();
    report("b", 2, 120, LASTS);
    report("a", 1, 100, 200);
    assertThat(facts().version()).isEqualTo(version);

    report("b", 2, 120, 210);
    assertThat(facts().clocks().breaches()).containsExactly(new Breach(100, 210, "of a"));
  }

  @Test
  void anEndThatIsCommittedTwiceDoesNotEndTheNextBreach() {
    report("a", 1, 100, LASTS);
    report("a", 1, 100, 200);
    report("a", 2, 100, LASTS);
    report("a", 1, 100, 200);

    assertThat(facts().clocks().breaches()).containsExactly(new Breach(100, LASTS, "of a"));
  }

  @Test
  void aClockThatKeepsFailingTakesBoundedRoomAndLosesNoStretch() {
    for (int id = 1; id <= 500; id++) {
      report("a", id, 100L * id, LASTS);
      report("a", id, 100L * id, 100L * id + 10);
    }

    assertThat(facts().clocks().breaches()).hasSizeLessThan(100);
    for (int id = 1; id <= 500; id++) {
      assertThat(facts().clocks().breachesIn(100L * id, 100L * id)).hasSize(1);
    }
  }

  @Test
  void hostsThatWereComparedByWayOfAThirdAreAccountedFor() {
    finishWith(List.of(List.of(1L), List.of(2L), List.of(1L, 2L)));

    assertThat(facts().clocks().breaches()).isEmpty();
  }

  @Test
  void hostsThatWereNeverComparedAreABreachOfTheWholeRun() {
    finishWith(List.of(List.of(1L), List.of(2L), List.of(1L, 3L)));

    String cause = "the clock of host \"b\" was never compared with that of host \"a\"";
    assertThat(facts().clocks().breaches())
        .containsExactly(new Breach(-Clocks.FOREVER, LASTS, cause));
  }

  @Test
  void hostsAreInABreachUntilTheyHaveBeenCompared() {
    comes("a", 1);
    assertThat(facts().clocks().breaches()).isEmpty();

    comes("b", 2);
    assertThat(state.clocksVersion("r")).isEqualTo(facts().version());
    compared("b", 2, 100, true, 2L);
    assertThat(facts().clocks().breaches()).containsExactly(neverCompared(LASTS));

    compared("b", 2, 200, false, 2L, 1L);
    assertThat(facts().clocks().breaches()).isEmpty();
  }

  @Test
  void newTimekeepersMakeNoBreachIfAHostHasMetTheOldOnesToo() {
    comes("a", 1);
    long version = facts().version();

    compared("a", 1, 100, false, 1L, 2L);
    comes("b", 2);

    assertThat(facts().version()).isEqualTo(version);
  }

  @ParameterizedTest
  @CsvSource({"100, 900", "900, 100"})
  void aHostThatLeftUncomparedIsABreachOnlyOfWhatBothClocksShowed(long left, long calm) {
    comes("a", 1);
    compared("a", 1, left, false, 1L);
    commit(new Command.RetireHost("a", 1, List.of("r"), false));
    comes("b", 2);
    assertThat(facts().clocks().breaches()).containsExactly(neverCompared(LASTS));

    compared("b", 2, calm, true, 2L);
    commit(new Command.RegisterHost("c", 3, List.of()));
    compared("c", 3, 2_000, false, 2L);
    compared("c", 3, 3_000, true, 2L);

    assertThat(facts().clocks().breaches()).containsExactly(neverCompared(900 * SECOND + 5_001));
  }

  @Test
  void theBreachGoesOnIfTheHostThatLeftComesBackUncompared() {
    comes("a", 1);
    commit(new Command.RetireHost("a", 1, List.of("r"), false));
    comes("b", 2);
    compared("b", 2, 100, true, 2L);
    commit(new Command.RetireHost("b", 2, List.of("r"), false));

    comes("a", 1);

    assertThat(facts().clocks().breaches()).containsExactly(neverCompared(LASTS));
  }

  @Test
  void theRollEndsTheBreachOfAnUncomparedHostThatLeavesLater() {
    comes("a", 1);
    comes("b", 2);
    commit(new Command.RetireHost("a", 1, List.of("r"), false));

    byte[] none = HistoryLength.pack(List.of());
    commit(new Command.AnswerRoll("r", "b", 2, roll().number(), 50 * SECOND, false, none, true));

    assertThat(facts().clocks().breaches()).containsExactly(neverCompared(50 * SECOND + 5_001));
  }

  @Test
  void anUncomparedBootIsABreachOnlyUntilTheNextIsCalm() {
    comes("a", 1);
    rebootUncompared(100);

    assertThat(facts().clocks().breaches())
        .singleElement()
        .matches(breach -> breach.contains(100 * SECOND) && !breach.contains(101 * SECOND));
  }

  @Test
  void aBreachOfUncomparedClocksThatHasEndedCoversTheWholeRunAtTheFinish() {
    comes("a", 1);
    rebootUncompared(100);

    commit(new Command.FinishRun("r", null, List.of(), 2));
    HOSTS.forEach(host -> commit(new Command.AbandonHost("r", host, List.of())));

    assertThat(facts().clocks().breaches()).singleElement().matches(it -> it.toMicros() == LASTS);
  }

  @Test
  void noTimeOfABootThatLeftUncomparedIsComparedWithAnotherHosts() {
    comes("a", 1);
    // Its clock was 10 minutes ahead of the next boot's, and it lost power when it showed 650 s.
    long lastEventMicros = 650 * SECOND;
    rebootUncompared(100);

    Clocks boots = facts().clocks().between(keys -> keys.contains(1L), keys -> keys.contains(8L));
    assertThat(boots.breachesIn(lastEventMicros, lastEventMicros)).isNotEmpty();
    Clocks later = facts().clocks().between(keys -> keys.contains(9L), keys -> keys.contains(8L));
    assertThat(later.breachesIn(lastEventMicros, lastEventMicros)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"50, 300, 50, 300", "150, 300, 100, 300", "250, 300, 100, 200", "199, 201, 100, 200"})
  void aBreachCoversTheWholeOfAnAbsenceThatItTouches(long away, long back, long from, long to) {
    twoAreCompared();
    report("a", 1, 100 * SECOND, LASTS);
    report("a", 1, 100 * SECOND, 200 * SECOND);

    returns(away, back);

    assertThat(facts().clocks().breaches())
        .containsExactly(new Breach(from * SECOND, to * SECOND, "of a"));
  }

  @Test
  void aNewShipperWasAwayOnlySinceTheLastReportOfItsClock() {
    twoAreCompared();
    report("a", 1, 100 * SECOND, LASTS);
    report("a", 1, 100 * SECOND, 200 * SECOND);
    compared("b", 2, 240, false, 1L);
    long version = facts().version();

    returns(0, 300);

    assertThat(facts().version()).isEqualTo(version);
  }

  /**
   * Release 0.5.0 wrote the entries, and then the catalog. Host a retired uncompared, and b's clock
   * was set and has yet to agree with c's.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClocksOfVersion8CountAsTheyDidAndGoOn(boolean fromSnapshot) throws IOException {
    state = new LedgerState(new MemoryTable());
    try (var in = new DataInputStream(getClass().getResourceAsStream("/clocks-8.bin"))) {
      byte[] stored = in.readNBytes(in.readInt());
      for (; in.available() > 0; stored = in.readNBytes(in.readInt())) {
        commit(Codec.decode(stored, Command.class));
      }
      if (fromSnapshot) {
        state.restore(stored, () -> {});
      }
    }
    Breach uncompared = neverCompared(53 * SECOND + 5_001);
    assertThat(state.run("old").facts().version()).isEqualTo(4);
    assertThat(state.run("old").facts().clocks())
        .isEqualTo(new Clocks(5_000, List.of(uncompared, new Breach(199 * SECOND, LASTS, "set"))));

    commit(new Command.RegisterHost("b", 4, List.of(2L)));
    var calm = new ClockAccount(4, List.of(2L), seenAt(300), 0, true, 0L, null, List.of(), false);
    commit(new Command.ReportClock("old", "b", List.of(2L), null, 0, null, calm));

    var set = new Breach(199 * SECOND, 300 * SECOND + 30, "set");
    assertThat(state.run("old").facts().clocks())
        .isEqualTo(new Clocks(5_000, List.of(uncompared, set), List.of(), List.of(1L)));
  }

  private void returns(long awaySecond, long second) {
    var account =
        new ClockAccount(
            2, List.of(2L), seenAt(second), 0, false, awaySecond * SECOND, null, List.of(), false);
    commit(new Command.ReportClock("r", "b", List.of(1L), null, 0, null, account));
  }

  @Test
  @ExpectedToFail(
      value = "A breach names no clocks, so it applies to every pair of hosts",
      withExceptions = AssertionError.class)
  void anUncomparedHostIsNoBreachBetweenTwoThatWereCompared() {
    comes("a", 1);
    comes("b", 2);
    commit(new Command.RegisterHost("c", 3, List.of()));
    compared("c", 3, 1, false, 2L);

    // The checker asks this of a match between b and c, with no way to name them.
    assertThat(facts().clocks().breachesIn(10 * SECOND, 11 * SECOND)).isEmpty();
  }

  @Test
  void theBreachOfAClockThatWasSetEndsIfTheOtherHostHasRetired() {
    twoAreCompared();
    commit(new Command.RetireHost("b", 2, List.of("r"), false));
    wasSet(100, false);
    assertThat(facts().clocks().breaches()).containsExactly(setUntil(LASTS));

    wasSet(103, true);
    wasSet(900, true);

    assertThat(facts().clocks().breaches()).containsExactly(setUntil(103 * SECOND + 30));
  }

  @Test
  void theBreachOfAClockThatWasSetEndsBesideItsEarlierBoot() {
    commit(new Command.RegisterHost("a", 1, List.of()));
    var earlier =
        new ClockAccount(1, List.of(8L), seenAt(1), 0, true, null, null, List.of(), false);
    commit(new Command.ReportClock("r", "a", List.of(1L), null, 0, null, earlier));

    wasSet(103, true);

    assertThat(facts().clocks().breaches()).containsExactly(setUntil(103 * SECOND + 30));
  }

  @Test
  void theBreachOfAClockThatWasSetLastsUntilAHostThatIsAwayIsAbandoned() {
    twoAreCompared();
    wasSet(103, true);
    commit(new Command.AbandonHost("r", "c", List.of()));
    assertThat(facts().clocks().breaches()).containsExactly(setUntil(LASTS));

    commit(new Command.AbandonHost("r", "b", List.of()));
    byte[] none = HistoryLength.pack(List.of());
    commit(new Command.AnswerRoll("r", "a", 1, roll().number(), 500 * SECOND, false, none, true));

    assertThat(facts().clocks().breaches()).containsExactly(setUntil(500 * SECOND + 30));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBreachOfALoneClockGoesOnIfItIsSetAgainOrAHostComesBack(boolean comesBack) {
    twoAreCompared();
    commit(new Command.RetireHost("b", 2, List.of("r"), false));
    wasSet(103, true);

    if (comesBack) {
      comes("b", 2);
    } else {
      wasSet(200, false);
    }

    assertThat(facts().clocks().breaches()).containsExactly(setUntil(LASTS));
  }

  /** A host that comes later can no longer open it again. */
  @Test
  void theBreachOfALoneClockLastsUntilItsHostRetired() {
    twoAreCompared();
    commit(new Command.RetireHost("b", 2, List.of("r"), false));
    wasSet(103, true);
    wasSet(900, true);

    commit(new Command.RegisterHost("c", 3, List.of()));
    commit(new Command.RetireHost("a", 1, List.of("r"), false));
    byte[] none = HistoryLength.pack(List.of());
    commit(new Command.AnswerRoll("r", "c", 3, roll().number(), 950 * SECOND, false, none, true));
    compared("c", 3, 1_000, true, 1L);

    assertThat(facts().clocks().breachesIn(800 * SECOND, 801 * SECOND)).isNotEmpty();
  }

  @Test
  void theBreachOfAClockThatWasSetLastsBesideAHostFromBeforeVersion8() {
    comes("a", 1);
    commit(new Command.ReportClock("r", "b", List.of(1L), null, 0, null, null));

    wasSet(103, true);

    assertThat(facts().clocks().breaches()).containsExactly(setUntil(LASTS));
  }

  @Test
  void jumpsTakeBoundedRoomAndNoneIsLostOrCountedTwice() {
    for (long at = 100; at <= 50_000; at += 100) {
      var jump = new ClockJump(new Breach(at, at + 10, "set"), 3, List.of(7L));
      commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump, null));
      commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump, null));
    }

    assertThat(facts().clocks().jumps()).hasSizeLessThan(100);
    assertThat(facts().clocks().latest(0, 60_000, Clocks.Distance.SAME_HOST)).isEqualTo(61_500);
  }

  @Test
  void aNewBootDoesNotVouchForTheClockOfTheOld() {
    commit(new Command.ReportClock("r", "a", List.of(1L), null, 0, null, account(7)));
    commit(new Command.ReportClock("r", "a", List.of(2L), null, 0, null, account(8)));
    finishWith(List.of(List.of(), List.of(2L), List.of(2L)));

    assertThat(facts().clocks().breaches())
        .singleElement()
        .matches(breach -> breach.cause().contains("never compared"));
  }

  @Test
  void aClockThatIsSetBetweenTwoShippersHasAJumpAndABreach() {
    saw(Sighting.of(10 * SECOND, 0), Sighting.of(20 * SECOND, 0));
    saw(Sighting.of(31 * SECOND, SECOND));

    assertThat(facts().clocks().jumps())
        .singleElement()
        .matches(jump -> jump.sizeMicros() >= SECOND && jump.stretch().contains(25 * SECOND))
        .matches(jump -> !jump.stretch().contains(19 * SECOND));
    assertThat(facts().clocks().breaches())
        .singleElement()
        .matches(breach -> breach.contains(10 * SECOND) && breach.contains(31 * SECOND));
  }

  @Test
  void aJumpThatALaterShipperFindsInASpoolIsNotCountedAgain() {
    saw(Sighting.of(20 * SECOND, 0), Sighting.of(22 * SECOND, SECOND).asJustSet());
    Clocks before = facts().clocks();
    saw(Sighting.of(5 * SECOND, 0), Sighting.of(90 * SECOND, SECOND));

    assertThat(before.jumps()).hasSize(1);
    assertThat(facts().clocks()).isEqualTo(before);
  }

  @ParameterizedTest
  @MethodSource
  void theBreachOfAShipperThatHasGoneEndsOnceAnotherIsCalm(Command goes) {
    commit(new Command.RegisterHost("a", 1, List.of()));
    var lasting =
        new ClockAccount(
            1, List.of(7L), ClockSettings.UNKNOWN, 30, false, null, null, List.of(), false);
    commit(
        new Command.ReportClock(
            "r", "a", List.of(), new Breach(1, LASTS, "off"), 1, null, lasting));
    calmAt(100);
    assertThat(facts().clocks().breaches()).containsExactly(new Breach(1, LASTS, "off"));

    commit(goes);
    calmAt(200);

    assertThat(facts().clocks().breaches()).containsExactly(new Breach(1, 230, "off"));
  }

  static List<Command> theBreachOfAShipperThatHasGoneEndsOnceAnotherIsCalm() {
    return List.of(
        new Command.RetireHost("a", 1, List.of("r"), false),
        new Command.RegisterHost("a", 2, List.of(1L)),
        new Command.AbandonHost("r", "a", List.of()));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 600 * SECOND})
  void anIdleHostsAnswerIsDatedByTheCheckedClocks(long itsOwnMicros) {
    commit(new Command.CallRoll("r", 1, null));
    for (int call = 1; call <= 2; call++) {
      assertThat(roll().number()).isEqualTo(call);
      answer("a", call * SECOND, false);
      answer("b", call * SECOND, false);
      answer("c", itsOwnMicros + call, true);
    }
    assertThat(roll().number()).isEqualTo(2);
    assertThat(roll().throughMicros()).isEqualTo(SECOND);

    commit(new Command.CallRoll("r", 3, null));
    answer("a", 9 * SECOND, false);
    answer("b", 9 * SECOND, false);

    assertThat(roll().throughMicros()).isEqualTo(SECOND);
  }

  @Test
  void timePassesThoughOnlyIdleHostsAreLeft() {
    saw(Sighting.of(20 * SECOND, 0));
    commit(new Command.CallRoll("r", 1, null));
    HOSTS.forEach(host -> answer(host, 700 * SECOND, true));
    HOSTS.forEach(host -> answer(host, 703 * SECOND, true));

    assertThat(roll().throughMicros()).isEqualTo(23 * SECOND);
  }

  @Test
  void aBreachFromBeforeVersion8IsTakenOverAndEnded() {
    report("a", 1, 100, LASTS);

    for (long to : List.of(LASTS, 200L)) {
      commit(
          new Command.ReportClock(
              "r", "a", List.of(), new Breach(150, to, "of a"), 2, null, account(7)));
    }

    assertThat(facts().clocks().breaches()).containsExactly(new Breach(100, 200, "of a"));
  }

  @Test
  void theBreachOfAHostEndsIfItIsAbandonedOnceTheOthersAreCalm() {
    commit(new Command.RegisterHost("a", 1, List.of()));
    var lasting =
        new ClockAccount(
            1, List.of(7L), ClockSettings.UNKNOWN, 30, false, null, null, List.of(), false);
    commit(
        new Command.ReportClock(
            "r", "a", List.of(), new Breach(1, LASTS, "off"), 1, null, lasting));
    calmAt(100);

    commit(new Command.AbandonHost("r", "a", List.of()));
    assertThat(roll().silentHosts()).containsExactly("b", "c");
    answer("c", 900, true);
    assertThat(facts().clocks().breaches()).containsExactly(new Breach(1, LASTS, "off"));
    answer("b", 500, false);

    assertThat(facts().clocks().breaches()).containsExactly(new Breach(1, 530, "off"));
  }

  @Test
  void aJumpFromBeforeVersion8IsNotCountedAgain() {
    var jump = new ClockJump(new Breach(20 * SECOND, 22 * SECOND, "set"), SECOND, List.of(7L));
    commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump, null));

    saw(Sighting.of(5 * SECOND, 0), Sighting.of(90 * SECOND, SECOND));

    assertThat(facts().clocks().jumps()).containsExactly(jump);
    assertThat(facts().clocks().breaches()).isEmpty();
  }

  @Test
  void aFurtherJumpDuringTheUpgradeCounts() {
    var jump = new ClockJump(new Breach(20 * SECOND, 22 * SECOND, "set"), SECOND, List.of(7L));
    commit(new Command.ReportClock("r", "a", List.of(), null, 0, jump, null));

    saw(Sighting.of(5 * SECOND, 0), Sighting.of(90 * SECOND, 3 * SECOND));

    assertThat(facts().clocks().jumps()).anyMatch(all -> all.sizeMicros() >= 3 * SECOND);
  }

  @Test
  void idleHostsAloneAnswerForAllTheTimeThatHistoriesShow() {
    saw(Sighting.of(3 * SECOND, 0));
    commit(new Command.CallRoll("r", 1, 50 * SECOND));

    HOSTS.forEach(host -> answer(host, 700 * SECOND, true));

    assertThat(roll().throughMicros()).isGreaterThanOrEqualTo(50 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfAHostHasItsLastAnswer(boolean finished) {
    commit(new Command.CallRoll("r", 1, null));
    byte[] named = HistoryLength.pack(List.of(new HistoryLength(7, 0, 64)));
    commit(new Command.AnswerRoll("r", "a", 0, 1, 5 * SECOND, false, named, true));
    answer("b", 9 * SECOND, false);
    if (finished) {
      commit(new Command.FinishRun("r", null, List.of(), 2));
    }
    state.restore(state.saveCatalog(), () -> {});

    commit(new Command.AbandonHost("r", "a", List.of()));
    commit(new Command.AbandonHost("r", "c", List.of()));

    state.restore(state.saveCatalog(), () -> {});
    assertThat(facts().losses())
        .extracting(RunFacts.Loss::lastAnswer)
        .containsExactly(
            new RollCall(1, List.of(), 5 * SECOND, Map.of(7L, 64L)),
            new RollCall(1, List.of("c"), Long.MIN_VALUE, Map.of()));
  }

  /** Its spool and its timekeeper both have this id. */
  private void comes(String host, long id) {
    commit(new Command.RegisterHost(host, id, List.of()));
    compared(host, id, 1, false, id);
  }

  private void compared(String host, long spool, long second, boolean calm, Long... references) {
    var account =
        new ClockAccount(
            spool, List.of(spool), seenAt(second), 0, calm, Clocks.FOREVER, null, List.of(), false);
    commit(new Command.ReportClock("r", host, List.of(references), null, 0, null, account));
  }

  private void twoAreCompared() {
    comes("a", 1);
    commit(new Command.RegisterHost("b", 2, List.of()));
    compared("b", 2, 1, false, 1L);
  }

  /** Host a's clock has agreed with no other since. */
  private void wasSet(long second, boolean calm) {
    var account =
        new ClockAccount(1, List.of(1L), seenAt(second), 30, calm, null, null, List.of(), false);
    commit(new Command.ReportClock("r", "a", List.of(1L), setUntil(LASTS), 1, null, account));
  }

  private static Breach setUntil(long toMicros) {
    return new Breach(99 * SECOND, toMicros, "set");
  }

  private void rebootUncompared(long calmSecond) {
    var account =
        new ClockAccount(
            1, List.of(8L), seenAt(calmSecond), 0, true, Clocks.FOREVER, null, List.of(), false);
    commit(new Command.ReportClock("r", "a", List.of(2L), null, 0, null, account));
  }

  private static ClockSettings seenAt(long second) {
    return new ClockSettings(List.of(Sighting.of(second * SECOND, 0)));
  }

  private static Breach neverCompared(long toMicros) {
    String cause = "the clock of host \"b\" was never compared with that of host \"a\"";
    return new Breach(-Clocks.FOREVER, toMicros, cause);
  }

  private void answer(String host, long micros, boolean unchecked) {
    byte[] none = HistoryLength.pack(List.of());
    commit(new Command.AnswerRoll("r", host, 0, roll().number(), micros, unchecked, none, true));
  }

  private RollCall roll() {
    return state.run("r").rollCall();
  }

  private void calmAt(long wallMicros) {
    var settings = new ClockSettings(List.of(Sighting.of(wallMicros, 0)));
    var calm = new ClockAccount(0, List.of(8L), settings, 0, true, null, null, List.of(), false);
    commit(new Command.ReportClock("r", "b", List.of(), null, 0, null, calm));
  }

  private void saw(Sighting... sightings) {
    commit(new Command.ReportClock("r", "a", List.of(), null, 0, null, account(7, sightings)));
  }

  private static ClockAccount account(long clock, Sighting... sightings) {
    return new ClockAccount(
        0,
        List.of(clock),
        new ClockSettings(List.of(sightings)),
        0,
        false,
        null,
        null,
        List.of(),
        false);
  }

  private void finishWith(List<List<Long>> references) {
    List<Breach> before = facts().clocks().breaches();
    commit(new Command.FinishRun("r", null, List.of(), 2));
    for (int i = 0; i < HOSTS.size(); i++) {
      assertThat(facts().clocks().breaches()).isEqualTo(before);
      commit(new Command.ReportClock("r", HOSTS.get(i), references.get(i), null, 0, null, null));
      commit(new Command.ListHistories("r", HOSTS.get(i), List.of(), true));
    }
  }

  private void report(String host, long id, long from, long to) {
    commit(
        new Command.ReportClock(
            "r", host, List.of(), new Breach(from, to, "of " + host), id, null, null));
  }

  private RunFacts facts() {
    return state.run("r").facts();
  }

  /** Each command goes through the log's form, and the state through a snapshot's. */
  private void commit(Command command) {
    Command logged = Codec.decode(Codec.encode(command), Command.class);
    assertThat(state.apply(UUID.randomUUID(), logged)).isEmpty();
    byte[] saved = state.saveCatalog();
    state = new LedgerState(new MemoryTable());
    state.restore(saved, () -> {});
  }
}
