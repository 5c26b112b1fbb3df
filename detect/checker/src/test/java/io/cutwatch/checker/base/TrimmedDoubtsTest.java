package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A base keeps little of the doubts in its cut, and they still raise no false alarm. */
class TrimmedDoubtsTest extends ScriptedBases {
  private WatchSpec watch = new WatchSpec("w", "up@a AND up@b", null);

  private final ScriptedProbe a = openLive("a");
  private final ScriptedProbe b = openLive("b");
  private final ScriptedProbe server = openLive("server");
  private long now;
  private boolean committed;

  @BeforeEach
  void addTheWatch() {
    a.probe().flag("up");
    checker.addWatch(watch);
  }

  @Test
  void aPreludeDoesNotGrowWithThem() {
    missStamps(10_000);
    Base base = makeBase();

    assertThat(base.cutoff(server.id()).position()).isEqualTo(10_000);
    assertThat(base.prelude(server.id())).hasSizeLessThan(100);
    assertThat(base.prelude(b.id())).hasSizeLessThan(100);
  }

  @Test
  void anIntervalThatEndsAfterThemMatches() {
    missStamps(100);
    resumeAtABase();
    hold(a);
    hold(b);
    catchUp();

    assertThat(detections).hasSize(1);
    assertThat(checker.progress("w").gaps()).noneMatch(Gap::hasADoubt);
  }

  @Test
  void aSignalThatWasAnnouncedBeforeTheBaseStillCounts() {
    for (int i = 0; i < 1_000; i++) {
      at(a).announceSendLost().run();
    }
    at(a).announceSendLost();
    blink(a, "busy", 1);
    blink(server, "busy", 1);
    Base base = resumeAtABase();
    hold(a);
    hold(b);
    catchUp();

    assertThat(base.cutoff(a.id()).position()).isPositive();
    assertThat(base.prelude(a.id())).hasSizeLessThan(100);
    assertThat(detections).isEmpty();
    assertThat(checker.progress("w").gaps()).anyMatch(Gap::hasADoubt);
  }

  /** No time passes, so only the trimmed receives put the doubt before the ends. */
  @Test
  void soDoesOneThatOnlyTheStampsPutAfterThem() {
    server.probe().acceptLost();
    a.probe().accept(server.probe().stamp());
    b.probe().accept(server.probe().stamp());
    resumeAtABase();
    blink(a, "up", 1);
    blink(b, "up", 1);
    catchUp();

    assertThat(detections).hasSize(1);
    assertThat(checker.progress("w").gaps()).noneMatch(Gap::hasADoubt);
  }

  /** Of b's receives, the prelude has only the later one, which a has not heard of. */
  @Test
  @ExpectedToFail("a prelude keeps only the last stamp from each peer")
  void soDoesOneThatHeardOfThemByAnEarlierStampOfARelay() {
    server.probe().acceptLost();
    b.probe().accept(server.probe().stamp());
    a.probe().accept(b.probe().stamp());
    blink(server, "busy", 1);
    b.probe().accept(server.probe().stamp());
    resumeAtABase();
    blink(a, "up", 1);
    blink(b, "up", 1);
    catchUp();

    assertThat(detections).hasSize(1);
  }

  /**
   * The interval is kept, since b has not heard of its end. All that led b to the doubts is not.
   */
  @Test
  void oneThatEndedAmongThemIsAGap() {
    missStamps(50);
    hold(a);
    missStamps(50);
    resumeAtABase();
    hold(b);
    catchUp();

    assertThat(detections).isEmpty();
    assertThat(checker.progress("w").gaps())
        .filteredOn(Gap::hasADoubt)
        .map(Gap::process)
        .containsExactly("server");
  }

  @Test
  void aGapOutlivesItsIntervalsAndIsNamedByALaterDetection() {
    hold(a);
    missStamps(1);
    hold(b);
    at(a).accept(b.probe().stamp());
    blink(a, "busy", 1);
    at(b).accept(a.probe().stamp());
    assertThat(resumeAtABase().cutoff(a.id()).position()).isGreaterThanOrEqualTo(2);
    hold(a);
    hold(b);
    catchUp();

    assertThat(detections).hasSize(1);
    assertThat(detections.get(0).afterGaps()).singleElement().matches(Gap::hasADoubt);
    assertThat(checker.progress("w").gaps()).containsAll(detections.get(0).afterGaps());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "up@a AND up@b",
        "up@$x AND up@$y",
        "up@$x AND up@$y WITHIN 1s",
        "AT LEAST 2 up@*"
      })
  void aGapBetweenTheBaseAndAStoredMatchOutlivesItsChecker(String condition) {
    watch = new WatchSpec("w", condition, null);
    b.probe().flag("up");
    startAt(Base.START);
    missStamps(1);
    Base base = resumeAtABase();
    hold(a);
    missStamps(1);
    hold(b);
    at(a).accept(b.probe().stamp());
    hold(a);
    hold(b);
    at(a).flag("busy").set(true);
    at(server).flag("busy").set(true);
    catchUp();
    committed = true;

    startAt(base);
    catchUp();

    assertThat(detections.get(0).afterGaps())
        .anyMatch(Gap::hasADoubt)
        .isSubsetOf(checker.progress("w").gaps());
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return committed;
  }

  @Override
  public List<Gap> gapsOfCommitted(String watch, String instance) {
    return detections.get(0).afterGaps();
  }

  private void missStamps(int count) {
    for (int i = 0; i < count; i++) {
      at(server).acceptLost();
      b.probe().accept(server.probe().stamp());
    }
  }

  private Base resumeAtABase() {
    Base base = makeBase();
    assertThat(base.cutoff(server.id()).position()).isPositive();
    startAt(base);
    return base;
  }

  private void startAt(Base base) {
    checker = checkerAt(base);
    checker.factsChanged(
        new RunFacts(1, List.of("a", "b", "server"), false, List.of(), List.of(), List.of()));
    checker.addWatch(watch);
  }

  private void hold(ScriptedProbe process) {
    at(process).flag("up").set(true);
    at(process).flag("up").set(false);
  }

  private Probe at(ScriptedProbe process) {
    process.setWall(++now);
    return process.probe();
  }
}
