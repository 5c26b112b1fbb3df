package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One page of a tick is missing, for too short a time to make its host late. */
class ManyHostsTest {
  private static final long TICK_NANOS = 10_000_000;

  private final ScriptedRun run = new ScriptedRun(1 << 20, "lock[$k]@$a AND lock[$k]@$b");
  private final ScriptedProbe[] all = new ScriptedProbe[20];

  @BeforeEach
  void haveOneHeardFromThatHasNotShipped() {
    Arrays.setAll(all, i -> run.openLive("p" + i, "host" + i));
    run.ship(all);
    run.pass(TICK_NANOS);
    all[0].probe().flag("busy").set(true);
    ScriptedRun.send(all[0], all[1]);
    // These are then later, in Lamport time, than all that is missing.
    all[2].probe().flag("busy").set(true);
    for (int i = 0; i < 10; i++) {
      ScriptedRun.send(all[2], all[3]);
      ScriptedRun.send(all[3], all[2]);
    }
  }

  @Test
  void aMatchThatThePageDoesNotReachIsReportedAtOnce() {
    overlapAndShipTheOthers();

    assertThat(run.detections).hasSize(1);
  }

  @Test
  void aMatchThatItReachesByWayOfOthersWaitsForIt() {
    ScriptedRun.send(all[1], all[4]);
    ScriptedRun.send(all[4], all[3]);
    overlapAndShipTheOthers();
    assertThat(run.detections).isEmpty();

    run.ship(all[0]);
    run.pass(TICK_NANOS);
    assertThat(run.detections).hasSize(1);
  }

  private void overlapAndShipTheOthers() {
    all[2].probe().keyedFlag("lock").set("k", true);
    all[3].probe().keyedFlag("lock").set("k", true);
    run.ship(Arrays.copyOfRange(all, 1, all.length));
    run.pass(TICK_NANOS);
  }
}
