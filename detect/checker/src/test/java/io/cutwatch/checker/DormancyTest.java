package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A watch has indexed many keys. One of its two processes has been quiet since. */
class DormancyTest {
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);
  private static final Arming ENDED = new Arming(1, CLASH, 1_000L);

  private final ScriptedRun run = new ScriptedRun();
  private final ScriptedProbe busy = run.open("a");
  private final ScriptedProbe quiet = run.open("b");
  private long fullBytes;

  @BeforeEach
  void holdManyKeys() {
    run.checker.addWatch(new Assignment(ENDED, 0, 1));
    quiet.probe().keyedFlag("lock");
    for (int key = 0; key < 30_000; key++) {
      busy.probe().keyedFlag("lock").set(key, true);
      busy.probe().keyedFlag("lock").set(key, false);
    }
    busy.setWall(2_000);
    busy.probe().flag("later").set(true);
    run.ship(busy, quiet);
    while (run.checker.step(0)) {
      fullBytes = run.scratch.bytes();
    }
    assertThat(fullBytes).isGreaterThan(2_000_000);
  }

  @Test
  void aRemovedWatchFreesItsDisk() {
    run.checker.removeWatch(ENDED.key());

    assertThat(run.scratch.bytes()).isLessThan(fullBytes / 5);
  }

  @Test
  void anArmingThatHasEndedFreesItsDiskAndLaterHistoryDoesNotWakeIt() {
    linger();
    quiet.setWall(2_000);
    quiet.probe().keyedFlag("lock").set(7, true);
    run.ship(quiet);
    run.settle();

    assertThat(run.scratch.bytes()).isLessThan(fullBytes / 5);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void lateHistoryOfItsTimeIsStillCheckedEvenAfterARestore() {
    linger();
    run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
    quiet.probe().keyedFlag("lock").set(7, true);
    run.ship(quiet);
    run.settle();

    assertThat(run.detections).extracting(found -> found.bindings().get("k")).containsExactly("7");
  }

  @Test
  void soIsAProcessOfItsTimeThatAppearsLate() {
    linger();
    ScriptedProbe late = run.open("c");
    late.probe().keyedFlag("lock").set(8, true);
    run.ship(late);
    run.settle();

    assertThat(run.detections).extracting(found -> found.bindings().get("k")).containsExactly("8");
  }

  private void linger() {
    for (int seconds = 0; seconds < 12; seconds++) {
      run.settle();
    }
    assertThat(run.scratch.bytes()).isLessThan(fullBytes / 5);
  }
}
