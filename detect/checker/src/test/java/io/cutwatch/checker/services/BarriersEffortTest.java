package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.services.Service.Node;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One question does for a crowd. A search among ten times the processes may cost about twice as
 * much, where a visit to each would cost ten times.
 */
class BarriersEffortTest {
  private static final int FEW = 60;

  @ParameterizedTest
  @ValueSource(strings = {"", " WITHIN 0ms", " WHILE ALIVE"})
  void aWriteBetweenFreezesCostsLittleMoreAmongTenTimesTheWriters(String clause) {
    assertScales((service, all) -> Services.freezes(service, all, 5_000, 4, clause));
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "20, ''", "0, ' FOR 1s'"})
  void aVersionCostsLittleMoreAmongTenTimesTheServers(int pauseMillis, String clause) {
    assertScales(
        (service, all) -> Services.schemaChanges(service, all, 1, 50, pauseMillis, clause));
  }

  @Test
  void aRowLockCostsLittleMoreAmongTenTimesTheClients() {
    assertScales((service, all) -> Services.transactions(service, all, 10, 2_000));
  }

  @Test
  void aRowLockCostsNoMoreAtTenTimesTheAge() {
    var service = new Service(64 << 20);
    List<Node> clients = service.start("client", 600);
    service.chatter(clients, 100);
    Services.transactions(service, clients, 10, 2_000);
    double young = service.play(1_000);
    service.play(8_000);

    assertThat(service.play(1_000)).isLessThan(1.25 * young);
    assertThat(service.detections).isEmpty();
  }

  private static void assertScales(BiConsumer<Service, List<Node>> program) {
    assertThat(effort(program, 10 * FEW)).isLessThan(2.5 * effort(program, FEW));
  }

  private static double effort(BiConsumer<Service, List<Node>> program, int processes) {
    var service = new Service(64 << 20);
    List<Node> all = service.start("app", processes);
    service.chatter(all, 100);
    program.accept(service, all);
    service.play(2_000);
    double effort = service.play(1_000);
    assertThat(service.detections).isEmpty();
    return effort;
  }
}
