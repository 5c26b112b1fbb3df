package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** News that comes by a lagging topic costs the same however long the lag is. */
class LaggingHopsEffortTest {
  private static final Size SIZE = Size.SMALL.withProcesses(150).withChatter(500).withRate(1_000);

  @ParameterizedTest(name = "hops pause for up to {0} ms")
  @ValueSource(ints = {0, 20})
  void aHandOffCostsNoMoreAtTenTimesTheLag(int pauseMillis) {
    assertThat(handOffs(5_000, pauseMillis)).isLessThan(1.5 * handOffs(500, pauseMillis));
  }

  private static double handOffs(int lagMillis, int pauseMillis) {
    Play play = Form.named("files").start(SIZE.withLag(lagMillis).withPauses(pauseMillis));
    play.next(lagMillis + 500);
    double effort = play.next(2_000).effort();
    assertThat(play.detections).isEmpty();
    return effort;
  }

  @Test
  void aProofAcrossTheTopicCostsNoMoreAtTenTimesTheLag() {
    assertThat(proofs(5_000)).isLessThan(1.5 * proofs(500));
  }

  /** If the writer's interval is open, only the proof has far to search. */
  @ParameterizedTest(name = "{0}, open: {1}")
  @CsvSource({
    "write[$k]@$a AND read[$k]@$b, false",
    "write[$k]@$a AND read[$k]@$b, true",
    "AT LEAST 2 busy[$k]@*, false",
    "AT LEAST 2 busy[$k]@*, true",
    "AT LEAST 2 HOLDS busy[$k]@*, false",
    "size[$k]@$a < size[$k]@$b, false",
    "size[$k]@$a < size[$k]@$b, true",
  })
  void aMatchAcrossTheLagIsSearchedAndProvedInTurns(String watch, boolean open) {
    var service = new Service(SIZE.withProcesses(750).withLag(10_000));
    service.repeat(
        5_000, () -> service.anyOf(service.near).send(service.anyOf(service.far), NOTHING));
    Node writer = service.near.get(0);
    Node reader = service.far.get(0);
    var play = new Play(service, watch);
    play.next(1_000);
    long file = service.newKey();
    for (String flag : List.of("write", "busy")) {
      writer.set(flag, file, true);
      writer.set(flag, file, open);
    }
    writer.setGauge("size", file, 1);
    writer.setGauge("size", file, open ? 1 : 2);
    play.next(9_600);
    reader.use("read", file, NOTHING);
    reader.use("busy", file, NOTHING);
    reader.setGauge("size", file, 2);
    long before = play.checker.effort();
    // Just behind the newest records, a cone has no shortcut past them.
    play.next(200, 200);

    assertThat(play.detections).hasSize(1);
    assertThat(play.checker.effort() - before).isGreaterThan(1_500_000);
    assertThat(play.longestStep).isLessThan(750_000);
  }

  private static double proofs(int lagMillis) {
    var service = new Service(SIZE.withLag(lagMillis));
    service.repeat(
        () -> {
          Node producer = service.anyOf(service.near);
          Runnable publish = () -> producer.send(service.anyOf(service.far), NOTHING);
          producer.use("write", service.newKey(), publish);
        });
    int[] planted = {0};
    service.repeat(
        5,
        () -> {
          long key = service.newKey();
          planted[0]++;
          service.anyOf(service.near).use("alarm", key, NOTHING);
          service.anyOf(service.far).use("alarm", key, NOTHING);
        });
    var play = new Play(service, "alarm[$k]@$a AND alarm[$k]@$b");
    play.next(lagMillis + 1_100);
    double effort = play.next(3_000).effort();
    assertThat(play.detections).hasSize(planted[0]);
    return effort;
  }
}
