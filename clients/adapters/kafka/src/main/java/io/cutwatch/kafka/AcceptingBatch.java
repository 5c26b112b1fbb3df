package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A batch that accepts each record's stamp at the first call that tells of that record. Its
 * iterator tells of one record at a time, and its other calls tell of them all. Thread-safe.
 */
final class AcceptingBatch<K, V> extends ConsumerRecords<K, V> {
  private static final boolean IS_KAFKA_4 = hasNextOffsets();

  private final Probe probe;
  private final List<byte @Nullable []> stamps = new ArrayList<>();
  private volatile int accepted;

  private AcceptingBatch(
      Probe probe,
      Map<TopicPartition, List<ConsumerRecord<K, V>>> records,
      Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    super(records, nextOffsets);
    this.probe = probe;
  }

  /** Clients before 4.0 have no other constructor. Later ones never link this one. */
  @SuppressWarnings({"deprecation", "removal"})
  private AcceptingBatch(Probe probe, Map<TopicPartition, List<ConsumerRecord<K, V>>> records) {
    super(records);
    this.probe = probe;
  }

  static <K, V> ConsumerRecords<K, V> of(Probe probe, ConsumerRecords<K, V> original) {
    Map<TopicPartition, List<ConsumerRecord<K, V>>> records = new LinkedHashMap<>();
    original.partitions().forEach(partition -> records.put(partition, original.records(partition)));
    AcceptingBatch<K, V> batch =
        IS_KAFKA_4
            ? new AcceptingBatch<>(probe, records, original.nextOffsets())
            : new AcceptingBatch<>(probe, records);
    for (List<ConsumerRecord<K, V>> ofPartition : records.values()) {
      ofPartition.forEach(record -> batch.stamps.add(KafkaStamps.stampOf(record)));
    }
    // That a poll has returned something tells of the first record.
    batch.acceptFirst(1);
    return batch;
  }

  private static boolean hasNextOffsets() {
    try {
      return ConsumerRecords.empty().nextOffsets().isEmpty();
    } catch (NoSuchMethodError older) {
      return false;
    }
  }

  @Override
  public Iterator<ConsumerRecord<K, V>> iterator() {
    Iterator<ConsumerRecord<K, V>> records = super.iterator();
    return new Iterator<>() {
      private int taken;

      @Override
      public boolean hasNext() {
        acceptFirst(taken + 1);
        return records.hasNext();
      }

      @Override
      public ConsumerRecord<K, V> next() {
        acceptFirst(++taken);
        return records.next();
      }
    };
  }

  @Override
  public int count() {
    acceptAll();
    return super.count();
  }

  @Override
  public Set<TopicPartition> partitions() {
    acceptAll();
    return super.partitions();
  }

  @Override
  public List<ConsumerRecord<K, V>> records(TopicPartition partition) {
    acceptAll();
    return super.records(partition);
  }

  @Override
  public Iterable<ConsumerRecord<K, V>> records(String topic) {
    acceptAll();
    return super.records(topic);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> nextOffsets() {
    acceptAll();
    return super.nextOffsets();
  }

  private void acceptAll() {
    acceptFirst(stamps.size());
  }

  /** No thread gets past this while another is still accepting one of those stamps. */
  private void acceptFirst(int count) {
    int end = Math.min(count, stamps.size());
    if (accepted < end) {
      synchronized (stamps) {
        for (int next = accepted; next < end; next++) {
          probe.accept(stamps.get(next));
          accepted = next + 1;
        }
      }
    }
  }
}
