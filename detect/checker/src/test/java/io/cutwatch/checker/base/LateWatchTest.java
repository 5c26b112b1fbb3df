package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A run is not trimmed while it has a watch that its newest base was made without. */
class LateWatchTest implements Findings {
  private static final String CONDITION = "lock[$k]@$x AND lock[$k]@$y";

  private final ScriptedProbe a = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final ScriptedProbe b = ScriptedProbe.open("run", "b", 2, StampKind.DIRECT, 0);
  private final ScriptedProbe idle = ScriptedProbe.open("run", "idle", 3, StampKind.DIRECT, 0);
  private final Map<Long, byte[]> histories = new HashMap<>();
  private final Map<Long, Long> lengths = new HashMap<>();
  private final Checker checker =
      Checker.at(
          Base.START, new Checker.Resources(this::read, new MemoryPageFile(), 32 << 20), this);
  private long nowNanos;

  @Test
  void aBaseCanFollowWhenEveryWatchIsLateAndAProcessIsIdle() {
    idle.probe().flag("other").set(true);
    checker.addWatch(new WatchSpec("first", CONDITION, null));
    Base newest = MemoryBase.START.next(goOnAndCut(), Map.of("first", 0L)).base();
    checker.rebase(new KeptBases(Base.START, newest));

    checker.removeWatch("first");
    checker.addWatch(new WatchSpec("late", CONDITION, null));
    BaseMaker maker = goOnAndCut();

    assertThat(maker.advances()).isTrue();
    assertThat(maker.reaches(newest)).isTrue();
  }

  @Test
  void aBaseCanFollowThoughALateWatchNeedsAnIntervalInTheNewestCut() {
    List.of(a, b).forEach(probe -> probe.probe().flag("other"));
    idle.probe().flag("other").set(true);
    idle.probe().flag("other").set(false);
    idle.probe().close();
    checker.addWatch(new WatchSpec("first", CONDITION, null));
    Base newest = MemoryBase.START.next(goOnAndCut(), Map.of("first", 0L)).base();
    checker.rebase(new KeptBases(Base.START, newest));

    checker.addWatch(new WatchSpec("late", "other@$x AND other@$y", null));

    Needs needs = goOnAndSurvey();
    assertThat(needs.sparesAllButEnded(newest)).isTrue();
    var again =
        new BaseMaker(Base.START, this::read, newest.offsets(), RunFacts.NONE, List.of(needs));
    Base next = MemoryBase.START.next(2, again, Map.of("first", 0L, "late", 0L)).base();
    assertThat(next.cutoff(idle.id()).position()).isLessThan(newest.cutoff(idle.id()).position());
    assertThat(next.cutoff(a.id())).isEqualTo(newest.cutoff(a.id()));
    assertThat(next.cutoff(b.id())).isEqualTo(newest.cutoff(b.id()));
  }

  private BaseMaker goOnAndCut() {
    Needs needs = goOnAndSurvey();
    return new BaseMaker(Base.START, this::read, lengths, RunFacts.NONE, List.of(needs));
  }

  private Needs goOnAndSurvey() {
    for (int key = 0; key < 1_000; key++) {
      takeTurn(a, b, key);
      takeTurn(b, a, key);
    }
    for (ScriptedProbe probe : List.of(a, b, idle)) {
      histories.put(probe.id(), probe.bytes());
      lengths.put(probe.id(), probe.length());
      checker.historyGrew(probe.id(), probe.length(), 0);
    }
    for (int quiet = 0; quiet < 10; ) {
      nowNanos += 100_000_000;
      quiet = checker.step(nowNanos) ? 0 : quiet + 1;
    }
    NeedsSurvey survey = checker.survey(Long.MAX_VALUE);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    return needs;
  }

  private static void takeTurn(ScriptedProbe holder, ScriptedProbe next, int key) {
    holder.probe().keyedFlag("lock").set(key, true);
    holder.probe().keyedFlag("lock").set(key, false);
    next.probe().accept(holder.probe().stamp());
  }

  private void read(long history, long offset, byte[] into, int length) {
    System.arraycopy(histories.get(history), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    throw new AssertionError("the holders take turns");
  }

  @Override
  public void concluded(Conclusion conclusion) {
    throw new AssertionError("the run is not finished");
  }
}
