package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A quarter of the processes ship nothing for longer than the index's pages reach. */
@Tag("slow")
class ReturningHostsTest {
  private static final int PROCESSES = 200;
  private static final int ONE_LATE_IN = 4;
  private static final int ROUNDS_PER_TICK = 20;
  private static final long TICK_NANOS = 50_000_000;
  private static final int CALM_TICKS = 50;
  private static final int OUTAGE_TICKS = 400;
  private static final int EFFORT_PER_BYTE = 2;

  private final Relay relay = new Relay(new Shape(PROCESSES, 100, 2, 0, 2));
  private final Shipping shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0);
  private final Checking checking = new Checking(shipping, 32 << 20, TaskRunner.INLINE);
  private final int[] shipped = new int[PROCESSES];
  private int ticks;

  @Test
  void aCheckerThatCannotAffordScoutsBesideTheWalkStillGetsLevel() {
    checking.watch(Relay.TWO_HOLDERS);
    playOnTime(CALM_TICKS, false);
    long workPerTick = 7 * work() / CALM_TICKS / 4;
    playOnTime(OUTAGE_TICKS, true);

    long owed = 0;
    do {
      assertThat(ticks).as("ticks before it is level").isLessThan(6 * OUTAGE_TICKS);
      for (; owed >= 0; owed -= workPerTick) {
        tick(false);
      }
      long before = work();
      checking.step();
      owed += work() - before;
      checking.stepNanos = TICK_NANOS * (work() - before) / workPerTick;
    } while (!checking.checker.isLevel());
  }

  private void playOnTime(int count, boolean inOutage) {
    for (int left = count; left > 0; left--) {
      tick(inOutage);
      checking.stepNanos = TICK_NANOS;
      checking.step();
      checking.stepNanos = 0;
      checking.catchUp();
    }
  }

  private void tick(boolean inOutage) {
    ticks++;
    relay.play(ROUNDS_PER_TICK);
    for (int i = 0; i < PROCESSES; i++) {
      shipped[i] = inOutage && i % ONE_LATE_IN == 0 ? shipped[i] : relay.actors.get(i).length();
    }
    checking.ship(shipped);
  }

  /** A record has about three bytes. */
  private long work() {
    long decoded = 3 * checking.checker.recordsRead() + checking.checker.bytesReadAgain();
    return checking.checker.effort() + EFFORT_PER_BYTE * decoded;
  }
}
