package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.history.Provenance;
import io.cutwatch.model.Arming;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes on hosts whose clocks may differ by 10 ms. */
class DifferingClocksTest {
  private static final long MS = 1_000;
  private static final long FIVE_MINUTES = 300_000 * MS;
  private static final Clocks SOUND = new Clocks(10 * MS, List.of());
  private static final Clocks BREACHED =
      new Clocks(10 * MS, List.of(new Breach(0, Long.MAX_VALUE, "host two is far off")));
  private static final List<String> FORMS =
      List.of("up@a AND up@b", "up@$x AND up@$y", "AT LEAST 2 up@*");

  private enum Verdict {
    DETECTED,
    NEVER_HELD,
    GAP,
    TAKEOVER
  }

  /** The first interval is from 100 to 200 ms, and its process ends at 300 ms. */
  @ParameterizedTest
  @CsvSource({
    "WITHIN 50ms, two, 240, DETECTED",
    "WITHIN 50ms, two, 241, GAP",
    "WITHIN 50ms, two, 260, GAP",
    "WITHIN 50ms, two, 261, NEVER_HELD",
    "WITHIN 50ms, one, 250, DETECTED",
    "WITHIN 50ms, one, 251, NEVER_HELD",
    "FOR 50ms,    two, 140, DETECTED",
    "FOR 50ms,    two, 150, GAP",
    "FOR 50ms,    two, 161, NEVER_HELD",
    "WHILE ALIVE, two, 290, DETECTED",
    "WHILE ALIVE, two, 291, TAKEOVER",
    "WHILE ALIVE, two, 310, TAKEOVER",
    "WHILE ALIVE, two, 311, NEVER_HELD",
    "WHILE ALIVE, one, 300, DETECTED",
    "WHILE ALIVE, one, 301, NEVER_HELD",
  })
  void aLimitMustBePassedOrFailedByMoreThanTheTolerance(
      String limit, String host, long startMillis, Verdict expected) {
    for (String terms : FORMS) {
      var run = new ScriptedRun(terms + " " + limit);
      assertThat(play(run, SOUND, host, startMillis * MS)).as(terms).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "two, 190, true",
    "two, 191,",
    "two, 210,",
    "two, 211, false",
    "one, 200, true",
    "one, 201, false"
  })
  void soMustAClaimOfOverlapOnTheWallClock(String host, long startMillis, @Nullable Boolean claim) {
    var run = new ScriptedRun("up@a AND up@b");

    play(run, SOUND, host, startMillis * MS);

    assertThat(run.detections).map(Detection::overlappedOnWallClock).containsExactly(claim);
  }

  @ParameterizedTest
  @CsvSource({"189, DETECTED", "191, GAP", "209, GAP", "211, NEVER_HELD"})
  void soMustSince(long sinceMillis, Verdict expected) {
    for (String terms : FORMS) {
      var run = new ScriptedRun();
      run.checker.addWatch(new WatchSpec("w", terms, sinceMillis * MS));

      assertThat(play(run, SOUND, "two", 150 * MS)).as(terms).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "two, 161, DETECTED",
    "two, 159, GAP",
    "two, 141, GAP",
    "two, 139, NEVER_HELD",
    "one, 150, DETECTED",
    "one, 149, NEVER_HELD"
  })
  void soMustTheEndOfAnArming(String host, long untilMillis, Verdict expected) {
    for (String terms : FORMS) {
      var run = new ScriptedRun();
      var ended = new Arming(1, new WatchSpec("w", terms, null), untilMillis * MS);
      run.checker.addWatch(new Assignment(ended, 0, 1));

      assertThat(play(run, SOUND, host, 150 * MS)).as(terms).isEqualTo(expected);
    }
  }

  /** Both rise at the same instant. A run in which b really was later has the same histories. */
  @Test
  void clocksThatDifferHideNoOverlap() {
    var run = new ScriptedRun("up@a AND up@b WITHIN 50ms");

    assertThat(play(run, BREACHED, "two", FIVE_MINUTES)).isEqualTo(Verdict.GAP);
    assertThat(run.conclusions.get(0).gaps())
        .map(Gap::reason)
        .allMatch(why -> why.contains("host two"));
  }

