package io.cutwatch.kafka;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsReporter;

/** Hears of a consumer's close, as its reporters of metrics do. Kafka has no listener for that. */
record CloseHook(Runnable action) implements MetricsReporter {
  /** Does nothing for a wrapper, or for a client from before the consumer protocol. */
  static void add(Consumer<?, ?> consumer, Runnable action) {
    if (!(consumer instanceof KafkaConsumer)) {
      return;
    }
    try {
      Method registry = KafkaConsumer.class.getDeclaredMethod("metricsRegistry");
      if (registry.trySetAccessible() && registry.invoke(consumer) instanceof Metrics metrics) {
        metrics.addReporter(new CloseHook(action));
      }
    } catch (ReflectiveOperationException older) {
      // Those call the listener as they close.
    }
  }

  @Override
  public void close() {
    action.run();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void init(List<KafkaMetric> metrics) {}

  @Override
  public void metricChange(KafkaMetric metric) {}

  @Override
  public void metricRemoval(KafkaMetric metric) {}
}
