package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Holder;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** A real broker on loopback, in a process of its own. A client with no probe has no adapter. */
final class Broker implements AutoCloseable {
  private final Path directory = Files.createTempDirectory("cutwatch-kafka-");
  private final String address;
  private final Process server;
  private final Admin admin;

  Broker() throws Exception {
    List<Address> free = FreePorts.forNodes(2);
    address = free.get(0).toString();
    String controller = free.get(1).toString();
    // The broker needs the clients' jar of its own version, whichever one the tests use.
    String classPath =
        System.getProperty("broker.clients", "")
            + File.pathSeparator
            + System.getProperty("java.class.path");
    server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                "io.cutwatch.kafka.BrokerProcess",
                directory.toString(),
                address,
                controller)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(server.inputReader().readLine()).isEqualTo("ready");
    admin = Admin.create(Map.of("bootstrap.servers", address));
    // The first call about any group makes the topic of offsets, which takes long.
    admin.listConsumerGroupOffsets("any").partitionsToOffsetAndMetadata().get();
  }

  /** Gives every test class's {@code Broker} parameter the same one, and closes it at the end. */
  static final class Shared extends TypeBasedParameterResolver<Broker> {
    @Override
    public Broker resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(Broker.class);
    }
  }

  String address() {
    return address;
  }

  /** Stops the broker's process until the result is closed. */
  AutoCloseable pause() throws Exception {
    Holder.pause(server);
    return () -> Holder.signal(server, "CONT");
  }

  Admin admin() {
    return admin;
  }

  String newTopic(int partitions) throws Exception {
    String topic = "topic-" + UUID.randomUUID();
    admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
    // The controller answers before the broker knows, which would refuse an offset for it.
    while (!admin.listTopics().names().get().contains(topic)) {
      Thread.sleep(10);
    }
    return topic;
  }

  /** The one partition of a new topic. */
  TopicPartition newPartition() throws Exception {
    return new TopicPartition(newTopic(1), 0);
  }

  /** What the owners in the group have left. */
  String storedEntries(String group, TopicPartition partition) throws Exception {
    OffsetAndMetadata stored =
        admin
            .listConsumerGroupOffsets(group + ".cutwatch")
            .partitionsToOffsetAndMetadata()
            .get()
            .get(partition);
    return stored == null ? "" : stored.metadata();
  }

  KafkaProducer<String, String> producer(@Nullable Probe probe, Map<String, Object> extra) {
    Map<String, Object> settings = settings(extra);
    return new KafkaProducer<>(
        probe == null ? settings : KafkaStamps.producer(probe, settings),
        new StringSerializer(),
        new StringSerializer());
  }

  /** A consumer of the partition, in the group that is named after its topic. */
  KafkaConsumer<String, String> consumer(
      @Nullable Probe probe, TopicPartition partition, Map<String, Object> extra) {
    Map<String, Object> settings = settings(extra);
    settings.put("group.id", partition.topic());
    settings.put("enable.auto.commit", false);
    settings.put("auto.offset.reset", "earliest");
    settings.put("fetch.max.wait.ms", 10);
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            probe == null ? settings : KafkaStamps.consumer(probe, settings),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(partition));
    return consumer;
  }

  private Map<String, Object> settings(Map<String, Object> extra) {
    Map<String, Object> settings = new HashMap<>(extra);
    settings.put("bootstrap.servers", address);
    settings.put("retry.backoff.ms", 10);
    return settings;
  }

  @Override
  public void close() throws Exception {
    admin.close();
    server.getOutputStream().close();
    server.waitFor();
    Directories.deleteTree(directory);
  }
}
