package io.cutwatch.kafka;

import static io.cutwatch.kafka.Member.settle;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Holder;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.Member.Protocol;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A member in a JVM of its own is killed or paused, and the broker expels it. */
@Tag("crash")
@Timeout(120)
@ExtendWith(Broker.Shared.class)
@Tag("slow")
class KafkaCrashTest {
  private static final int SESSION_TIMEOUT_MS = 3_000;

  private final Broker broker;
  private final String topic;

  KafkaCrashTest(Broker broker) throws Exception {
    this.broker = broker;
    this.topic = broker.newTopic(1);
  }

  static List<Protocol> protocols() {
    return Integer.getInteger("scale", 1) > 1
        ? List.of(Protocol.values())
        : List.of(Protocol.EAGER);
  }

  @ParameterizedTest
  @MethodSource("protocols")
  void aKilledOwnerOverlapsWithNobody(Protocol protocol) throws Exception {
    try (TestRun run = start();
        Holder holder = holder(run, protocol)) {
      holder.await("owns 1");
      holder.kill();
      try (Member successor = member(run, "successor", protocol)) {
        settle(1, successor);
      }
      assertThat(Overlaps.found(run, "owns-alive")).isEmpty();
      assertThat(Overlaps.found(run, "owns")).as("by causality alone").containsExactly(overlap());
    }
  }

  @ParameterizedTest
  @MethodSource("protocols")
  void anOwnerThatIsPausedPastItsSessionOverlapsWithItsSuccessor(Protocol protocol)
      throws Exception {
    try (TestRun run = start();
        Holder holder = holder(run, protocol)) {
      holder.await("owns 1");
      holder.pause();
      try (Member successor = member(run, "successor", protocol)) {
        settle(1, successor);
      }
      holder.resume();
      holder.stop();
      assertThat(Overlaps.found(run, "owns-alive")).containsExactly(overlap());
    }
  }

  private static TestRun start() {
    return TestRun.start(List.of(Overlaps.of("owns"), Overlaps.whileAlive("owns")));
  }

  private String overlap() {
    return topic + "/" + topic + "-0 holder+successor";
  }

  private Holder holder(TestRun run, Protocol protocol) throws Exception {
    String timeout = Integer.toString(SESSION_TIMEOUT_MS);
    if (protocol == Protocol.CONSUMER) {
      AlterConfigOp set =
          new AlterConfigOp(
              new ConfigEntry("consumer.session.timeout.ms", timeout), AlterConfigOp.OpType.SET);
      ConfigResource group = new ConfigResource(ConfigResource.Type.GROUP, topic);
      broker.admin().incrementalAlterConfigs(Map.of(group, List.of(set))).all().get();
    }
    return new Holder(run, Member.class, broker.address(), topic, protocol.name(), timeout);
  }

  private Member member(TestRun run, String name, Protocol protocol) {
    return new Member(run.probe(name), Member.settings(broker.address(), topic, protocol, 45_000));
  }
}
