package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that inherits takes part only from its birth, and a life with no birth never does. */
class UnbornLivesTest extends ScriptedBases {
  private static final WatchSpec PAIR = new WatchSpec("w", "leader@$x AND leader@$y", null);
  private static final WatchSpec UNPAUSED =
      new WatchSpec("w", "migrating@a AND NOT paused@b", null);

  /** Catching up takes the checker about a second. */
  private static final long GIVE_UP_MICROS = 5_000_000;

  private final ScriptedProbe a = open("a");
  private final ScriptedProbe b = open("b");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyALifeThatBeginsPutsOffGivingUpADeadCopy(boolean begins) {
    checker.addWatch(PAIR);
    ScriptedProbe copy = open("b");
    copy.probe().flag("leader");
    copy.probe().close();
    for (int restart = 0; restart < 10; restart++) {
      takeTurns("leader", "leader");
      catchUp();
      copy.restartAfter(begins ? open("other").probe().stamp() : null);
      copy.probe().close();
    }

    assertThat(makeBase(GIVE_UP_MICROS).cutoff(a.id()).position() > 100).isEqualTo(!begins);
  }

  @Test
  void aCopyThatWasGivenUpIsNoStrangerForBeingEndedAgain() {
    ScriptedProbe copy = giveUpACopy();
    copy.restartAfter(null);
    copy.probe().close();

    assertThat(gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatComesBackIsJudgedByWhatItInherits(boolean hasHeardAll) {
    byte[] early = b.probe().stamp();
    ScriptedProbe copy = giveUpACopy();
    copy.restartAfter(null);
    copy.probe().close();
    gaps();
    copy.restartAfter(hasHeardAll ? a.probe().stamp() : early);

    assertThat(gaps()).hasSize(hasHeardAll ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAChildThatIsForkedAfterABase(boolean hasHeardAll) {
    ScriptedProbe bystander = open("bystander");
    giveUpACopy();
    fork("b", hasHeardAll ? a : bystander);

    assertThat(gaps()).hasSize(hasHeardAll ? 0 : 1);
  }

  private ScriptedProbe giveUpACopy() {
    checker.addWatch(UNPAUSED);
    ScriptedProbe copy = open("b");
    for (ScriptedProbe each : List.of(b, copy)) {
      each.probe().flag("paused").set(true);
      a.probe().accept(each.probe().stamp());
    }
    copy.probe().close();
    takeTurns("migrating", "busy");
    Base base = makeBase(0);
    assertThat(base.cutoff(a.id()).position()).isGreaterThan(20);
    checker = checkerAt(base);
    checker.addWatch(UNPAUSED);
    takeTurns("migrating", "busy");
    return copy;
  }

  private void takeTurns(String flagOfA, String flagOfB) {
    for (int turn = 0; turn < 20; turn++) {
      blink(a, flagOfA, 1);
      b.probe().accept(a.probe().stamp());
      blink(b, flagOfB, 1);
      a.probe().accept(b.probe().stamp());
    }
  }

  private List<Gap> gaps() {
    catchUp();
    return checker.progress("w").gaps().stream().filter(Gap::lost).toList();
  }
}
