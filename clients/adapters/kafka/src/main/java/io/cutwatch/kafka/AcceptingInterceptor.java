package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * Accepts a record's stamp when the application takes the record out of its batch. To accept them
 * all in {@code poll} would order the handling of the first after the sending of the last, and hide
 * overlaps. Public only for Kafka: use {@link KafkaStamps}.
 */
public final class AcceptingInterceptor<K, V> implements ConsumerInterceptor<K, V> {
  /** Batches have these since Kafka 4.0, and Kafka Streams commits nothing if they are dropped. */
  private static final boolean HAS_NEXT_OFFSETS =
      Arrays.stream(ConsumerRecords.class.getMethods())
          .anyMatch(method -> method.getName().equals("nextOffsets"));

  @SuppressWarnings("NullAway.Init")
  private Probe probe;

  private boolean waitsForCommits;

  @Override
  public void configure(Map<String, ?> settings) {
    probe = KafkaStamps.probeIn(settings);
    waitsForCommits =
        String.valueOf(settings.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
            .trim()
            .equals("read_committed");
  }

  @Override
  public ConsumerRecords<K, V> onConsume(ConsumerRecords<K, V> batch) {
    Map<TopicPartition, List<ConsumerRecord<K, V>>> partitions = new LinkedHashMap<>();
    for (TopicPartition partition : batch.partitions()) {
      partitions.put(partition, new AcceptingList(batch.records(partition)));
    }
    ConsumerRecords<K, V> accepting = withOffsetsOf(batch, partitions);
    // That the batch is not empty is already news of its first record.
    if (accepting.count() > 0) {
      accepting.iterator().next();
    }
    return accepting;
  }

  @SuppressWarnings({"deprecation", "removal"})
  private ConsumerRecords<K, V> withOffsetsOf(
      ConsumerRecords<K, V> batch, Map<TopicPartition, List<ConsumerRecord<K, V>>> partitions) {
    return HAS_NEXT_OFFSETS
        ? new ConsumerRecords<>(partitions, batch.nextOffsets())
        : new ConsumerRecords<>(partitions);
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

  @Override
  public void close() {}

  /** Every way to read an {@code AbstractList} goes through {@link #get}. */
  private final class AcceptingList extends AbstractList<ConsumerRecord<K, V>>
      implements RandomAccess {
    private final List<ConsumerRecord<K, V>> records;
    private final boolean[] accepted;

    AcceptingList(List<ConsumerRecord<K, V>> records) {
      this.records = records;
      this.accepted = new boolean[records.size()];
    }

    /** Synchronized so that no thread gets a record while another is still accepting it. */
    @Override
    public synchronized ConsumerRecord<K, V> get(int index) {
      ConsumerRecord<K, V> record = records.get(index);
      if (!accepted[index]) {
        accepted[index] = true;
        Header stamp = record.headers().lastHeader(Probe.STAMP_HEADER);
        probe.accept(stamp == null ? null : stamp.value());
        if (waitsForCommits
            && record.headers().lastHeader(StampingInterceptor.IN_TRANSACTION) != null) {
          probe.acceptText(null); // The commit, which let this record through, had no stamp.
        }
      }
      return record;
    }

    @Override
    public int size() {
      return accepted.length;
    }
  }
}
