package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;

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
   * {@code send} and the commit of that transaction. Otherwise the commit leaves a gap.
   */
  public static final String SEND_COVERS_COMMIT = "cutwatch.send.covers.commit";

  /** The setting through which the interceptors, which Kafka makes, are given their probe. */
  private static final String PROBE = "cutwatch.probe";

  private KafkaStamps() {}

  /** Returns a copy of the settings, given as a map or as properties, for a producer. */
  public static Map<String, Object> producer(Probe probe, Map<?, ?> settings) {
    return withInterceptor(
        probe, settings, ProducerConfig.INTERCEPTOR_CLASSES_CONFIG, StampingInterceptor.class);
  }

  /** Returns a copy of the settings, given as a map or as properties, for a consumer. */
  public static Map<String, Object> consumer(Probe probe, Map<?, ?> settings) {
    return withInterceptor(
        probe, settings, ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, AcceptingInterceptor.class);
  }

  /**
   * Ours goes last. So a producer's other interceptors cannot drop the stamp, and a consumer's do
   * not accept a whole batch by looking through it.
   */
  private static Map<String, Object> withInterceptor(
      Probe probe, Map<?, ?> settings, String setting, Class<?> interceptor) {
    Map<String, Object> copy = copyOf(settings);
    if (probe.isEnabled()) {
      Object given = copy.getOrDefault(setting, List.of());
      List<Object> interceptors =
          new ArrayList<>((List<?>) ConfigDef.parseType(setting, given, ConfigDef.Type.LIST));
      interceptors.add(interceptor.getName());
      copy.put(setting, interceptors);
      copy.put(PROBE, probe);
    }
    return copy;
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
