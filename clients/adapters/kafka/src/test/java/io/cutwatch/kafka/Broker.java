package io.cutwatch.kafka;

import io.cutwatch.launch.FreePorts;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.jspecify.annotations.Nullable;

/** A real broker on loopback. A client with no probe has no adapter. */
final class Broker implements AutoCloseable {
  private final Path directory = Files.createTempDirectory("cutwatch-kafka-");
  private final String address;
  private final KafkaRaftServer server;
  private final Admin admin;

  /** Started by hand, because Kafka's test kit listens on every interface. */
  Broker() throws Exception {
    List<Address> free = FreePorts.forNodes(2);
    address = free.get(0).toString();
    String controller = free.get(1).toString();
    new Formatter()
        .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .addDirectory(directory.toString())
        .setMetadataLogDirectory(directory.toString())
        .setControllerListenerName("CONTROLLER")
        .run();
    Map<String, String> settings =
        Map.of(
            "process.roles", "broker,controller",
            "node.id", "1",
            "log.dirs", directory.toString(),
            "listeners", "PLAINTEXT://" + address + ",CONTROLLER://" + controller,
            "controller.listener.names", "CONTROLLER",
            "controller.quorum.voters", "1@" + controller,
            "offsets.topic.replication.factor", "1",
            "offsets.topic.num.partitions", "1",
            "log.cleaner.enable", "false");
    server = new KafkaRaftServer(new KafkaConfig(settings), Time.SYSTEM);
    server.startup();
    admin = Admin.create(Map.of("bootstrap.servers", address));
  }

  /** The one partition of a new topic. */
  TopicPartition newPartition() throws Exception {
    String topic = "topic-" + UUID.randomUUID();
    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    return new TopicPartition(topic, 0);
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
    server.shutdown();
    server.awaitShutdown();
    Directories.deleteTree(directory);
  }
}
