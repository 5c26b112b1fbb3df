package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a backlog, one costly watch falls behind alone where other threads would be idle. */
class LoneLaggardTest {
  private static final String CHEAP = "ping[$k]@p0";

  /** Runs a batch's last task first, as threads with nothing else to do would. */
  private static final class IdleThreads implements TaskRunner {
    @Override
    public int parallelism() {
      return 8;
    }

    @Override
    public void runAll(List<? extends Runnable> tasks) {
      for (int next = tasks.size() - 1; next >= 0; next--) {
        tasks.get(next).run();
      }
    }
  }

  @Test
  void aCheapWatchGetsThroughABacklogLongBeforeACostlyOne() {
    var run = new ScriptedRun(256 << 20, new IdleThreads(), CHEAP, "AT LEAST 101 permit[$k]@p*");
    ScriptedProbe[] all =
        IntStream.range(0, 300).mapToObj(i -> run.open("p" + i)).toArray(ScriptedProbe[]::new);
    passPermitsOn(all);
    all[0].probe().keyedFlag("ping").mark(1);
    run.goBy(run.clocks);
    run.ship(all);

    while (run.detections.isEmpty()) {
      assertThat(run.checker.step(0)).isTrue();
    }
    long untilDetected = run.checker.effort();
    run.pass(0);

    assertThat(untilDetected).isLessThan(run.checker.effort() / 4);
    assertThat(run.detections).hasSize(1);
  }

  private static void passPermitsOn(ScriptedProbe[] all) {
    var random = new Random(1);
    List<ScriptedProbe> idle = new ArrayList<>(List.of(all));
    List<ScriptedProbe> holders = new ArrayList<>();
    for (int turn = 0; turn < 300_000; turn++) {
      ScriptedProbe next = idle.remove(random.nextInt(idle.size()));
      if (holders.size() == 100) {
        ScriptedProbe last = holders.remove(random.nextInt(100));
        last.probe().keyedFlag("permit").set(1, false);
        send(last, next);
        idle.add(last);
      }
      next.probe().keyedFlag("permit").set(1, true);
      holders.add(next);
    }
  }
}
