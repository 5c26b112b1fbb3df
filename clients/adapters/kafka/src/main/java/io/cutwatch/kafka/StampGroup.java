package io.cutwatch.kafka;

import io.cutwatch.probe.ownership.Handovers;
import java.lang.ref.Cleaner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's connection to the entries of each partition's owners. They are the offset metadata
 * of a second group that has no members, so the application's own offsets stay untouched. The calls
 * are made in order, on a thread of their own. Thread-safe.
 */
final class StampGroup {
  private static final String BOOTSTRAP = AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG;
  private static final Duration TIME_FOR_AN_ADDRESS = Duration.ofSeconds(1);
  private static final Cleaner CLEANER = Cleaner.create();

  private final String name;
  private final Map<String, Object> settings;
  private final ExecutorService inOrder =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          work -> {
            Thread thread = new Thread(work, "cutwatch-kafka");
            thread.setDaemon(true);
            return thread;
          });

  private final CompletableFuture<String> clusterId = new CompletableFuture<>();

  /** Only that thread uses this. */
  private @Nullable Admin admin;

  StampGroup(String group, Map<String, Object> consumerSettings) {
    // A suffix, so that an ACL on the group's prefix covers it.
    this.name = group + ".cutwatch";
    this.settings = new HashMap<>(consumerSettings);
    // The admin client then numbers itself, and cannot clash with another in JMX.
    settings.remove(AdminClientConfig.CLIENT_ID_CONFIG);
    // An admin client refuses some pairs of these that a consumer takes.
    settings.remove(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    settings.remove(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
  }

  /** Connects while the consumer joins its group, since a first call can take too long to await. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call meets any failure again.
  void openFor(Object consumer) {
    CLEANER.register(consumer, this::close); // Not every consumer tells of its close.
    inOrder.submit(this::stored);
  }

  /** Runs the action at once after any read that succeeded, and else when the cluster answers. */
  @SuppressWarnings("FutureReturnValueIgnored") // It never fails.
  void withClusterId(Consumer<String> action) {
    clusterId.thenAccept(action);
  }

  /** Returns null if the entries could not be had in time. */
  @Nullable Map<TopicPartition, List<String>> read() {
    Future<Map<TopicPartition, List<String>>> read = inOrder.submit(this::stored);
    Map<TopicPartition, List<String>> entries = Handovers.await(read);
    read.cancel(false);
    return entries;
  }

  /**
   * Stores the entry for each partition, in place of those that it covers. Any others stay: an
   * expelled member that wakes must not erase the entry of the one that replaced it.
   */
  void write(String entry, Map<TopicPartition, List<String>> covered) {
    Handovers.await(inOrder.submit(() -> replace(entry, covered)));
  }

  /** Disconnects once the calls so far have ended, and does not wait for that. */
  void close() {
    inOrder.execute(
        () -> {
          if (admin != null) {
            admin.close(Duration.ZERO);
            admin = null;
          }
        });
  }

  private Map<TopicPartition, List<String>> stored()
      throws ExecutionException, InterruptedException {
    if (!clusterId.isDone()) {
      clusterId.complete(String.valueOf(admin().describeCluster().clusterId().get()));
    }
    Map<TopicPartition, List<String>> entries = new HashMap<>();
    admin()
        .listConsumerGroupOffsets(name)
        .partitionsToOffsetAndMetadata()
        .get()
        .forEach((partition, offset) -> entries.put(partition, entriesIn(offset)));
    return entries;
  }

  private static List<String> entriesIn(@Nullable OffsetAndMetadata offset) {
    return offset == null
        ? List.of()
        : Stream.of(offset.metadata().split(" ")).filter(Handovers::isEntry).toList();
  }

  private Void replace(String entry, Map<TopicPartition, List<String>> covered)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, List<String>> stored = stored();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    covered.forEach(
        (partition, replaced) -> {
          List<String> entries = new ArrayList<>(stored.getOrDefault(partition, List.of()));
          entries.removeAll(replaced);
          entries.add(entry);
          offsets.put(partition, new OffsetAndMetadata(0, String.join(" ", entries)));
        });
    return admin().alterConsumerGroupOffsets(name, offsets).all().get();
  }

  private Admin admin() throws InterruptedException {
    if (admin == null) {
      admin = connect();
    }
    return admin;
  }

  /** A client picks one bootstrap address at random, and may wait for ever if that is silent. */
  private Admin connect() throws InterruptedException {
    if (ConfigDef.parseType(BOOTSTRAP, settings.get(BOOTSTRAP), ConfigDef.Type.LIST)
            instanceof List<?> addresses
        && addresses.size() > 1) {
      for (Object address : addresses) {
        Admin answering = answeringAt(address);
        if (answering != null) {
          return answering;
        }
      }
    }
    return Admin.create(settings);
  }

  private @Nullable Admin answeringAt(Object address) throws InterruptedException {
    Map<String, Object> atOneAddress = new HashMap<>(settings);
    atOneAddress.put(BOOTSTRAP, List.of(address));
    Admin client = null;
    try {
      client = Admin.create(atOneAddress);
      client.describeCluster().nodes().get(TIME_FOR_AN_ADDRESS.toMillis(), TimeUnit.MILLISECONDS);
      return client;
    } catch (KafkaException | ExecutionException | TimeoutException e) {
      if (client != null) {
        client.close(Duration.ZERO);
      }
      return null;
    }
  }
}
