package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch's parts must have taken, between them, every raise that the index decoded. */
class BalanceTest {
  private static final String WATCH = "lock[$k]@$a AND lock[$k]@$b";

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keysThatNoPartTookAreAGap(int partsLeftOut) {
    var run = new ScriptedRun(1 << 22, TaskRunner.inOrder(4), WATCH);
    ScriptedProbe a = run.open("a");
    for (int key = 0; key < 100; key++) {
      a.probe().keyedFlag("lock").set(key, true);
    }
    run.ship(a);
    run.settle();
    List<WatchChecker> parts = run.checker.watch(WATCH).shares;
    WatchChecker.checkBalance(parts.subList(partsLeftOut, parts.size()));

    assertThat(run.conclude(a).gaps())
        .hasSize(partsLeftOut)
        .allMatch(Flaw.UNBALANCED.gap()::equals);
  }
}
