package io.cutwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * How far a producer's record may grow before Kafka refuses it. Sizes are as the producer counts.
 */
final class SizeLimits {
  /** The header of a batch, and the most that a record's own fields take. */
  private static final int OVERHEAD_BYTES = 61 + 21;

  /** A broker's default {@code message.max.bytes}, in which those fields take 15 bytes less. */
  private static final int BROKERS_DEFAULT = 1_048_588 + 15;

  /** Allowed for a key or value whose size only its serializer knows, such as a number or UUID. */
  private static final int UNKNOWN_BYTES = 64;

  private static final int UNKNOWN = -1;

  private static final SizeLimits DEFAULTS = new SizeLimits(Map.of());

  private final long[] limits;

  SizeLimits(Map<String, ?> settings) {
    limits =
        new long[] {
          limit(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, settings),
          limit(ProducerConfig.BUFFER_MEMORY_CONFIG, settings),
          BROKERS_DEFAULT
        };
  }

  private static long limit(String name, Map<String, ?> settings) {
    ConfigDef.ConfigKey key = requireNonNull(ProducerConfig.configDef().configKeys().get(name));
    Object given = settings.containsKey(name) ? settings.get(name) : key.defaultValue;
    return ((Number) ConfigDef.parseType(name, given, key.type)).longValue();
  }

  /** The bytes of headers that take the record past no limit that it is within. */
  long roomIn(ProducerRecord<?, ?> record) {
    int key = lengthOf(record.key());
    int value = lengthOf(record.value());
    long least = sizeOf(key, value, record.headers().toArray());
    long room = Long.MAX_VALUE;
    for (long limit : limits) {
      room = limit < least ? room : Math.min(room, limit - least);
    }
    boolean isExact = key != UNKNOWN && value != UNKNOWN;
    // An unknown part most likely leaves room for the mark, without which nobody has a doubt.
    return isExact
        ? room
        : Math.max(room - UNKNOWN_BYTES, Math.min(room, headerBytes(KafkaStamps.NO_ROOM, 0)));
  }

  /** Whether a producer with the default limits had no room in it even for the shortest mark. */
  static boolean wasFull(ConsumerRecord<?, ?> record) {
    long size =
        sizeOf(
            record.serializedKeySize(), record.serializedValueSize(), record.headers().toArray());
    long marked = size + headerBytes(KafkaStamps.NO_ROOM, 0);
    return Arrays.stream(DEFAULTS.limits).anyMatch(limit -> size <= limit && limit < marked);
  }

  private static long sizeOf(int key, int value, Header[] headers) {
    long size = OVERHEAD_BYTES + fieldBytes(Math.max(0, key)) + fieldBytes(Math.max(0, value));
    size += varintBytes(headers.length);
    for (Header header : headers) {
      size += headerBytes(header.key(), lengthOf(header.value()));
    }
    return size;
  }

  static long headerBytes(String name, int valueBytes) {
    return fieldBytes(lengthOf(name)) + fieldBytes(valueBytes);
  }

  /** A field follows its length. */
  private static long fieldBytes(int length) {
    return length + varintBytes(length);
  }

  /** Seven bits in each byte, and one of them all for the sign. */
  private static long varintBytes(int number) {
    return 1L + (Integer.SIZE - Integer.numberOfLeadingZeros(number)) / 7;
  }

  /** As Kafka's own serializers have it. They run only after every interceptor. */
  private static int lengthOf(@Nullable Object part) {
    if (part instanceof byte[] bytes) {
      return bytes.length;
    } else if (part instanceof String text) {
      return text.getBytes(UTF_8).length;
    } else if (part instanceof ByteBuffer buffer) {
      return buffer.limit();
    } else if (part instanceof Bytes bytes) {
      return lengthOf(bytes.get());
    }
    return part == null ? 0 : UNKNOWN;
  }
}
