package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Has a batch accept its stamps as it tells of its records. To accept them all in {@code poll}
 * would order the handling of the first after the sending of the last, and hide overlaps. Public
 * only for Kafka: use {@link KafkaStamps}.
 */
public final class AcceptingInterceptor<K, V> implements ConsumerInterceptor<K, V> {
  @SuppressWarnings("NullAway.Init")
  private Probe probe;

  private boolean programAccepts;
  private boolean waitsForCommits;

  @Override
  public void configure(Map<String, ?> settings) {
    probe = KafkaStamps.probeIn(settings);
    programAccepts = KafkaStamps.isOn(KafkaStamps.PROGRAM_ACCEPTS, settings);
    waitsForCommits =
        String.valueOf(settings.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
            .trim()
            .equals("read_committed");
  }

  @Override
  public ConsumerRecords<K, V> onConsume(ConsumerRecords<K, V> batch) {
    if (waitsForCommits && followsUnstampedCommit(batch)) {
      // Each of those commits came before this moment, so one doubt stands for them all.
      probe.acceptLost();
    }
    return programAccepts ? batch : AcceptingBatch.of(probe, batch);
  }

  private boolean followsUnstampedCommit(ConsumerRecords<K, V> batch) {
    for (ConsumerRecord<K, V> record : batch) {
      if (record.headers().lastHeader(StampingInterceptor.IN_TRANSACTION) != null) {
        byte[] stamp = KafkaStamps.stampOf(record);
        if (stamp == null || !probe.isOfAnotherRun(stamp)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}
}
