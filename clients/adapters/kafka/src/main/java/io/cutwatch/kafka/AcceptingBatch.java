package io.cutwatch.kafka;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A batch that tells each record when it is taken out, and whether its topic was named. */
@SuppressWarnings({"deprecation", "removal"}) // The one constructor that every version has.
final class AcceptingBatch<K, V> extends ConsumerRecords<K, V> {
  /** Batches have these since Kafka 4.0, and Kafka Streams commits nothing if they are dropped. */
  private static final boolean HAS_NEXT_OFFSETS =
      Arrays.stream(ConsumerRecords.class.getMethods())
          .anyMatch(method -> method.getName().equals("nextOffsets"));

  private final Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions;

  private AcceptingBatch(Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions) {
    super(taking(partitions, UnreadRecords.ANY_TOPIC));
    this.partitions = partitions;
  }

  private AcceptingBatch(
      Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions,
      Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    super(taking(partitions, UnreadRecords.ANY_TOPIC), nextOffsets);
    this.partitions = partitions;
  }

  static <K, V> AcceptingBatch<K, V> of(
      ConsumerRecords<K, V> original, Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions) {
    return HAS_NEXT_OFFSETS
        ? new AcceptingBatch<>(partitions, original.nextOffsets())
        : new AcceptingBatch<>(partitions);
  }

  @Override
  public List<ConsumerRecord<K, V>> records(TopicPartition partition) {
    List<AcceptingRecord<K, V>> records = partitions.get(partition);
    return records == null
        ? super.records(partition)
        : new TakingList<>(records, partition.topic());
  }

  @Override
  public Iterable<ConsumerRecord<K, V>> records(String topic) {
    return new ConsumerRecords<>(taking(partitions, topic)).records(topic);
  }

  private static <K, V> Map<TopicPartition, List<ConsumerRecord<K, V>>> taking(
      Map<TopicPartition, List<AcceptingRecord<K, V>>> partitions, String asked) {
    Map<TopicPartition, List<ConsumerRecord<K, V>>> lists = new LinkedHashMap<>();
    partitions.forEach(
        (partition, records) -> lists.put(partition, new TakingList<>(records, asked)));
    return lists;
  }

  /** Every way to read an {@code AbstractList} goes through {@link #get}. */
  private static final class TakingList<K, V> extends AbstractList<ConsumerRecord<K, V>>
      implements RandomAccess {
    private final List<AcceptingRecord<K, V>> records;
    private final String asked;

    TakingList(List<AcceptingRecord<K, V>> records, String asked) {
      this.records = records;
      this.asked = asked;
    }

    @Override
    public ConsumerRecord<K, V> get(int index) {
      return records.get(index).leavingBatch(asked);
    }

    @Override
    public int size() {
      return records.size();
    }
  }
}
