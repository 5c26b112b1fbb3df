package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A manager hands a lock to two jobs, one of which comes back after a long time down. */
class ReusedNamesTest extends ScriptedBases {
  private static final long SECOND = 1_000_000;
  private static final long GONE_AFTER = 60 * SECOND;

  private final ScriptedProbe manager = openLive("manager");
  private final ScriptedProbe steady = openLive("job-1");
  private final ScriptedProbe returning = openLive("job-2");

  @ParameterizedTest
  @ValueSource(strings = {"WHILE ALIVE", "WITHIN 0ms", "WITHIN 5s"})
  void aRestartDoesNotHoldTrimmingBackToADeathOfLongAgo(String clause) {
    assertThat(cutAfterARestartAt(600, clause).wall()).isGreaterThan(590 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHILE ALIVE", "WITHIN 0ms", "WITHIN 5s"})
  void aRecentDeathKeepsWhatItsProcessMayHaveHeard(String clause) {
    assertThat(cutAfterARestartAt(30, clause).wall()).isLessThanOrEqualTo(SECOND);
  }

  private Cutoff cutAfterARestartAt(int seconds, String clause) {
    add(new WatchSpec("w", "lock[$k]@$a AND lock[$k]@$b " + clause, null));
    hold(returning, 1);
    returning.seal();
    for (int second = 2; second < seconds; second++) {
      hold(steady, second);
    }
    returning.setWall(seconds * SECOND);
    returning.restart();
    returning.probe().accept(manager.probe().stamp());
    return makeBase(GONE_AFTER).cutoff(steady.id());
  }

  private void hold(ScriptedProbe job, int second) {
    job.setWall(second * SECOND);
    job.probe().accept(manager.probe().stamp());
    job.probe().keyedFlag("lock").set(1, true);
    job.probe().keyedFlag("lock").set(1, false);
    manager.probe().accept(job.probe().stamp());
  }
}
