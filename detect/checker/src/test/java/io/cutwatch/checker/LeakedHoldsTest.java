package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HOLDS with far more open holds than generated runs have. */
class LeakedHoldsTest {
  @ParameterizedTest
  @CsvSource({
    "AT LEAST 6 HOLDS wrote[*]@*, 1",
    "AT LEAST 6 HOLDS wrote[*]@* AND NOT testing@a, 0",
    "AT LEAST 6 HOLDS lock[$k]@* AND NOT testing@a, 0",
    "AT LEAST 200 HOLDS wrote[*]@* AND NOT testing@a, 0",
  })
  void theWorkGrowsInStepWithTheLeak(String condition, int detections) {
    assertThat(effortOf(condition, 8_000, detections))
        .isLessThan(5 * effortOf(condition, 2_000, detections));
  }

  private static long effortOf(String condition, int leaked, int detections) {
    var run = new ScriptedRun(64L << 20, condition);
    ScriptedProbe a = run.openLive("a");
    a.probe().flag("testing").set(true);
    for (int i = 0; i < leaked; i++) {
      a.setWall(10L * i);
      a.probe().keyedFlag("wrote").set(i, true);
      a.probe().keyedFlag("lock").hold(1);
      a.probe().keyedFlag("lock").hold(1).close();
    }
    run.conclude(a);
    assertThat(run.detections).hasSize(detections);
    return run.checker.effort();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000})
  void justThoseThatNeverEndedAreCounted(int keys) {
    int left = 100;
    var run =
        new ScriptedRun(
            64L << 20,
            "AT LEAST " + left + " HOLDS lock[*]@* AND audit@a",
            "AT LEAST " + (left + 1) + " HOLDS lock[*]@* AND audit@a");
    ScriptedProbe a = run.openLive("a");
    KeyedFlag lock = a.probe().keyedFlag("lock");
    var random = new Random(keys);
    List<Hold> open = new ArrayList<>();
    for (int goal : List.of(600, 0, 400, left)) {
      while (open.size() != goal) {
        if (open.isEmpty() || random.nextInt(4) < (open.size() < goal ? 3 : 1)) {
          open.add(lock.hold(random.nextInt(keys)));
        } else {
          open.remove(random.nextInt(open.size())).close();
        }
      }
      run.ship(a);
      run.settle();
    }
    a.probe().flag("audit").set(true);

    run.finish(List.of(), a);
    run.ship(a);
    run.settle();
    assertThat(run.detections)
        .extracting(each -> each.cut().stream().filter(entry -> entry.hold() != null).count())
        .containsExactly((long) left);
  }
}
