package io.cutwatch.kafka;

import java.lang.reflect.InvocationTargetException;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * A record whose stamp is accepted when anything but its topic or partition is first read. It
 * forwards every getter, since only the shortest constructor is the same in every version of Kafka.
 * Thread-safe.
 */
final class AcceptingRecord<K, V> extends ConsumerRecord<K, V> {
  private final ConsumerRecord<K, V> record;
  private final RecordStamp stamp;
  private final UnreadRecords unread;
  private final long consumer;
  private volatile boolean leftBatch;
  private volatile boolean wasRead;
  private volatile UnreadRecords.@Nullable Taken taken;

  AcceptingRecord(
      ConsumerRecord<K, V> record, RecordStamp stamp, UnreadRecords unread, long consumer) {
    super(record.topic(), record.partition(), record.offset(), record.key(), record.value());
    this.record = record;
    this.stamp = stamp;
    this.unread = unread;
    this.consumer = consumer;
  }

  /** Call this if the batch alone is news of the record, so that it may be acted on unread. */
  void heardOf() {
    taken = unread.hearOf(this, stamp, consumer);
  }

  /**
   * @param asked the topic that the application asked the batch for
   */
  AcceptingRecord<K, V> leavingBatch(String asked) {
    if (!leftBatch) {
      synchronized (unread) {
        if (!leftBatch) {
          taken = unread.take(this, stamp, consumer, taken);
          leftBatch = true;
        }
      }
    }
    if (!asked.equals(UnreadRecords.ANY_TOPIC)) {
      learn(asked);
    }
    return this;
  }

  private void learn(String topic) {
    if (!wasRead) {
      unread.learn(taken(), topic);
    }
  }

  private UnreadRecords.Taken taken() {
    return Objects.requireNonNull(taken, "the record has not left its batch");
  }

  @Override
  public String topic() {
    learn(record.topic());
    return record.topic();
  }

  @Override
  public int partition() {
    learn(UnreadRecords.ANY_TOPIC);
    return record.partition();
  }

  private ConsumerRecord<K, V> read() {
    if (!wasRead) {
      stamp.accept();
      unread.read(taken());
      wasRead = true;
    }
    return record;
  }

  @Override
  public K key() {
    return read().key();
  }

  @Override
  public V value() {
    return read().value();
  }

  @Override
  public Headers headers() {
    return read().headers();
  }

  @Override
  public long offset() {
    return read().offset();
  }

  @Override
  public long timestamp() {
    return read().timestamp();
  }

  @Override
  public TimestampType timestampType() {
    return read().timestampType();
  }

  @Override
  public int serializedKeySize() {
    return read().serializedKeySize();
  }

  @Override
  public int serializedValueSize() {
    return read().serializedValueSize();
  }

  @Override
  public Optional<Integer> leaderEpoch() {
    return read().leaderEpoch();
  }

  @Override
  public Optional<Short> deliveryCount() {
    return read().deliveryCount();
  }

  /** Overrides a getter that Kafka had until 3.0. */
  @SuppressWarnings("EffectivelyPrivate")
  public long checksum() {
    try {
      return (Long) ConsumerRecord.class.getMethod("checksum").invoke(read());
    } catch (NoSuchMethodException | IllegalAccessException | InvocationTargetException e) {
      throw new UnsupportedOperationException(e);
    }
  }

  @Override
  public String toString() {
    return read().toString();
  }
}
