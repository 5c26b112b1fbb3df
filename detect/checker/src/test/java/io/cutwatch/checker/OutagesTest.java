package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live primary is killed after 100 s. A standby lives on, and so does a client. */
class OutagesTest {
  private static final long SECOND = 1_000_000;
  private static final long KILLED = 100 * SECOND;
  private static final List<String> CONDITIONS =
      List.of(
          "ALL NOT primary@db-* FOR 30s",
          "NOT primary@db-1 AND NOT primary@db-2 FOR 30s",
          "AT LEAST 2 NOT primary@db-* FOR 30s",
          "waits[$k]@$c AND ALL NOT owns[$k]@db-* FOR 30s");

  private final ScriptedRun run = new ScriptedRun(1 << 20, CONDITIONS.toArray(String[]::new));
  private final ScriptedProbe primary = run.openLive("db-1");
  private final ScriptedProbe standby = run.openLive("db-2", "second", 0);
  private final ScriptedProbe client = run.openLive("client", "third", 0);

  OutagesTest() {
    run.goBy(new Clocks(10_000, List.of()));
    lead(primary, SECOND);
    client.probe().keyedFlag("waits").set("7", true);
    primary.setWall(KILLED);
    primary.seal(KILLED + SECOND / 10);
  }

  @Test
  void anOutageIsReportedWhileItLasts() {
    run.sight(KILLED + 29 * SECOND, primary, standby, client);
    assertThat(run.detections).isEmpty();

    run.sight(KILLED + 31 * SECOND, primary, standby, client);

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
    assertThat(entriesOf("db-1"))
        .allMatch(entry -> entry.interval() == 2 && entry.startMicros() == KILLED + SECOND / 10);
  }

  @ParameterizedTest
  @CsvSource({"50000, 0", "100000, 1"})
  void oneThatBeginsAtADeathBelongsToTheArmingInWhichThatWasFound(long rearmedAfter, int earlier) {
    long rearmed = KILLED + rearmedAfter;
    for (String condition : CONDITIONS) {
      String name = "w" + CONDITIONS.indexOf(condition);
      Stream.of(
              new Arming(1, new WatchSpec(name, condition, null), rearmed),
              new Arming(2, new WatchSpec(name, condition, rearmed), null))
          .forEach(arming -> run.checker.addWatch(new Assignment(arming, 0, 1)));
    }

    run.sight(KILLED + 31 * SECOND, primary, standby, client);

    assertThat(run.checker.progress())
        .allSatisfy(each -> assertThat(each.gaps()).noneMatch(Gap::lost));
    assertThat(run.detections).hasSize((2 + earlier) * CONDITIONS.size());
  }

  @Test
  void anExplanationEndsAnOutageThatBeganAtADeathAtTheNextRaise() {
    run.sight(KILLED + 31 * SECOND, primary, standby, client);
    primary.setWall(KILLED + 40 * SECOND);
    primary.restart();
    lead(primary, KILLED + 41 * SECOND);
    run.sight(KILLED + 50 * SECOND, primary, standby, client);

    assertThat(explainedEntriesOf("db-1"))
        .hasSameSizeAs(CONDITIONS)
        .allMatch(entry -> !entry.open() && entry.endMicros() == KILLED + 41 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"db-1", "db-2"})
  void orWhenAnotherProcessOfItsNameLeads(String name) {
    run.sight(KILLED + 31 * SECOND, primary, standby, client);
    ScriptedProbe namesake = run.openLive(name, "fourth", KILLED + 40 * SECOND);
    lead(namesake, KILLED + 41 * SECOND);
    run.sight(KILLED + 50 * SECOND, primary, standby, client, namesake);

    assertThat(explainedEntriesOf(name))
        .hasSameSizeAs(CONDITIONS)
        .allMatch(entry -> entry.endMicros() == KILLED + 41 * SECOND);
  }

  private List<CutEntry> explainedEntriesOf(String process) {
    List<CutEntry> entries = new ArrayList<>();
    for (int i = 0; i < CONDITIONS.size(); i++) {
      Detection found = run.detections.get(i);
      var inquiry = run.checker.explain(found, found.watch(), List.of());
      while (inquiry.step()) {
        run.settle();
      }
      entries.addAll(inquiry.answer().detection().cut());
    }
    return entries.stream().filter(entry -> entry.process().equals(process)).toList();
  }

