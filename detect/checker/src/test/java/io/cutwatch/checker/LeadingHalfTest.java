package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two processes overlap on many keys of one watch, and in many watches of their own. */
class LeadingHalfTest {
  private static final int KEYS = 40;
  private static final int FLAGS = 20;
  private static final long MILLISECOND = 1_000_000;

  private static final class Racer {
    final ScriptedRun run;
    final ScriptedProbe[] both;
    boolean inputIsDue;

    Racer(Lead lead, int parallelism) {
      Stream<String> whole = IntStream.range(0, FLAGS).mapToObj("f%1$d@a AND f%1$d@b"::formatted);
      String[] conditions =
          Stream.concat(whole, Stream.of("lock[$k]@$x AND lock[$k]@$y")).toArray(String[]::new);
      run = new ScriptedRun(64 << 20, TaskRunner.inOrder(parallelism), conditions);
      both = new ScriptedProbe[] {run.open("a"), run.open("b")};
      run.checker.lead(lead, () -> inputIsDue);
      run.ship(both);
      run.settle();
      for (ScriptedProbe each : both) {
        IntStream.range(0, KEYS).forEach(key -> each.probe().keyedFlag("lock").set(key, true));
        IntStream.range(0, FLAGS).forEach(flag -> each.probe().flag("f" + flag).set(true));
      }
      run.ship(both);
      run.pass(MILLISECOND);
    }

    /** Each step has new history, as in a burst. */
    void keepBusy(int millis) {
      for (int left = millis; left > 0; left -= 10) {
        ScriptedRun.send(both[0], both[1]);
        run.ship(both);
        inputIsDue = true;
        run.step(10 * MILLISECOND);
      }
      inputIsDue = false;
    }

    List<String> found() {
      return run.detections.stream().map(LeadingHalfTest::nameOf).toList();
    }
  }

  private static String nameOf(Detection found) {
    return found.watch() + found.instance();
  }

  @Test
  void twoRacersDivideTheMatchesBetweenThemWhateverTheirThreads() {
    List<String> even = new Racer(Lead.EVEN, 4).found();
    List<String> odd = new Racer(Lead.ODD, 16).found();
    List<String> all = new ArrayList<>(even);
    all.addAll(odd);

    assertThat(all).hasSize(KEYS + FLAGS).doesNotHaveDuplicates();
    assertThat(even).hasSizeBetween((KEYS + FLAGS) / 4, 3 * (KEYS + FLAGS) / 4);
  }

  @Test
  void theTrailingHalfIsMatchedAfterAPauseAndGivesWayToInput() {
    var racer = new Racer(Lead.EVEN, 4);
    int led = racer.found().size();
    assertThat(racer.run.checker.keepsUp()).isTrue();
    assertThat(racer.run.checker.isLevel()).isFalse();

    racer.inputIsDue = true;
    racer.run.step(100 * MILLISECOND);
    assertThat(racer.found()).hasSize(led);

    racer.inputIsDue = false;
    racer.run.pass(MILLISECOND);
    assertThat(racer.found()).hasSize(KEYS + FLAGS);
    assertThat(racer.run.checker.isLevel()).isTrue();
  }

  @Test
  void theTrailingHalfSitsOutABurstButNotAnOverload() {
    var racer = new Racer(Lead.ODD, 4);
    int led = racer.found().size();
    racer.keepBusy(2_000);
    assertThat(racer.found()).hasSize(led);

    racer.keepBusy(1_100);
    assertThat(racer.found()).hasSize(KEYS + FLAGS);
  }
}
