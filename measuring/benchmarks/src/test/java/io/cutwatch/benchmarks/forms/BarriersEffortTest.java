package io.cutwatch.benchmarks.forms;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One question does for a crowd. A search among ten times the processes may cost about twice as
 * much, where a visit to each would cost ten times.
 */
class BarriersEffortTest {
  private static final Form DEADLOCK =
      new Form(
          "deadlock",
          Form.named("deadlock").watch(),
          service -> {
            List<Node> servers = service.start("rows", 4);
            Locks.transactions(service, row -> servers.get(row % servers.size()));
          });

  @ParameterizedTest
  @ValueSource(strings = {"", " WITHIN 0ms", " WHILE ALIVE"})
  void aWriteBetweenFreezesCostsLittleMoreAmongTenTimesTheWriters(String clause) {
    assertScales(Form.named("freeze").plus(clause), Size.SMALL.withRate(5_000));
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "20, ''", "0, ' FOR 1s'"})
  void aVersionCostsLittleMoreAmongTenTimesTheServers(int pauseMillis, String clause) {
    Size size = Size.SMALL.withKeys(1).withRate(10_000).withPauses(pauseMillis);
    assertScales(Form.named("version-skew").plus(clause), size);
  }

  @Test
  void aRowLockCostsLittleMoreAmongTenTimesTheClients() {
    assertScales(DEADLOCK, Size.SMALL.withKeys(10));
  }

  @Test
  void aRowLockCostsNoMoreAtTenTimesTheAge() {
    Play play = DEADLOCK.start(Size.SMALL.withKeys(10).withProcesses(600));
    double young = play.next(1_000).effort();
    play.next(8_000);

    assertThat(play.next(1_000).effort()).isLessThan(1.25 * young);
    assertThat(play.detections).isEmpty();
  }

  private static void assertScales(Form form, Size size) {
    assertThat(effort(form, size.withProcesses(600))).isLessThan(2.5 * effort(form, size));
  }

  private static double effort(Form form, Size size) {
    Play play = form.start(size);
    play.next(2_000);
    double effort = play.next(1_000).effort();
    assertThat(play.detections).isEmpty();
    return effort;
  }
}
