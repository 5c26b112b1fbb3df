package io.cutwatch.opentelemetry;

import java.util.Objects;
import java.util.stream.Stream;

/**
 * Whether OpenTelemetry may be hearing this program's Kafka records. It hears one only in a batch's
 * iterator, and nothing shows that one was read by index.
 */
final class KafkaBatches {
  private KafkaBatches() {}

  static boolean areHeardByTheAgent() {
    String enabled =
        System.getProperty(
            "otel.instrumentation.kafka.enabled",
            System.getenv("OTEL_INSTRUMENTATION_KAFKA_ENABLED"));
    return !"false".equalsIgnoreCase(enabled)
        && hasClass("org/apache/kafka/clients/consumer/Consumer");
  }

  /** The library's entry has had these names. */
  static boolean areHeardByTheLibrary() {
    return Stream.of("v2_6/KafkaTelemetry", "KafkaTelemetry", "KafkaTracing")
        .anyMatch(name -> hasClass("io/opentelemetry/instrumentation/kafkaclients/" + name));
  }

  private static boolean hasClass(String path) {
    return Stream.of(
            Thread.currentThread().getContextClassLoader(), KafkaBatches.class.getClassLoader())
        .filter(Objects::nonNull)
        .anyMatch(loader -> loader.getResource(path + ".class") != null);
  }
}