  @Test
  void anExplanationKeepsTheOutagesEnd() {
    run.sight(KILLED + 31 * SECOND, primary, standby, client);
    var found = run.detections.get(0);

    var inquiry = run.checker.explain(found, found.watch(), List.of());
    while (inquiry.step()) {
      run.settle();
    }

    assertThat(inquiry.answer().detection().cut()).containsAll(entriesOf("db-1").subList(0, 1));
    assertThat(inquiry.answer().excerpt().lanes().get(0).interval().start().what())
        .isEqualTo("went down");
  }

  @Test
  void itWaitsForAHostOnWhichTheProcessMayHaveRestarted() {
    run.ship(primary);
    run.sight(KILLED + 60 * SECOND, standby, client);
    assertThat(run.detections).isEmpty();

    primary.setWall(KILLED + 5 * SECOND);
    primary.restart();
    lead(primary, KILLED + 6 * SECOND);

    assertNeverHeld(KILLED + 60 * SECOND, primary);
  }

  @Test
  void itWaitsUntilEveryHostHasAnsweredTheRollCall() {
    run.answerRoll(KILLED);
    run.sight(KILLED + 31 * SECOND, primary, standby, client);
    assertThat(run.detections).isEmpty();
    assertThat(run.checker.wantsRollCall()).isTrue();
    assertThat(run.checker.latestWallMicros()).isEqualTo(KILLED + 31 * SECOND);

    run.checker.rollIsNow(new RollCall(2, List.of("fourth"), KILLED, Map.of()));
    run.settle();
    assertThat(run.checker.progress()).allMatch(each -> each.waitingFor().contains("fourth"));

    run.answerRoll(KILLED + 31 * SECOND);
    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
    assertThat(run.checker.wantsRollCall()).isFalse();
  }

