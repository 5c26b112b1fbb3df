package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Accepts a record's stamp when the application reads the record. To accept them all in {@code
 * poll} would order the handling of the first after the sending of the last, and hide overlaps.
 * Public only for Kafka: use {@link KafkaStamps}.
 */
public final class AcceptingInterceptor<K, V> implements ConsumerInterceptor<K, V> {
  @SuppressWarnings("NullAway.Init")
  private Probe probe;

  @SuppressWarnings("NullAway.Init")
  private PendingNews pending;

  private long consumer;
  private boolean waitsForCommits;

  @Override
  public void configure(Map<String, ?> settings) {
    probe = KafkaStamps.probeIn(settings);
    pending = PendingNews.of(probe);
    consumer = pending.unread().newConsumer();
    waitsForCommits =
        String.valueOf(settings.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
            .trim()
            .equals("read_committed");
  }

  @Override
  public ConsumerRecords<K, V> onConsume(ConsumerRecords<K, V> batch) {
    Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions = new LinkedHashMap<>();
    boolean isEmpty = true;
    for (TopicPartition partition : batch.partitions()) {
      List<AcceptingRecord<K, V>> records =
          batch.records(partition).stream()
              .map(
                  record ->
                      new AcceptingRecord<>(record, stampOf(record), pending.unread(), consumer))
              .toList();
      // That the batch is not empty is already news of its first record.
      if (isEmpty && !records.isEmpty()) {
        isEmpty = false;
        records.get(0).heardOf();
      }
      partitions.put(partition, records);
    }
    return AcceptingBatch.of(batch, partitions);
  }

  private RecordStamp stampOf(ConsumerRecord<K, V> record) {
    return new RecordStamp(probe, record.headers(), waitsForCommits ? pending.commits() : null);
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}
}
