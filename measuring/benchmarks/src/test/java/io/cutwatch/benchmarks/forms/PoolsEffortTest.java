package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correct pool whose permits are all out, so that no chain is to spare. */
class PoolsEffortTest {
  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsNoMoreAmongTenTimesTheClients(String count) {
    assertThat(start(2_500, 200, count).next(2_000).effort())
        .isLessThan(1.5 * start(250, 200, count).next(2_000).effort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsAtMostTwiceAsMuchInTenTimesThePool(String count) {
    assertThat(start(600, 200, count).next(3_000).effort())
        .isLessThan(2 * start(600, 20, count).next(3_000).effort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsNoMoreAtTenTimesTheAge(String count) {
    Play play = start(600, 200, count);
    double young = play.next(1_000).effort();
    play.next(8_000);

    assertThat(play.next(1_000).effort()).isLessThan(1.5 * young);
    assertThat(play.detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aHolderOfAnOverrunPoolCostsLittleMoreInTenTimesThePool(String count) {
    assertThat(effortToOverrun(200, count)).isLessThan(2 * effortToOverrun(20, count));
  }

  private static double effortToOverrun(int holders, String count) {
    var service = new Service(Size.SMALL.withProcesses(600).withChatter(500));
    List<Node> clients = service.apps.subList(0, holders);
    service.after(100, () -> clients.forEach(each -> each.use("permit", 1, NOTHING)));
    var play = new Play(service, "AT LEAST " + holders + count + " permit[$k]@*");
    double effort = play.next(200).effort();
    assertThat(play.detections).hasSize(1);
    return effort;
  }

  private static Play start(int processes, int permits, String count) {
    String watch = "AT LEAST " + (permits + 1) + count + " permit[$k]@*";
    return new Form("pool", watch, service -> Permits.pool(service, permits, true))
        .start(Size.SMALL.withProcesses(processes).withRate(5_000).withChatter(60_000 / processes));
  }
}
