package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickWaitTest {
  private static final long MILLI = 1_000_000;
  private static final int TICK_MILLIS = 50;

  @Test
  void thePagesOfFewHostsAreTakenAsTheyCome() {
    assertThat(takesInATick(20, 3)).containsExactly(0, 1, 2);
  }

  @Test
  void thePagesOfManyHostsAreTakenOnceTheyPause() {
    assertThat(takesInATick(50, 6)).containsExactly(8);
  }

  @Test
  void pagesThatNeverPauseWaitFifteenMillisecondsAtMost() {
    assertThat(takesInATick(10, 40)).containsExactly(15, 31, 42);
  }

  /** The milliseconds of the tenth tick at which a racer takes pages. */
  private static List<Integer> takesInATick(int pagesEachMilli, int millisWithPages) {
    var tickWait = new TickWait(0);
    List<Integer> takes = new ArrayList<>();
    for (long tick = 0; tick < 10; tick++) {
      takes.clear();
      boolean waiting = false;
      for (int milli = 0; milli < TICK_MILLIS; milli++) {
        long nowNanos = (tick * TICK_MILLIS + milli) * MILLI;
        for (int page = 0; milli < millisWithPages && page < pagesEachMilli; page++) {
          tickWait.pageCame(nowNanos);
          waiting = true;
        }
        if (waiting && tickWait.leftNanos(nowNanos) == 0) {
          tickWait.taken();
          takes.add(milli);
          waiting = false;
        }
      }
    }
    return takes;
  }
}
