package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A holder is seen alive at 1 s, and found dead at 1.1 s. Another process raises its flag. */
class LastMomentsTest {
  private static final List<String> FORMS =
      List.of("up@a AND up@b ", "up@$x AND up@$y ", "AT LEAST 2 up@* ");

  @ParameterizedTest
  @CsvSource({
    "FOR 500ms, 550",
    "FOR 500ms WHILE ALIVE, 550",
    "WITHIN 50ms, 1080",
    "WITHIN 2s, 3050"
  })
  void aMatchThatDependsOnTheMomentOfTheDeathIsAGap(String limits, long startMillis) {
    for (String form : FORMS) {
      assertThat(gapsOf(form + limits, startMillis))
          .as(form)
          .containsExactly("it died unseen, and a match depends on when");
    }
  }

  @ParameterizedTest
  @CsvSource({"FOR 500ms, 601", "WITHIN 2s, 3101", "WHILE ALIVE, 1101"})
  void oneThatNeedsALaterMomentIsRuledOut(String limits, long startMillis) {
    FORMS.forEach(form -> assertThat(gapsOf(form + limits, startMillis)).as(form).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"WHILE ALIVE", "WITHIN 0ms", "WITHIN 50ms WHILE ALIVE", "FOR 10ms"})
  void aLockThatTheDeathFreesCanBeTakenOverAtOnce(String limits) {
    FORMS.forEach(form -> assertThat(gapsOf(form + limits, 1_020)).as(form).isEmpty());
  }

  private static List<String> gapsOf(String condition, long startMillis) {
    var run = new ScriptedRun(condition);
    ScriptedProbe holder = run.openLive("a");
    ScriptedProbe other = run.openLive("b");
    holder.probe().flag("up").set(true);
    holder.setWall(1_000_000);
    holder.seal(1_100_000);
    other.setWall(1_000 * startMillis);
    other.probe().flag("up").set(true);
    other.setWall(10_000_000);
    List<Gap> gaps = run.conclude(holder, other).gaps();
    assertThat(run.detections).isEmpty();
    return gaps.stream().map(Gap::reason).toList();
  }
}