  @Test
  void aClockThatWasSetBackShortensNoOverlapOfTwoHosts() {
    for (String terms : FORMS) {
      assertThat(overlapAfterASetBack(terms, "one", BREACHED)).as(terms).isEqualTo(Verdict.GAP);
    }
  }

  @Test
  void norOneOfASingleHost() {
    for (String terms : FORMS) {
      assertThat(
              overlapAfterASetBack(terms, "two", set("two", -FIVE_MINUTES, 110 * MS, FIVE_MINUTES)))
          .as(terms)
          .isEqualTo(Verdict.GAP);
    }
  }

  /** All is on host one, with the same first interval. A clock is set by 30 ms, in 40 ms. */
  @ParameterizedTest
  @CsvSource({
    "FOR 50ms,    140, one, 150, GAP",
    "FOR 50ms,    110, one, 150, DETECTED",
    "FOR 50ms,    140, two, 150, DETECTED",
    "FOR 50ms,    140, one, 50,  DETECTED",
    "FOR 50ms,    140, one, 210, DETECTED",
    "FOR 50ms,    160, one, 150, GAP",
    "FOR 50ms,    160, two, 150, NEVER_HELD",
    "FOR 50ms,    185, one, 150, NEVER_HELD",
    "WITHIN 50ms, 260, one, 210, GAP",
    "WITHIN 50ms, 281, one, 210, NEVER_HELD",
    "WITHIN 50ms, 251, two, 210, NEVER_HELD",
    "WITHIN 50ms, 250, one, 205, GAP",
    "WITHIN 50ms, 250, two, 205, DETECTED",
    "WHILE ALIVE, 295, one, 280, GAP",
    "WHILE ALIVE, 305, one, 280, GAP",
    "WHILE ALIVE, 305, two, 280, NEVER_HELD",
  })
  void aClockThatIsSetLeavesOpenOnlyWhatItCouldChange(
      String limit, long startMillis, String setHost, long setMillis, Verdict expected) {
    Clocks clocks = set(setHost, setMillis * MS, (setMillis + 40) * MS, 30 * MS);
    for (String terms : FORMS) {
      var run = new ScriptedRun(terms + " " + limit);
      assertThat(play(run, clocks, "one", startMillis * MS)).as(terms).isEqualTo(expected);
      assertThat(run.conclusions.get(0).gaps()).allMatch(gap -> gap.reason().endsWith("was set"));
    }
  }

  private static Clocks set(String host, long fromMicros, long toMicros, long byMicros) {
    var stretch = new Breach(fromMicros, toMicros, host + " was set");
    var jump = new ClockJump(stretch, byMicros, List.of(Provenance.named(host).host()));
    return new Clocks(10 * MS, List.of(), List.of(jump));
  }

  /** Both hold for 300 ms, but b's clock is set back, so that its times stand still. */
  private static Verdict overlapAfterASetBack(String terms, String hostOfA, Clocks clocks) {
    var run = new ScriptedRun(terms + " FOR 100ms");
    ScriptedProbe a = hold(run.openLive("a", hostOfA, 0), 100 * MS, 400 * MS);
    ScriptedProbe b = hold(run.openLive("b", "two", 90 * MS), 90 * MS, 90 * MS);
    run.goBy(clocks);
    return verdictOf(run, a, b);
  }

  @ParameterizedTest
  @CsvSource({"one, GAP", "two, GAP", "three, DETECTED"})
  void aHostThatLeftUncomparedIsComparedWithNoOther(String gone, Verdict expected) {
    var clocks = new Clocks(10 * MS, List.of(), List.of(), List.of(Provenance.named(gone).host()));
    for (String terms : FORMS) {
      var run = new ScriptedRun(terms + " WITHIN 0ms");
      assertThat(play(run, clocks, "two", 150 * MS)).as(terms).isEqualTo(expected);
    }
  }

