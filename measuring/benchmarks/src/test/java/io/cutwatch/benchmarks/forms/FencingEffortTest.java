package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * Stores that never talk, and whose clocks differ, are read out of step, and the more so the more
 * is read at once.
 */
class FencingEffortTest {
  @Test
  void aWriteCostsNoMoreInTenTimesTheBacklog() {
    assertThat(effort(20, 5_000)).isLessThan(1.5 * effort(20, 500));
  }

  @Test
  void aWriteCostsNoMoreAmongTenTimesTheStores() {
    assertThat(effort(200, 2_000)).isLessThan(1.5 * effort(20, 2_000));
  }

  @Test
  void whereClocksAgreeAWriteCostsNoMoreOnThreeKeysThanOnThousands() {
    assertThat(effort(start(20, 3), 500)).isLessThan(1.5 * effort(start(20, 3_000), 500));
  }

  private static Play start(int stores, int keys) {
    Size size = Size.SMALL.withProcesses(stores).withKeys(keys).withRate(5_000).withChatter(0);
    return Form.named("fencing").start(size);
  }

  private static double effort(int stores, int backlogMillis) {
    Play play = start(stores, 3);
    play.service.nodes.forEach(
        each -> each.aheadMicros = play.service.random.nextLong(1_000L * backlogMillis));
    return effort(play, backlogMillis);
  }

  private static double effort(Play play, int backlogMillis) {
    double effort = play.next(backlogMillis, backlogMillis).effort();
    assertThat(play.detections).isEmpty();
    return effort;
  }
}
