package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** For an outage, a name has a flag while any living process of that name has it. */
class NamesakeOutagesTest {
  static final String[] CONDITIONS = {
    "ALL NOT primary@db-* AND testing[7]@driver FOR 5s",
    "ALL NOT owns[$k]@db-* AND testing[$k]@driver FOR 5s",
    "ALL NOT lease@db-* > 0 AND testing[7]@driver FOR 5s",
    "AT LEAST 2 NOT primary@db-* AND testing[7]@driver FOR 5s",
    "AT MOST 0 primary@db-* AND testing[7]@driver FOR 5s",
    "ALL NOT primary@db-* AND AT LEAST 1 HOLDS testing[7]@* FOR 5s",
  };
  private static final long SECOND = 1_000_000;

  private ScriptedRun run;
  private ScriptedProbe first;
  private ScriptedProbe other;
  private ScriptedProbe driver;

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void aStandbyBesideThePrimaryIsNoOutage(String condition) {
    begin(condition);
    ScriptedProbe standby = namesake(10);
    run.sight(50 * SECOND, standby, other, driver);
    run.sight(50 * SECOND, first);

    assertThat(finish(standby)).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void norAreMoreOfThemThanHaveInstancesOfTheirOwn(String condition) {
    begin(condition);

    assertThat(finish(Stream.generate(() -> namesake(10)).limit(70).toArray(ScriptedProbe[]::new)))
        .isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void aPrimaryThatStepsDownWaitsForTheHostOfItsSuccessor(String condition) {
    begin(condition);
    ScriptedProbe successor = namesake(10);
    lead(first, 20 * SECOND, false);
    lead(successor, 21 * SECOND, true);
    run.answerRoll(5 * SECOND);
    run.sight(50 * SECOND, first, other, driver);
    run.answerRoll(50 * SECOND, successor);
    run.sight(50 * SECOND, successor);

    assertThat(finish(successor)).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void anOutageGoesOnThroughLivesThatOverlap(String condition) {
    begin(condition);
    lead(first, 20 * SECOND, false);
    ScriptedProbe successor = namesake(22);
    first.setWall(24 * SECOND);
    first.probe().close();
    lead(successor, 26 * SECOND, true);

    assertThat(finish(successor)).isEmpty();
    assertOneOutage(20 * SECOND, 26 * SECOND);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void itGoesOnAsAProcessMovesAwayAndBack(String condition) {
    begin(condition);
    lead(other, 2 * SECOND, true);
    lead(first, 3 * SECOND, false);
    lead(other, 20 * SECOND, false);
    first.setWall(21 * SECOND);
    first.seal();
    ScriptedProbe moved = namesake(22);
    moved.setWall(23 * SECOND);
    moved.probe().close();
    first.setWall(24 * SECOND);
    first.restart();
    lead(first, 26 * SECOND, true);

    assertThat(finish(moved)).isEmpty();
    assertOneOutage(3 * SECOND, 26 * SECOND);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void twoThatLetGoAtOnceBeginOneOutage(String condition) {
    begin(condition);
    ScriptedProbe second = namesake(10);
    lead(second, 11 * SECOND, true);
    lead(first, 20 * SECOND, false);
    lead(second, 20 * SECOND, false);

    assertThat(finish(second)).isEmpty();
    assertOneOutage(20 * SECOND, 100 * SECOND);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void aSuccessorThatLeadsBeforeALongUnseenDeathIsFoundLeavesAGap(String condition) {
    begin(condition);
    first.setWall(20 * SECOND);
    first.seal(60 * SECOND);
    ScriptedProbe successor = namesake(10);
    lead(successor, 50 * SECOND, true);

    assertThat(finish(successor)).map(Gap::process).containsExactly("db-1");
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aCountTakesANameOnce() {
    begin("AT LEAST 2 NOT primary@db-* AND testing[7]@driver FOR 5s");

    assertThat(finish(run.openLive("db-2", "host", 10 * SECOND))).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @Test
  void soACountAboveTheNamesDoesNotPass() {
    begin("AT LEAST 3 NOT primary@db-* FOR 5s");

    assertThat(finish(namesake(10)))
        .map(Gap::reason)
        .singleElement()
        .asString()
        .contains("can never hold");
  }

  @Test
  void aProcessThatARebootKilledHidesNoLaterOutage() {
    ScriptedProbe successor = reboot(8 * SECOND);
    lead(successor, 11 * SECOND, true);
    lead(successor, 20 * SECOND, false);
    run.sight(50 * SECOND, successor, other, driver);

    assertThat(startsOfOutages()).containsExactly(20 * SECOND);
  }

  @Test
  void norOneThatNoneOfItsSuccessorsEnds() {
    ScriptedProbe successor = reboot(8 * SECOND);
    ScriptedProbe child = namesake(11);
    run.sight(50 * SECOND, successor, child, other, driver);

    assertThat(startsOfOutages()).containsExactly(8 * SECOND + 10_000);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void norOneWhoseSuccessorOpenedBeforeTheNewBoot(String condition) {
    begin(condition);
    run.sight(5 * SECOND, first);
    ScriptedProbe successor = namesake(10);
    ScriptedProbe standby = namesake(11);
    run.sight(19 * SECOND, successor, standby, other, driver);
    loseFirst(20 * SECOND);
    run.sight(50 * SECOND, successor, standby, other, driver);

    assertThat(startsOfOutages()).containsExactly(20 * SECOND + 10_000);
  }

  @Test
  void butThatSuccessorMayEndIt() {
    ScriptedProbe successor = reboot(20 * SECOND);
    lead(successor, 15 * SECOND, true);
    run.sight(50 * SECOND, successor, namesake(16), other, driver);

    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void theOutageAfterARebootBelongsToTheArmingOfTheNewBoot(String condition) {
    rearmBeforeTheSuccessorOpens(condition, 30 * SECOND);

    assertThat(run.detections).extracting(Detection::watch).containsExactly("earlier");
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void andNotToOneThatHadEnded(String condition) {
    rearmBeforeTheSuccessorOpens(condition, 15 * SECOND);

    assertThat(run.detections).isEmpty();
  }

  private void rearmBeforeTheSuccessorOpens(String condition, long rearmedMicros) {
    begin("never@driver");
    var earlier = new Arming(9, new WatchSpec("earlier", condition, null), rearmedMicros);
    run.checker.addWatch(new Assignment(earlier, 0, 1));
    run.sight(5 * SECOND, first);
    loseFirst(20 * SECOND);
    for (long second = 25; second < 45; second++) {
      run.sight(second * SECOND, other, driver);
    }
    ScriptedProbe successor = namesake(45);
    lead(successor, 46 * SECOND, true);
    run.sight(50 * SECOND, successor, other, driver);
  }

  @Test
  void aCountTakesTheSuccessorsOfARebootOnce() {
    begin("AT LEAST 3 NOT primary@db-* FOR 5s");
    run.sight(5 * SECOND, first);
    loseFirst(20 * SECOND);
    run.sight(50 * SECOND, namesake(10), namesake(11), namesake(30), other, driver);

    assertThat(run.detections).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a history that ends in a loss has no interval that starts at its death",
      withExceptions = AssertionError.class)
  void aRebootHidesNoOutageOfANameThatNeverReturns() {
    begin(CONDITIONS[0]);
    run.sight(5 * SECOND, first);
    loseFirst(20 * SECOND);
    run.sight(50 * SECOND, other, driver);

    assertThat(run.detections).hasSize(1);
  }

  @Test
  void theTimeBeforeTheRebootIsNoPartOfAnOutage() {
    ScriptedProbe successor = reboot(8 * SECOND);
    lead(successor, 12 * SECOND, true);
    run.sight(50 * SECOND, successor, other, driver);

    assertThat(run.detections).isEmpty();
  }

  @Test
  void aLostProcessThatMayLiveOnLeavesNoOutage() {
    ScriptedProbe successor = reboot(null);
    lead(successor, 11 * SECOND, true);
    lead(successor, 20 * SECOND, false);
    run.sight(50 * SECOND, successor, other, driver);

    assertThat(run.detections).isEmpty();
  }

  @Test
  void theTimeBeforeAFailoverFromAnAbandonedHostIsNoOutage() {
    run = new ScriptedRun("ALL NOT primary@db-* AND testing[7]@driver FOR 5s");
    driver = run.openLive("driver");
    ScriptedProbe successor = namesake(10);
    driver.probe().keyedFlag("testing").set(7, true);
    lead(successor, 11 * SECOND, true);
    var abandoned = List.of(RunFacts.Loss.ofHost("abandoned", null));
    run.checker.factsChanged(
        new RunFacts(2, List.of("db-1", "driver"), false, List.of(), List.of(), abandoned));

    run.sight(50 * SECOND, successor, driver);

    assertThat(run.detections).isEmpty();
    assertThat(run.checker.progress().get(0).gaps())
        .anyMatch(gap -> gap.reason().contains("an outage depends"));
  }

  private List<Long> startsOfOutages() {
    return run.detections.stream()
        .flatMap(detection -> detection.cut().stream())
        .filter(entry -> entry.process().equals("db-1"))
        .map(entry -> entry.startMicros())
        .toList();
  }

  /** Returns the successor of the first process. */
  private ScriptedProbe reboot(Long bootMicros) {
    begin(CONDITIONS[0]);
    run.sight(5 * SECOND, first);
    loseFirst(bootMicros);
    return namesake(10);
  }

  private void loseFirst(Long bootMicros) {
    var loss = new RunFacts.Loss(first.id(), "db-1", "its host rebooted", bootMicros);
    run.checker.factsChanged(
        new RunFacts(
            2,
            List.of("db-1", "db-2", "driver"),
            false,
            List.of(),
            List.of(),
            List.of(loss),
            run.clocks));
  }

  private void begin(String condition) {
    run = new ScriptedRun(1 << 20, condition);
    first = run.openLive("db-1");
    other = run.openLive("db-2");
    driver = run.openLive("driver");
    run.goBy(new Clocks(10_000, List.of()));
    lead(first, SECOND, true);
    driver.probe().keyedFlag("testing").set(7, true);
  }

  private ScriptedProbe namesake(long openedSeconds) {
    return run.openLive("db-1", "second", openedSeconds * SECOND);
  }

  private static void lead(ScriptedProbe process, long wallMicros, boolean leads) {
    process.setWall(wallMicros);
    process.probe().flag("primary").set(leads);
    process.probe().keyedFlag("owns").set(7, leads);
    process.probe().gauge("lease").set(leads ? 1 : 0);
  }

  private List<Gap> finish(ScriptedProbe... more) {
    ScriptedProbe[] all =
        Stream.concat(Stream.of(first, other, driver), Stream.of(more))
            .toArray(ScriptedProbe[]::new);
    Stream.of(all).forEach(process -> process.setWall(100 * SECOND));
    return run.conclude(all).gaps();
  }

  private void assertOneOutage(long fromMicros, long toMicros) {
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .filteredOn(entry -> entry.processName().equals("db-1"))
        .singleElement()
        .returns(fromMicros, CutEntry::startMicros)
        .returns(toMicros, CutEntry::endMicros);
  }
}
