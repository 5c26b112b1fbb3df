package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.services.Service.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One process hangs with every lock, so that nearly each turn of another is a detection. */
class HungHolderEffortTest {
  private static final double MARGIN = 1.2;

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheClients() {
    assertThat(start(2_000, 1_000).play(500)).isLessThan(MARGIN * start(200, 1_000).play(500));
  }

  @Test
  void aTurnCostsNoMoreAmongTenTimesTheLocks() {
    assertThat(start(600, 1_000).play(500)).isLessThan(MARGIN * start(600, 100).play(500));
  }

  @Test
  void aTurnCostsNoMoreAtTenTimesTheAge() {
    Service service = start(600, 100);
    double young = service.play(500);
    service.play(4_000);

    assertThat(service.play(500)).isLessThan(MARGIN * young);
    assertThat(service.detections).hasSizeGreaterThan(8_000);
  }

  private static Service start(int processes, int locks) {
    var service = new Service(64 << 20);
    List<Node> clients = service.start("app", processes);
    service.chatter(clients, 60_000 / processes);
    Services.hungHolder(service, clients, locks, 2_000);
    service.fixRoster();
    return service;
  }
}
