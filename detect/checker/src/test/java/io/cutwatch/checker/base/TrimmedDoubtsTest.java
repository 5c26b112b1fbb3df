package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A base keeps little of the doubts in its cut, and they still raise no false alarm. */
class TrimmedDoubtsTest extends ScriptedBases {
  private static final WatchSpec WATCH = new WatchSpec("w", "up@a AND up@b", null);

  private final ScriptedProbe a = openLive("a");
  private final ScriptedProbe b = openLive("b");
  private final ScriptedProbe server = openLive("server");
  private long now;
  private boolean committed;

  @BeforeEach
  void addTheWatch() {
    a.probe().flag("up");
    checker.addWatch(WATCH);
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

  @Test
  @ExpectedToFail(
      value = "A checker cannot tell whether a stored match lies before its base or after",
      withExceptions = AssertionError.class)
  void aGapBetweenTheBaseAndAStoredMatchOutlivesItsChecker() {
    missStamps(1);
    Base base = resumeAtABase();
    hold(a);
    missStamps(1);
    hold(b);
    at(a).accept(b.probe().stamp());
    hold(a);
    hold(b);
    catchUp();
    committed = true;

    checker = checkerAt(base);
    checker.addWatch(WATCH);
    catchUp();

    assertThat(detections.get(0).afterGaps()).isSubsetOf(checker.progress("w").gaps());
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return committed;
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
    checker = checkerAt(base);
    checker.addWatch(WATCH);
    return base;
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
