package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.MemoryBase;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch's parts must have taken, between them, every change that the index decoded. */
class BalanceTest {
  private static final String WATCH = "lock[$k]@$a AND lock[$k]@$b";

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keysThatNoPartTookAreAGap(int partsLeftOut) {
    var run = new ScriptedRun(1 << 22, TaskRunner.inOrder(4), WATCH);
    ScriptedProbe a = run.open("a");
    setAll(run, a, true);
    List<WatchChecker> parts = run.checker.watch(WATCH).shares;
    WatchChecker.checkBalance(parts.subList(partsLeftOut, parts.size()));

    assertThat(run.conclude(a).gaps())
        .hasSize(partsLeftOut)
        .allMatch(Flaw.UNBALANCED.gap()::equals);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soAreFallsForAWatchThatBeganAfterATrim(int partsLeftOut) {
    var run = new ScriptedRun(1 << 22, TaskRunner.inOrder(4));
    ScriptedProbe a = run.open("a");
    setAll(run, a, true);
    var maker =
        new BaseMaker(
            Base.START,
            (history, offset, into, length) ->
                System.arraycopy(a.bytes(), (int) offset, into, 0, length),
            Map.of(a.id(), a.length()),
            RunFacts.NONE,
            List.of(run.checker.survey(Long.MAX_VALUE).step()));
    run.checker.rebase(KeptBases.of(MemoryBase.START.next(maker, Map.of()).base()));
    run.checker.addWatch(new WatchSpec(WATCH, WATCH, Long.MAX_VALUE / 2));
    run.settle();
    List<WatchChecker> parts = run.checker.watch(WATCH).shares;
    WatchChecker.checkBalance(parts.subList(partsLeftOut, parts.size()));
    assertThat(run.checker.progress(WATCH).gaps()).doesNotContain(Flaw.UNBALANCED.gap());

    setAll(run, a, false);
    WatchChecker.checkBalance(parts.subList(partsLeftOut, parts.size()));

    assertThat(run.conclude(a).gaps())
        .hasSize(partsLeftOut)
        .allMatch(Flaw.UNBALANCED.gap()::equals);
  }

  private static void setAll(ScriptedRun run, ScriptedProbe process, boolean value) {
    for (int key = 0; key < 100; key++) {
      process.probe().keyedFlag("lock").set(key, value);
    }
    run.ship(process);
    run.settle();
  }
}
