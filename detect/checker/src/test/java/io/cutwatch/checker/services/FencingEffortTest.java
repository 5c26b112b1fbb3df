package io.cutwatch.checker.services;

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
    var service = new Service(64 << 20);
    service.millisPerPage = backlogMillis;
    Services.fencedStores(service, service.start("store", stores), 3, 5_000);
    double effort = service.play(backlogMillis);
    assertThat(service.detections).isEmpty();
    return effort;
  }
}
