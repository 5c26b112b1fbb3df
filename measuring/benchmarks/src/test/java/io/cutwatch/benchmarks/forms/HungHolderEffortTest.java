package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One process hangs with every lock, so that nearly each turn of another is a detection. */
class HungHolderEffortTest {
  private static final double MARGIN = 1.2;

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheClients() {
    assertThat(effort(start(2_000, 1_000))).isLessThan(MARGIN * effort(start(200, 1_000)));
  }

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheLocks() {
    assertThat(effort(start(600, 1_000))).isLessThan(MARGIN * effort(start(600, 100)));
  }

  @Test
  void aTurnCostsNoMoreAtTenTimesTheAge() {
    Play play = start(600, 100);
    double young = effort(play);
    play.next(4_000);

    assertThat(effort(play)).isLessThan(MARGIN * young);
    assertThat(play.detections).hasSizeGreaterThan(8_000);
  }

  private static double effort(Play play) {
    return play.next(500).effort();
  }

  private static Play start(int processes, int locks) {
    return new Form("hung", Form.named("lock").watch() + " WHILE ALIVE", Locks::hung)
        .start(Size.SMALL.withProcesses(processes).withKeys(locks).withChatter(60_000 / processes));
  }
}
