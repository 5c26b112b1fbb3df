package io.cutwatch.kafka;

import io.cutwatch.harness.Timing;
import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Times Kafka with and without the adapter. Run it with {@code clients/adapters/benchmark kafka}.
 */
public final class Benchmark {
  private static final String PAYLOAD = "x".repeat(100);

  private Benchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (Broker broker = new Broker()) {
      Timing.compare(
          "Kafka, record produced and then consumed",
          300_000,
          (records, client, server) -> time(broker, records, client, server));
    }
  }

  private static long time(
      Broker broker, int records, @Nullable Probe atProducer, @Nullable Probe atConsumer)
      throws Exception {
    TopicPartition partition = broker.newPartition();
    ProducerRecord<String, String> first = new ProducerRecord<>(partition.topic(), PAYLOAD);
    try (var producer = broker.producer(atProducer, Map.of());
        var consumer = broker.consumer(atConsumer, partition, Map.of())) {
      producer.send(first).get();
      consumer.poll(Duration.ofSeconds(30));

      long start = System.nanoTime();
      for (int i = 0; i < records; i++) {
        producer.send(new ProducerRecord<>(partition.topic(), PAYLOAD));
      }
      producer.flush();
      for (long offset = 0; offset < records; ) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
          offset = record.offset();
        }
      }
      return System.nanoTime() - start;
    }
  }
}
