package io.cutwatch.kafka;

import static io.cutwatch.kafka.Member.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.Member.Protocol;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Consumers that could be taken for two owners of one partition, and are not. */
@Timeout(120)
@ExtendWith(Broker.Shared.class)
@Tag("slow")
class FalseOwnersTest {
  private final Broker broker;
  private final String topic;
  @AutoClose private final KafkaConsumer<?, ?> a;

  FalseOwnersTest(Broker broker) throws Exception {
    this.broker = broker;
    this.topic = broker.newTopic(2);
    this.a = new KafkaConsumer<>(settings(), new StringDeserializer(), new StringDeserializer());
  }

  /** Kafka does not repeat that revocation, and rejoins as if it had ended. */
  @Test
  void aWakeupInAnEagerRevocationRaisesNoFalseAlarm() {
    var atOnce = new WatchSpec("at-once", "owns[$key]@$a AND owns[$key]@$b WITHIN 0ms", null);
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns"), atOnce))) {
      var isWoken = new AtomicBoolean();
      a.subscribe(
          List.of(topic),
          new PartitionOwnership(run.probe("a"), "owns", settings())
              .listener(
                  a,
                  new ConsumerRebalanceListener() {
                    @Override
                    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

                    @Override
                    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                      if (!isWoken.getAndSet(true)) {
                        throw new WakeupException();
                      }
                    }
                  }));
      while (a.assignment().size() != 2) {
        a.poll(Duration.ofMillis(20));
      }
      try (Member b = new Member(run.probe("b"), settings())) {
        while (a.assignment().size() != 1 || b.consumer.assignment().size() != 1) {
          b.poll();
          catchThrowableOfType(WakeupException.class, () -> a.poll(Duration.ofMillis(20)));
        }
        assertThat(isWoken).isTrue();
        assertThat(Overlaps.verdict(run, "owns")).isNotEqualTo(Verdict.DETECTED);
        assertThat(Overlaps.onlyGap(run, "at-once")).isEqualTo(Gap.OF_AN_UNSURE_FLAG);
      }
    }
  }

  @Test
  void aGroupThatAConfigProviderNamesHasItsRealNameInTheKey(@TempDir Path directory)
      throws Exception {
    Path file = Files.writeString(directory.resolve("names"), "group=" + topic);
    Map<String, Object> settings = settings();
    settings.put("group.id", "${file:" + file + ":group}");
    settings.put("config.providers", "file");
    settings.put("config.providers.file.class", FileConfigProvider.class.getName());
    try (TestRun run = TestRun.start(List.of(new WatchSpec("any", "owns[$key]@a", null)))) {
      new PartitionOwnership(run.probe("a"), "owns", settings)
          .listener(a)
          .onPartitionsAssigned(List.of(new TopicPartition(topic, 0)));
      assertThat(Overlaps.found(run, "any")).containsExactly(topic + "/" + topic + "-0 a");
    }
  }

  @Test
  void ownersOfOneGroupAndTopicInTwoClustersAreAGap() throws Exception {
    Broker other = new Broker();
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      other.admin().createTopics(List.of(new NewTopic(topic, 2, (short) 1))).all().get();
      try (Member east = new Member(run.probe("east"), settings());
          Member west =
              new Member(
                  run.probe("west"),
                  Member.settings(other.address(), topic, Protocol.EAGER, 45_000))) {
        settle(2, east, west);
      }
      assertThat(Overlaps.onlyGap(run, "owns")).isEqualTo(Gap.OF_RIVAL_SCOPES);
    } finally {
      other.close();
    }
  }

  private Map<String, Object> settings() {
    return Member.settings(broker.address(), topic, Protocol.EAGER, 45_000);
  }
}
