package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.services.Service.Node;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correct pool whose permits are all out, so that no chain is to spare. */
class PoolsEffortTest {
  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsNoMoreAmongTenTimesTheClients(String count) {
    assertThat(start(2_500, 200, count).play(2_000))
        .isLessThan(1.5 * start(250, 200, count).play(2_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsAtMostTwiceAsMuchInTenTimesThePool(String count) {
    assertThat(start(600, 200, count).play(3_000))
        .isLessThan(2 * start(600, 20, count).play(3_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsNoMoreAtTenTimesTheAge(String count) {
    Service service = start(600, 200, count);
    double young = service.play(1_000);
    service.play(8_000);

    assertThat(service.play(1_000)).isLessThan(1.5 * young);
    assertThat(service.detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aHolderOfAnOverrunPoolCostsLittleMoreInTenTimesThePool(String count) {
    assertThat(effortToOverrun(200, count)).isLessThan(2 * effortToOverrun(20, count));
  }

  private static double effortToOverrun(int holders, String count) {
    var service = new Service(64 << 20);
    List<Node> clients = service.start("app", 600);
    service.chatter(clients, 500);
    service.watch("AT LEAST " + holders + count + " permit[$k]@*");
    service.fixRoster();
    service.after(
        100, () -> clients.subList(0, holders).forEach(each -> each.hold("permit", 1, () -> {})));
    double effort = service.play(200);
    assertThat(service.detections).hasSize(1);
    return effort;
  }

  private static Service start(int processes, int permits, String count) {
    var service = new Service(64 << 20);
    List<Node> clients = service.start("app", processes);
    service.chatter(clients, 60_000 / processes);
    Services.fullPool(service, clients, permits, 5_000, count);
    service.fixRoster();
    return service;
  }
}
