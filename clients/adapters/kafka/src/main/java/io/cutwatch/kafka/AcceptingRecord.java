package io.cutwatch.kafka;

import java.lang.reflect.InvocationTargetException;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.record.TimestampType;

/**
 * A record whose stamp is accepted when anything but its topic or partition is first read. It
 * forwards every getter, since only the shortest constructor is the same in every version of Kafka.
 * Thread-safe.
 */
final class AcceptingRecord<K, V> extends ConsumerRecord<K, V> {
  private final ConsumerRecord<K, V> record;
  private final Consumer<Headers> acceptStampIn;
  private final UnreadRecords unread;
  private boolean accepted;
  private boolean wasTaken;
  private volatile boolean wasRead;
  private volatile boolean copied;

  AcceptingRecord(
      ConsumerRecord<K, V> record, Consumer<Headers> acceptStampIn, UnreadRecords unread) {
    super(record.topic(), record.partition(), record.offset(), record.key(), record.value());
    this.record = record;
    this.acceptStampIn = acceptStampIn;
    this.unread = unread;
  }

  /** No thread gets past this while another is still accepting the stamp. */
  void accept() {
    synchronized (unread) {
      if (!accepted) {
        acceptStampIn.accept(record.headers());
        accepted = true;
      }
    }
  }

  /** Call this as the record leaves its batch. */
  AcceptingRecord<K, V> taken() {
    synchronized (unread) {
      if (!wasTaken) {
        wasTaken = true;
        unread.taken(this);
      }
    }
    return this;
  }

  void wasCopied() {
    copied = true;
  }

  /** A look at where a copy's record came from takes it in hand again. */
  private ConsumerRecord<K, V> glanced() {
    if (copied && !wasRead) {
      copied = false;
      unread.taken(this);
    }
    return record;
  }

  @Override
  public String topic() {
    return glanced().topic();
  }

  @Override
  public int partition() {
    return glanced().partition();
  }

  private ConsumerRecord<K, V> read() {
    if (!wasRead) {
      accept();
      unread.read(this);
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