  /** It is set back by 20 s between the two intervals, which were really 70 s apart. */
  @ParameterizedTest
  @CsvSource({"one", "two"})
  void aJumpOfEitherHostLiesBetweenTheirTimes(String set) {
    var stretch = new Breach(5_000 * MS, 30_000 * MS, "set");
    var jump = new ClockJump(stretch, 20_000 * MS, List.of(Provenance.named(set).host()));
    for (String terms : FORMS) {
      var run = new ScriptedRun(terms + " WITHIN 60s");
      var clocks = new Clocks(10 * MS, List.of(), List.of(jump));
      assertThat(play(run, clocks, "two", 50_000 * MS)).as(terms).isEqualTo(Verdict.GAP);
    }
  }

  @Test
  void noTakeoverIsAssumedInABreachAndOneHostIsNotAffected() {
    String condition = "up@a AND up@b WHILE ALIVE";

    assertThat(play(new ScriptedRun(condition), BREACHED, "two", FIVE_MINUTES))
        .isEqualTo(Verdict.GAP);
    assertThat(play(new ScriptedRun(condition), BREACHED, "one", FIVE_MINUTES))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aBreachThatIsFoundLateReopensWhatTheClocksHadRuledOut() {
    var run = new ScriptedRun("up@$x AND up@$y WITHIN 50ms");
    ScriptedProbe a = hold(run.openLive("a", "one", 0), 100 * MS, 200 * MS);
    ScriptedProbe b = hold(run.openLive("b", "two", 0), FIVE_MINUTES, FIVE_MINUTES);
    run.goBy(SOUND);
    run.sight(2 * FIVE_MINUTES, a, b);

    run.goBy(BREACHED);

    assertThat(verdictOf(run, a, b)).isEqualTo(Verdict.GAP);
  }

  @Test
  void whatMessagesDecideNeedsNoClock() {
    for (boolean overlapping : List.of(true, false)) {
      var run = new ScriptedRun("up@a AND up@b WITHIN 0ms");
      ScriptedProbe a = run.openLive("a", "one", 0);
      ScriptedProbe b = run.openLive("b", "two", FIVE_MINUTES);
      run.goBy(BREACHED);
      a.probe().flag("up").set(true);
      a.probe().flag("up").set(overlapping);
      ScriptedRun.send(a, b);
      b.probe().flag("up").set(true);
      ScriptedRun.send(b, a);
      a.probe().flag("up").set(false);

      assertThat(verdictOf(run, a, b))
          .isEqualTo(overlapping ? Verdict.DETECTED : Verdict.NEVER_HELD);
    }
  }

  @ParameterizedTest
  @CsvSource({"WHILE ALIVE, false", "WHILE ALIVE, true", "WITHIN 0ms, true", "FOR 50ms, true"})
  void whatMessagesProveIsReportedWhileTheBreachLasts(String limit, boolean stayUp) {
    for (String terms : FORMS) {
      var run = new ScriptedRun(terms + " " + limit);
      ScriptedProbe a = run.openLive("a", "one", 0);
      ScriptedProbe b = run.openLive("b", "two", 0);
      run.goBy(BREACHED);
      for (long millis : new long[] {100, 200}) {
        for (ScriptedProbe each : List.of(a, b)) {
          each.setWall(millis * MS);
          each.probe().flag("up").set(true);
          each.probe().flag("at-" + millis).set(true);
        }
      }
      run.sight(250 * MS, a, b);
      assertThat(run.detections).as(terms).isEmpty();

      ScriptedRun.send(a, b);
      ScriptedRun.send(b, a);
      List.of(a, b).forEach(each -> each.probe().flag("up").set(stayUp));
      run.sight(300 * MS, a, b);

      assertThat(run.detections).as(terms).hasSize(1);
    }
  }

  @Test
  void oneGapOfTheWholeRunStandsForTheProcessesThatAreTooManyToName() {
    var run = new ScriptedRun("up[$k]@$x AND up[$k]@$y WITHIN 0ms");
    ScriptedProbe[] all = new ScriptedProbe[200];
    for (int i = 0; i < all.length; i++) {
      all[i] = run.openLive("p" + i, i % 2 == 0 ? "one" : "two", 0);
      all[i].setWall(100 * MS);
      all[i].probe().keyedFlag("up").set(i / 2, true);
      all[i].probe().keyedFlag("up").set(i / 2, false);
    }
    run.goBy(BREACHED);

    assertThat(run.conclude(all).gaps()).map(Gap::process).contains(Gap.WHOLE_RUN);
  }

  /** Whether the kill came 1 ms before the takeover or 20 ms after it, these are the records. */
  @Test
  void aStartBetweenTheLastSightingAndTheDeathIsCountedAsATakeover() {
    var run = new ScriptedRun("up@a AND up@b WHILE ALIVE");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    a.probe().flag("up").set(true);
    b.setWall(20 * MS);
    b.probe().flag("up").set(true);
    a.seal(100 * MS);

    assertThat(verdictOf(run, a, b)).isEqualTo(Verdict.TAKEOVER);
  }

  @Test
  void aSlowClockDelaysNoCountedCut() {
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe slow = run.openLive("slow", "two", 0);
    slow.probe().flag("up");
    ScriptedProbe[] holders = {run.openLive("a"), run.openLive("b")};
    run.goBy(BREACHED);
    for (ScriptedProbe holder : holders) {
      holder.setWall(FIVE_MINUTES);
      holder.probe().flag("up").set(true);
    }

    run.sight(100 * MS, slow);
    run.sight(FIVE_MINUTES + 100 * MS, holders);

    assertThat(run.detections).hasSize(1);
  }

  /** Until b's history comes, the records are those of a run that has no b. */
  @Test
  void aCountedCutIsOfTheProcessesThatHadAppeared() {
    assertThat(countedCut(false)).containsExactly("a", "b");
    assertThat(countedCut(true)).containsExactly("a", "c");
  }

  @ParameterizedTest
  @CsvSource({"true, b", "false, c"})
  void andOfThoseOnTheRosterUnlessNoHostHasStartedThem(boolean started, String second) {
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe[] all = {run.openLive("a"), run.openLive("b", "late"), run.openLive("c")};
    run.goBy(SOUND);
    run.answerRoll(0);
    for (int i = 0; i < all.length; i++) {
      all[i].setWall(1 + i);
      all[i].probe().flag("up").set(true);
    }
    run.sight(FIVE_MINUTES, all[0], all[2]);
    assertThat(run.detections).isEmpty();

    if (started) {
      run.sight(FIVE_MINUTES, all);
    } else {
      run.answerRoll(FIVE_MINUTES, all[0], all[2]);
    }

    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .containsExactly("a", second);
  }

  private static List<String> countedCut(boolean secondIsLate) {
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe[] all = {run.openLive("a"), run.openLive("b"), run.openLive("c")};
    for (int i = 0; i < all.length; i++) {
      all[i].setWall(1 + i);
      all[i].probe().flag("up").set(true);
    }
    if (secondIsLate) {
      run.sight(10, all[0], all[2]);
    }
    run.sight(20, all);
    assertThat(run.detections).hasSize(1);
    return run.detections.get(0).cut().stream().map(CutEntry::process).toList();
  }

  private static Verdict play(ScriptedRun run, Clocks clocks, String host, long startMicros) {
    ScriptedProbe a = hold(run.openLive("a", "one", 0), 100 * MS, 200 * MS);
    a.setWall(300 * MS);
    ScriptedProbe b = hold(run.openLive("b", host, 0), startMicros, startMicros + 900 * MS);
    run.goBy(clocks);
    return verdictOf(run, a, b);
  }

  private static ScriptedProbe hold(ScriptedProbe process, long fromMicros, long toMicros) {
    process.setWall(fromMicros);
    process.probe().flag("up").set(true);
    process.setWall(toMicros);
    process.probe().flag("up").set(false);
    return process;
  }

  private static Verdict verdictOf(ScriptedRun run, ScriptedProbe... all) {
    Conclusion end = run.conclude(all);
    if (!run.detections.isEmpty()) {
      return Verdict.DETECTED;
    }
    if (!end.gaps().isEmpty()) {
      assertThat(end.gaps()).allMatch(Gap::blamesClocks);
      return Verdict.GAP;
    }
    return end.takeovers() == 1 ? Verdict.TAKEOVER : Verdict.NEVER_HELD;
  }
}
