package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two workers share a name. One's rise follows the first interval of a, and the other's that of b.
 * The second interval of a matches the first of b, beside the first worker's rise. A third worker
 * rises last, and has heard nothing.
 */
class AllOnceTest {
  private final ScriptedRun run = new ScriptedRun("busy@a AND busy@b AND ALL ONCE ready@worker*");
  private List<Gap> gaps;

  @BeforeEach
  void play() {
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe one = run.open("worker");
    ScriptedProbe other = run.open("worker");
    a.probe().flag("busy").mark();
    send(a, one);
    one.probe().flag("ready").mark();
    b.probe().flag("busy").mark();
    send(b, other);
    other.probe().flag("ready").mark();
    a.probe().flag("busy").mark();
    ScriptedProbe last = run.open("worker-2");
    for (int event = 0; event < 10; event++) {
      last.probe().flag("warming").mark();
    }
    last.probe().flag("ready").mark();
    gaps = run.conclude(a, b, one, other, last).gaps();
  }

  @Test
  void namesakesThatRuleOutDifferentIntervalsLeaveAGapThatSaysSo() {
    assertThat(gaps).map(Gap::reason).containsExactly(Gap.OF_RIVAL_RISES);
  }

  @Test
  @ExpectedToFail
  void aLaterIntervalMatchesThoughNamesakesRuleOutDifferentOnes() {
    assertThat(run.detections).hasSize(1);
  }
}
