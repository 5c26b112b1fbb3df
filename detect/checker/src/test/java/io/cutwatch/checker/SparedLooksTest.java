package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where a count cannot do without a look at every process or key. */
class SparedLooksTest {
  private static final long SECOND = 1_000_000;

  @Test
  void twoEarlierHoldersTakeThePlaceOfAMatchThatWaits() {
    var run = new ScriptedRun("AT LEAST 2 lock@*");
    ScriptedProbe[] all =
        IntStream.range(0, 12).mapToObj(i -> run.openLive("p" + i)).toArray(ScriptedProbe[]::new);
    run.sight(SECOND, all);
    for (int i = 0; i < all.length; i++) {
      all[i].setWall((2 + i) * SECOND);
      all[i].probe().flag("lock").set(true);
    }
    run.sight(19 * SECOND, Arrays.copyOfRange(all, 2, all.length));
    run.sight(19 * SECOND, all[1]);
    assertThat(run.detections).isEmpty();

    run.sight(19 * SECOND, all[0]);
    assertThat(run.detections.get(0).cut()).map(CutEntry::process).containsExactly("p0", "p1");
  }

  @Test
  void aWatchSaysWhenARestartMakesItLookAtEveryKey() {
    var run = new ScriptedRun(64 << 20, "wanted[$k]@p0 AND AT LEAST 2 NOT owns[$k]@p* WHILE ALIVE");
    ScriptedProbe owner = run.openLive("p0");
    ScriptedProbe idle = run.openLive("p1");
    for (int key = 0; key < 10_000; key++) {
      owner.probe().keyedFlag("owns").set(key, true);
      owner.probe().keyedFlag("wanted").set(key, true);
    }
    run.sight(SECOND, owner, idle);
    idle.setWall(2 * SECOND);
    idle.restart();
    run.ship(idle);
    run.stepWithoutTime();

    assertThat(run.checker.progress().get(0).waitingFor())
        .isEqualTo("its look at every key, since p1 started");
    run.settle();
    assertThat(run.checker.progress().get(0).waitingFor()).isEmpty();
  }
}
