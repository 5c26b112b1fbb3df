package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Stores that never talk are read out of step, and the more so the more is read at once. */
class FencingEffortTest {
  @Test
  void aWriteCostsNoMoreInTenTimesTheBacklog() {
    assertThat(effort(20, 5_000)).isLessThan(1.5 * effort(20, 500));
  }

  @Test
  void aWriteCostsNoMoreAmongTenTimesTheStores() {
    assertThat(effort(200, 2_000)).isLessThan(1.5 * effort(20, 2_000));
  }

  private static double effort(int stores, int backlogMillis) {
    Size size = Size.SMALL.withProcesses(stores).withKeys(3).withRate(5_000).withChatter(0);
    Play play = Form.named("fencing").start(size);
    double effort = play.next(backlogMillis, backlogMillis).effort();
    assertThat(play.detections).isEmpty();
    return effort;
  }
}
