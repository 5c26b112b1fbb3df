package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The recipe for a partition with no owner, while partitions move. */
class OwnersEffortTest {
  private static final double MARGIN = 1.3;

  @Test
  void aChangeCostsNoMoreAmongTenTimesTheWorkers() {
    assertThat(effort(300, 100)).isLessThan(MARGIN * effort(30, 100));
  }

  @Test
  void aChangeCostsNoMoreAmongTenTimesTheKeys() {
    assertThat(effort(30, 1_000)).isLessThan(MARGIN * effort(30, 100));
  }

  @Test
  void aChangeCostsNoMoreAtTenTimesTheAge() {
    Play play = start(300, 5);
    double young = play.next(1_000).effort();
    play.next(8_000);

    assertThat(play.next(1_000).effort()).isLessThan(MARGIN * young);
    assertThat(play.detections).isEmpty();
  }

  @Test
  void aChangeCostsNoMoreInABacklog() {
    assertThat(start(300, 100).next(10_000, 10_000).effort())
        .isLessThan(MARGIN * start(30, 100).next(10_000).effort());
  }

  @Test
  void aKeyCostsLittleWhenAllProcessesEnd() {
    Play play = start(300, 3_000);
    play.next(1_000);
    long running = play.checker.effort();
    play.service.stop();
    play.next(20);

    assertThat(play.checker.effort() - running).isLessThan(running);
    assertThat(play.detections).isEmpty();
  }

  @Test
  void aKeyThatAlsoNamesAProcessIsFoundUnowned() {
    var service = new Service(Size.SMALL);
    service.start("driver").set("wanted", "app-7", true);
    var play =
        new Play(service, "wanted[$k]@driver AND ALL NOT owns[$k]@app-* AND NOT owns[none]@$k");
    service.apps.get(0).set("owns", "none", false);
    play.next(100);

    assertThat(play.detections).hasSize(1);
  }

  private static double effort(int workers, int keys) {
    return start(workers, keys).next(2_000).effort();
  }

  private static Play start(int workers, int keys) {
    return Form.named("unowned")
        .start(Size.SMALL.withProcesses(workers).withKeys(keys).withRate(200).withChatter(20));
  }
}
