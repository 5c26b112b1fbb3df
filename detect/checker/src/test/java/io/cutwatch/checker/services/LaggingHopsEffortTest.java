package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.services.Service.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** News that comes by a lagging topic costs the same however long the lag is. */
class LaggingHopsEffortTest {
  @ParameterizedTest(name = "hops pause for up to {0} ms")
  @ValueSource(ints = {0, 20})
  void aHandOffCostsNoMoreAtTenTimesTheLag(int pauseMillis) {
    assertThat(handOffs(5_000, pauseMillis)).isLessThan(1.5 * handOffs(500, pauseMillis));
  }

  private static double handOffs(int lagMillis, int pauseMillis) {
    var service = new Service(64 << 20);
    List<Node> producers = service.start("producer", 50);
    List<Node> consumers = service.start("consumer", 100);
    service.chatter(producers, 500);
    service.chatter(consumers, 500);
    Services.laggingTopic(service, producers, consumers, 1_000, lagMillis, pauseMillis);
    service.play(lagMillis + 500);
    double effort = service.play(2_000);
    assertThat(service.detections).isEmpty();
    return effort;
  }

  @Test
  void aProofAcrossTheTopicCostsNoMoreAtTenTimesTheLag() {
    assertThat(proofs(5_000)).isLessThan(1.5 * proofs(500));
  }

  /** If the writer's interval is open, only the proof has far to search. */
  @ParameterizedTest(name = "open: {0}")
  @ValueSource(booleans = {false, true})
  void aMatchAcrossTheLagIsSearchedAndProvedInTurns(boolean open) {
    var service = new Service(64 << 20);
    List<Node> producers = service.start("producer", 50);
    List<Node> consumers = service.start("consumer", 500);
    service.chatter(producers, 500);
    service.chatter(consumers, 500);
    service.watch("writing[$k]@$a AND reading[$k]@$b");
    service.repeat(
        5_000, () -> service.anyOf(producers).send(service.anyOf(consumers), 10_000, () -> {}));
    service.play(1_000);
    long file = service.newKey();
    producers.get(0).set("writing", file, true);
    producers.get(0).set("writing", file, open);
    service.play(9_600);
    consumers.get(0).hold("reading", file, () -> {});
    long before = service.checker.effort();
    // Just behind the newest records, a cone has no shortcut past them.
    service.millisPerPage = 200;
    service.play(200);

    assertThat(service.detections).hasSize(1);
    assertThat(service.checker.effort() - before).isGreaterThan(1_500_000);
    assertThat(service.longestStep).isLessThan(750_000);
  }

  private static double proofs(int lagMillis) {
    var service = new Service(64 << 20);
    List<Node> producers = service.start("producer", 50);
    List<Node> consumers = service.start("consumer", 100);
    service.chatter(producers, 500);
    service.chatter(consumers, 500);
    service.repeat(
        1_000,
        () -> {
          Node producer = service.anyOf(producers);
          Runnable publish = () -> producer.send(service.anyOf(consumers), lagMillis, () -> {});
          producer.hold("writing", service.newKey(), publish);
        });
    Services.plantOverlaps(service, "alarm", producers, consumers);
    service.play(lagMillis + 1_100);
    double effort = service.play(3_000);
    assertThat(service.detections).hasSize(service.planted);
    return effort;
  }
}