  @Test
  void whileAllProcessesLiveARollCallJustAfterItsLengthIsEnough() {
    restartAndStepDown();
    long due = KILLED + 31 * SECOND;
    run.answerRoll(due - 1);
    run.sight(due + SECOND / 10, primary, standby, client);
    assertThat(run.detections).isEmpty();

    run.answerRoll(due + SECOND / 10);
    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void aProcessThatHasEndedGetsLongerToShowARestart() {
    run.answerRoll(KILLED + 31 * SECOND);
    run.sight(KILLED + 30 * SECOND + SECOND / 4, primary, standby, client);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aRestartOnAHostThatHasYetToShipAnythingEndsIt() {
    ScriptedProbe namesake = run.openLive("db-1", "fourth", KILLED + 20 * SECOND);
    lead(namesake, KILLED + 25 * SECOND);
    run.answerRoll(KILLED);
    run.sight(KILLED + 60 * SECOND, primary, standby, client);
    run.answerRoll(KILLED + 60 * SECOND, namesake);

    assertNeverHeld(KILLED + 90 * SECOND, namesake);
  }

  /** For a minute only a driver lives, which is not on the roster. Then the primary is back. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timeCountsInWhichOnlyAProcessOfASilentHostLived(boolean hostIsKnown) {
    var alone =
        new ScriptedRun("ALL NOT primary@db-* FOR 30s", "AT LEAST 1 NOT primary@db-* FOR 30s");
    ScriptedProbe db = alone.openLive("db-1");
    alone.goBy(new Clocks(10_000, List.of()));
    ScriptedProbe driver = alone.openLive("driver", "second", 0);
    lead(db, SECOND);
    db.setWall(KILLED);
    db.seal();
    db.setWall(KILLED + 60 * SECOND);
    db.restart();
    lead(db, KILLED + 61 * SECOND);
    alone.answerRoll(hostIsKnown ? KILLED : KILLED + 90 * SECOND);
    alone.sight(KILLED + 90 * SECOND, db);
    assertThat(alone.detections).isEmpty();

    alone.answerRoll(KILLED + 90 * SECOND, driver);
    alone.sight(KILLED + 90 * SECOND, driver);

    assertThat(alone.detections).hasSize(2);
  }

  @Test
  void aHostThatWasAbandonedLeavesAGap() {
    ScriptedProbe away = run.openLive("other", "fourth", 0);
    run.sight(KILLED, away);
    run.sight(KILLED + 31 * SECOND, primary, standby, client);
    assertThat(run.detections).as("a namesake may lead there").isEmpty();

    assertGapAfter(new RunFacts.Loss(null, Gap.WHOLE_RUN, "host fourth was abandoned"));
  }

  @Test
  void soDoesOneOnWhichItMayHaveLedBeforeItCameBack() {
    primary.setWall(KILLED + 31 * SECOND);
    primary.restart();
    lead(primary, KILLED + 31 * SECOND);
    var abandoned = new RunFacts.Loss(null, Gap.WHOLE_RUN, "host fourth was abandoned");
    lose(abandoned);
    run.sight(KILLED + 40 * SECOND, primary, standby, client);

    assertGapAfter(abandoned);
  }

  @Test
  void soDoesOneOnWhichANamesakeOfALivingProcessMayHaveLed() {
    assertGapAfter(stepDownBesideAnAbandonedHost(null));
  }

  @Test
  void soDoesOneThatLastAnsweredDuringTheOutage() {
    assertGapAfter(stepDownBesideAnAbandonedHost(answer(KILLED + 30 * SECOND, Map.of())));
  }

  @Test
  void anAbandonedHostHidesNoOutageFromBeforeItsLastAnswer() {
    stepDownBesideAnAbandonedHost(answer(KILLED + 35 * SECOND, Map.of()));

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void notEvenOneOfAProcessThatWasDown() {
    lose(RunFacts.Loss.ofHost("abandoned", answer(KILLED + 31 * SECOND, Map.of())));

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @ParameterizedTest
  @CsvSource({"db-1, 0", "other, 4"})
  void itWaitsForAHistoryThatAnAbandonedHostHadNamed(String name, int detections) {
    ScriptedProbe named = run.openLive(name, "fourth", KILLED);
    lead(named, KILLED + SECOND);
    stepDownBesideAnAbandonedHost(
        answer(KILLED + 35 * SECOND, Map.of(named.id(), (long) named.length())));
    assertThat(run.detections).isEmpty();

    run.sight(KILLED + 41 * SECOND, named);

    assertThat(run.detections).hasSize(detections);
  }

  @Test
  void oneThatNeverArrivesIsAGapAtTheFinish() {
    var abandoned = stepDownBesideAnAbandonedHost(answer(KILLED + 35 * SECOND, Map.of(99L, 64L)));

    Stream.of(primary, standby, client).forEach(each -> each.setWall(KILLED + 40 * SECOND));
    run.finish(List.of(abandoned), primary, standby, client);
    run.ship(primary, standby, client);
    run.settle();

    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions)
        .hasSameSizeAs(CONDITIONS)
        .allMatch(each -> each.gaps().toString().contains("an outage depends"));
  }

  private static RollCall answer(long throughMicros, Map<Long, Long> named) {
    return new RollCall(1, List.of(), throughMicros, named);
  }

  private void restartAndStepDown() {
    primary.setWall(KILLED + SECOND);
    primary.restart();
    lead(primary, KILLED + SECOND);
    primary.probe().flag("primary").set(false);
    primary.probe().keyedFlag("owns").set("7", false);
  }

  private RunFacts.Loss stepDownBesideAnAbandonedHost(@Nullable RollCall lastAnswer) {
    restartAndStepDown();
    var abandoned = RunFacts.Loss.ofHost("host fourth was abandoned", lastAnswer);
    lose(abandoned);
    run.sight(KILLED + 40 * SECOND, primary, standby, client);
    return abandoned;
  }

  /** The first is the primary's own history, and the second one that never arrived. */
  @ParameterizedTest
  @ValueSource(longs = {1, 99})
  void soDoesLostHistoryOfThatName(long history) {
    run.sight(KILLED + SECOND, primary, standby, client);

    assertGapAfter(new RunFacts.Loss(history, "db-1", "its host rebooted"));
  }

  @Test
  void lostHistoryOfAnotherNameHidesNoOutage() {
    lose(new RunFacts.Loss(99L, "other", "its host rebooted"));

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  private void assertGapAfter(RunFacts.Loss loss) {
    lose(loss);

    assertThat(run.detections).isEmpty();
    assertThat(run.checker.progress())
        .allSatisfy(
            each ->
                assertThat(each.gaps())
                    .anyMatch(gap -> gap.reason().contains("an outage depends")));
  }

  private void lose(RunFacts.Loss loss) {
    List<String> roster = List.of("db-1", "db-2", "client", "other");
    var ended = new RunFacts.Listed(primary.id(), "db-1", primary.length(), 0);
    run.checker.factsChanged(
        new RunFacts(2, roster, false, List.of(), List.of(ended), List.of(loss), run.clocks));
    run.ship(primary);
    run.sight(KILLED + 31 * SECOND, standby, client);
  }

  @Test
  void aDoubtAfterTheDeathDoesNotHoldItUp() {
    lead(standby, KILLED + SECOND);
    standby.probe().acceptLost();
    standby.probe().flag("primary").set(false);
    standby.probe().keyedFlag("owns").set("7", false);

    run.sight(KILLED + 32 * SECOND, primary, standby, client);

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void itGoesOnAcrossRestartsThatDoNotLead() {
    for (long second = 10; second <= 40; second += 10) {
      primary.setWall(KILLED + second * SECOND);
      primary.restart();
      primary.seal();
    }

    run.sight(KILLED + 41 * SECOND, primary, standby, client);

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
    assertThat(entriesOf("db-1")).allMatch(entry -> entry.startMicros() == KILLED + SECOND / 10);
  }

  @Test
  void aNamesakeThatLeadsInTimeEndsIt() {
    ScriptedProbe namesake = run.openLive("db-1", "fourth", KILLED + 20 * SECOND);
    lead(namesake, KILLED + 25 * SECOND);

    assertNeverHeld(KILLED + 90 * SECOND, namesake);
  }

  @Test
  void itGoesOnInANamesakeThatDoesNot() {
    ScriptedProbe namesake = run.openLive("db-1", "fourth", KILLED + 20 * SECOND);
    lead(namesake, KILLED + 35 * SECOND);

    run.sight(KILLED + 36 * SECOND, primary, standby, client, namesake);

    assertThat(run.detections).hasSameSizeAs(CONDITIONS);
  }

  @Test
  void oneNameThatIsDownCountsOnce() {
    lead(standby, KILLED);
    ScriptedProbe namesake = run.openLive("db-1", "fourth", KILLED + 40 * SECOND);
    lead(namesake, KILLED + 45 * SECOND);

    assertNeverHeld(KILLED + 90 * SECOND, namesake);
  }

  @Test
  void timeInWhichNoProcessLivesDoesNotCount() {
    for (ScriptedProbe other : List.of(standby, client)) {
      other.setWall(KILLED + 10 * SECOND);
      other.seal();
    }
    standby.setWall(KILLED + 500 * SECOND);
    standby.restart();
    run.sight(KILLED + 515 * SECOND, primary, standby, client);
    assertThat(run.detections).isEmpty();

    run.sight(KILLED + 522 * SECOND, primary, standby, client);

    assertThat(run.detections).as("all but the one with the dead client").hasSize(3);
  }

  @Test
  void oneThatDependsOnWhenThePrimaryDiedIsAGap() {
    lead(standby, KILLED + 30 * SECOND + SECOND / 20);

    finish(KILLED + 90 * SECOND);

    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions)
        .allSatisfy(end -> assertThat(end.gaps()).map(Gap::process).containsExactly("db-1"));
  }

  /** The primary restarts after a minute, and two seconds later the other takes over. */
  @ParameterizedTest
  @CsvSource({"0, 1", "60, 0"})
  void inATraceALifeEndsAtItsLastTimeBeforeARestart(long lastSeenSeconds, int detections) {
    var trace = new ScriptedRun(CONDITIONS.get(0));
    ScriptedProbe first = trace.open("db-1");
    ScriptedProbe second = trace.open("db-2");
    lead(first, 0);
    first.setWall(lastSeenSeconds * SECOND);
    first.markAlive();
    first.setWall(60 * SECOND);
    first.restart();
    lead(second, 62 * SECOND);
    List.of(first, second).forEach(process -> process.setWall(660 * SECOND));

    assertThat(trace.conclude(first, second).gaps()).isEmpty();
    assertThat(trace.detections).hasSize(detections);
  }

  /** Beside db-1, the count for db-3 begins at 5 s. Only beside db-2 does it begin at 0. */
  @Test
  void aCountedOutageRunsFromTheFirstOpeningInItsOwnCut() {
    var counting = new ScriptedRun("AT LEAST 2 NOT primary@db-* FOR 10s");
    ScriptedProbe third = counting.openLive("db-3", "host", 5 * SECOND);
    ScriptedProbe first = counting.openLive("db-1", "host", 5 * SECOND);
    ScriptedProbe second = counting.openLive("db-2", "host", 0);
    lead(first, 8 * SECOND);
    lead(third, 12 * SECOND);
    List.of(first, second, third).forEach(process -> process.setWall(KILLED));

    assertThat(counting.conclude(third, first, second).gaps()).isEmpty();
    assertThat(counting.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .containsExactly("db-2", "db-3");
  }

  @Test
  void whileAliveTurnsItOff() {
    var alive = new ScriptedRun("NOT primary@a AND NOT primary@b FOR 30s WHILE ALIVE");
    ScriptedProbe gone = alive.openLive("a");
    ScriptedProbe staying = alive.openLive("b");
    gone.probe().flag("primary");
    staying.setWall(KILLED);

    assertThat(alive.conclude(gone, staying).gaps()).isEmpty();
    assertThat(alive.detections).isEmpty();
  }

  private static void lead(ScriptedProbe process, long wallMicros) {
    process.setWall(wallMicros);
    process.probe().flag("primary").set(true);
    process.probe().keyedFlag("owns").set("7", true);
  }

  private List<CutEntry> entriesOf(String process) {
    return run.detections.stream()
        .flatMap(found -> found.cut().stream())
        .filter(entry -> entry.process().equals(process))
        .toList();
  }

  private void assertNeverHeld(long endMicros, ScriptedProbe leader) {
    run.sight(endMicros, primary, standby, client, leader);
    finish(endMicros, leader);
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions).allMatch(end -> end.gaps().isEmpty());
  }

  private void finish(long endMicros, ScriptedProbe... more) {
    ScriptedProbe[] all =
        Stream.concat(Stream.of(primary, standby, client), Stream.of(more))
            .distinct()
            .toArray(ScriptedProbe[]::new);
    Stream.of(all).forEach(process -> process.setWall(endMicros));
    run.finish(List.of(), all);
    run.ship(all);
    run.settle();
    assertThat(run.conclusions).hasSameSizeAs(CONDITIONS);
  }

  /** Going back through every life for each interval would take days here. */
  @ParameterizedTest
  @ValueSource(longs = {2 * SECOND, 100 * SECOND})
  void manyRestartsAreCheckedToTheEnd(long periodMicros) {
    var trace = new ScriptedRun(16 << 20, CONDITIONS.get(0));
    ScriptedProbe first = trace.open("db-1");
    ScriptedProbe second = trace.open("db-2");
    for (long wall = 0; wall < 10_000 * periodMicros; wall += periodMicros) {
      lead(first, wall);
      for (ScriptedProbe each : List.of(first, second)) {
        each.setWall(wall + SECOND);
        each.markAlive();
        each.setWall(wall + periodMicros);
        each.restart();
      }
    }

    assertThat(trace.conclude(first, second).gaps()).isEmpty();
    assertThat(trace.detections).isEmpty();
  }

  @Test
  void oneThatRunsFromTheStartAcrossARestartOverlapped() {
    var trace = new ScriptedRun("NOT primary@db FOR 30s");
    ScriptedProbe db = trace.open("db");
    db.probe().flag("primary");
    db.setWall(20 * SECOND);
    db.markAlive();
    db.restart();
    db.setWall(KILLED);

    assertThat(trace.conclude(db).gaps()).isEmpty();
    assertThat(trace.detections).map(Detection::overlappedOnWallClock).containsExactly(true);
  }
}
