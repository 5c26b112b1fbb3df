package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Adds stamping to the configuration of a Kafka client. Each record carries a stamp in a header,
 * which a consumer without this adapter ignores.
 *
 * <pre>{@code
 * var producer = new KafkaProducer<String, String>(KafkaStamps.producer(probe, settings));
 * var consumer = new KafkaConsumer<String, String>(KafkaStamps.consumer(probe, settings));
 * }</pre>
 */
public final class KafkaStamps {
  /**
   * Set this to true for a producer whose consumers rely on nothing that it does or hears between a
   * {@code send} and the commit of that transaction. Otherwise the commit is a doubt.
   */
  public static final String SEND_COVERS_COMMIT = "cutwatch.send.covers.commit";

  /**
   * Set this to true for a consumer whose program calls {@link #accept} for each record. That finds
   * races between the records of a batch that is copied, buffered or handed to a pool. It is off
   * because a record that is acted on before its call can raise a false alarm: see
   * journal/kafka-hand-out.md.
   */
  public static final String PROGRAM_ACCEPTS = "cutwatch.program.accepts";

  /** The setting through which the interceptors, which Kafka makes, are given their probe. */
  private static final String PROBE = "cutwatch.probe";

  /** The empty header of a record that has no room for its stamp. */
  static final String NO_ROOM = "~";

  private KafkaStamps() {}

  /** Returns a copy of the settings, given as a map or as properties, for a producer. */
  public static Map<String, Object> producer(Probe probe, Map<?, ?> settings) {
    // Last, so that no other interceptor can drop the stamp.
    return withInterceptor(
        probe,
        settings,
        ProducerConfig.INTERCEPTOR_CLASSES_CONFIG,
        others -> others.add(StampingInterceptor.class.getName()));
  }

  /** Returns a copy of the settings, given as a map or as properties, for a consumer. */
  public static Map<String, Object> consumer(Probe probe, Map<?, ?> settings) {
    // First, since the other interceptors are the program's code, and may act on a record.
    return withInterceptor(
        probe,
        settings,
        ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG,
        others -> others.add(0, AcceptingInterceptor.class.getName()));
  }

  /**
   * Accepts a record's stamp. Call it before you act on the record, if its consumer has {@link
   * #PROGRAM_ACCEPTS} or takes no interceptors.
   */
  public static void accept(Probe probe, ConsumerRecord<?, ?> record) {
    probe.accept(stampOf(record));
  }

  static byte @Nullable [] stampOf(ConsumerRecord<?, ?> record) {
    Header stamp = record.headers().lastHeader(Probe.STAMP_HEADER);
    if (stamp != null) {
      return stamp.value();
    }
    boolean hadNoRoom = record.headers().lastHeader(NO_ROOM) != null || SizeLimits.wasFull(record);
    return hadNoRoom ? lostStamp() : null;
  }

  /** No stamp is one byte long, so this is a doubt for whoever accepts it. */
  static byte[] lostStamp() {
    return new byte[] {(byte) 0xff};
  }

  private static Map<String, Object> withInterceptor(
      Probe probe, Map<?, ?> settings, String setting, Consumer<List<Object>> insert) {
    Map<String, Object> copy = copyOf(settings);
    if (probe.isEnabled()) {
      Object given = copy.getOrDefault(setting, List.of());
      List<Object> interceptors =
          new ArrayList<>((List<?>) ConfigDef.parseType(setting, given, ConfigDef.Type.LIST));
      insert.accept(interceptors);
      copy.put(setting, interceptors);
      copy.put(PROBE, probe);
    }
    return copy;
  }

  static boolean isOn(String setting, Map<String, ?> settings) {
    return Boolean.TRUE.equals(
        ConfigDef.parseType(setting, settings.get(setting), ConfigDef.Type.BOOLEAN));
  }

  static Map<String, Object> copyOf(Map<?, ?> settings) {
    Map<String, Object> copy = new HashMap<>();
    if (settings instanceof Properties properties) {
      // Its defaults are not among its entries.
      properties
          .stringPropertyNames()
          .forEach(name -> copy.put(name, properties.getProperty(name)));
    }
    settings.forEach((name, value) -> copy.put(name.toString(), value));
    return copy;
  }

  static Probe probeIn(Map<String, ?> settings) {
    if (settings.get(PROBE) instanceof Probe probe) {
      return probe;
    }
    throw new ConfigException(
        "Cutwatch's interceptor has no probe: make the settings with KafkaStamps.producer or"
            + " KafkaStamps.consumer");
  }
}
