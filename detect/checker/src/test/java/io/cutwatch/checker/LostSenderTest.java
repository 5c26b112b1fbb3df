package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Process b hears from c, whose records are lost. By their Lamport times they could have carried
 * the end of a's interval, so only the wall clocks can show that they did not.
 */
class LostSenderTest {
  private final ScriptedRun run =
      new ScriptedRun("up@a AND up@b", "up@$x AND up@$y", "AT LEAST 2 up@*");
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");
  private final ScriptedProbe c = run.openLive("c");
  private long now;

  @BeforeEach
  void letTheSenderGetAhead() {
    for (int change = 0; change < 50; change++) {
      set(c, "busy", change % 2 == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverlapInRealTimeIsReported(boolean afterADoubt) {
    set(a, "up", true);
    tellB(afterADoubt);
    set(b, "up", true);
    set(a, "up", false);

    assertThat(detectionsAfterTheLoss()).isEqualTo(3);
  }

  /** As for a process that starts long after the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAMatchWhoseEndCameAfterTheLostRecordsWereHeardOf(boolean afterADoubt) {
    tellB(afterADoubt);
    set(b, "busy", true);
    set(a, "up", true);
    set(a, "up", false);
    set(b, "up", true);

    assertThat(detectionsAfterTheLoss()).isEqualTo(3);
  }

  /** A send leaves no record, so had a told c of its end, all that is left would be the same. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMatchThatTheyCouldRuleOutIsAGapAndNoAlarm(boolean aTellsC) {
    tellB(false);
    set(b, "busy", true);
    set(a, "up", true);
    set(a, "up", false);
    if (aTellsC) {
      send(a, c);
    } else {
      set(c, "busy", true);
    }
    tellB(false);
    set(b, "up", true);

    assertThat(detectionsAfterTheLoss()).isZero();
  }

  private void tellB(boolean afterADoubt) {
    if (afterADoubt) {
      c.probe().acceptLost();
    }
    send(c, b);
  }

  private void set(ScriptedProbe process, String flag, boolean value) {
    now += 1_000;
    process.setWall(now);
    process.probe().flag(flag).set(value);
  }

  private int detectionsAfterTheLoss() {
    run.finish(List.of(new RunFacts.Loss(c.id(), "c", "abandoned")), a, b);
    run.ship(a, b);
    run.settle();
    assertThat(run.conclusions)
        .hasSize(3)
        .allSatisfy(each -> assertThat(each.gaps()).map(Gap::process).containsExactly("c"));
    return run.detections.size();
  }
}
