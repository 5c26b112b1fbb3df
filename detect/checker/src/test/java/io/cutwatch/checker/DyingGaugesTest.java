package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gauge has no value once its process's life has ended. */
class DyingGaugesTest {
  private static final long SECOND = 1_000_000;

  enum End {
    EXIT,
    KILL,
    RESTART
  }

  /** a is last seen at 2 s, and a kill is found at 5 s. b writes from 10 s to 11 s. */
  @ParameterizedTest
  @CsvSource({
    "NOT lease@a > 0 AND writing@b, EXIT, detected",
    "NOT lease@a > 0 AND writing@b, KILL, detected",
    "NOT lease@a > 0 AND writing@b, RESTART, detected",
    "NOT lease@a > 0 AND writing@$p, EXIT, detected",
    "AT MOST 0 lease@* > 0 AND writing@b, KILL, detected",
    "NOT lease@a > 0 AND writing@b WITHIN 8s, EXIT, detected",
    "NOT lease@a > 0 AND writing@b WITHIN 8s, KILL, detected",
    "NOT lease@a > 0 AND writing@b WITHIN 8s, RESTART, detected",
    "AT MOST 0 lease@* > 0 AND writing@b WITHIN 8s, RESTART, detected",
    "NOT lease@a > 0 AND writing@b WITHIN 7s, EXIT, never-held",
    "NOT lease@a > 0 AND writing@b WITHIN 7s, RESTART, never-held",
    "NOT lease@a > 0 AND writing@b WITHIN 7s, KILL, incomplete",
    "NOT lease@a > 0 AND writing@b WHILE ALIVE, EXIT, never-held",
    "NOT lease@a > 0 AND leader@a, EXIT, never-held",
    "NOT lease@a > 0 AND NOT leader@a AND writing@b, EXIT, never-held",
  })
  void theEndOfALifeStartsAnInterval(String watch, End end, String verdict) {
    var run = new ScriptedRun(watch);
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    a.setWall(SECOND);
    a.probe().gauge("lease").set(1);
    a.setWall(2 * SECOND);
    a.probe().flag("leader").set(true);
    ScriptedRun.send(a, b);
    a.seal(end == End.KILL ? 5 * SECOND : 2 * SECOND);
    if (end == End.RESTART) {
      a.setWall(100 * SECOND);
      a.restart();
    }
    b.setWall(10 * SECOND);
    b.probe().flag("writing").set(true);
    b.setWall(11 * SECOND);
    b.probe().flag("writing").set(false);

    Conclusion conclusion = run.conclude(a, b);
    String otherwise = conclusion.gaps().isEmpty() ? "never-held" : "incomplete";
    assertThat(run.detections.isEmpty() ? otherwise : "detected").isEqualTo(verdict);
  }
}
