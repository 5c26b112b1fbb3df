package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code wanted[$k]@driver AND ALL NOT owns[$k]@worker-* FOR 3s}, while partitions move. */
class OwnersEffortTest {
  private static final double MARGIN = 1.3;

  @Test
  void aChangeCostsNoMoreAmongTenTimesTheWorkers() {
    assertThat(start(300, 100).play(2_000)).isLessThan(MARGIN * start(30, 100).play(2_000));
  }

  @Test
  void aChangeCostsNoMoreAmongTenTimesTheKeys() {
    assertThat(start(30, 1_000).play(2_000)).isLessThan(MARGIN * start(30, 100).play(2_000));
  }

  @Test
  void aChangeCostsNoMoreAtTenTimesTheAge() {
    Service service = start(300, 5);
    double young = service.play(1_000);
    service.play(8_000);

    assertThat(service.play(1_000)).isLessThan(MARGIN * young);
    assertThat(service.detections).isEmpty();
  }

  @Test
  void aChangeCostsNoMoreInABacklog() {
    Service behind = start(300, 100);
    behind.millisPerPage = 10_000;

    assertThat(behind.play(10_000)).isLessThan(MARGIN * start(30, 100).play(10_000));
  }

  @Test
  void aKeyCostsLittleWhenAllProcessesEnd() {
    Service service = start(300, 3_000);
    service.play(1_000);
    long running = service.checker.effort();
    service.stop();
    service.play(20);

    assertThat(service.checker.effort() - running).isLessThan(running);
    assertThat(service.detections).isEmpty();
  }

  private static Service start(int workers, int keys) {
    var service = new Service(64 << 20);
    Services.partitions(service, workers, keys, 200, " FOR 3s");
    return service;
  }
}
