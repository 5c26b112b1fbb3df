package io.cutwatch.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.jspecify.annotations.Nullable;

/**
 * A list of words for each partition. They are kept in the offset metadata of a second group that
 * has no members, so the application's own offsets stay untouched. For one thread at a time.
 */
class StampGroup {
  private static final String BOOTSTRAP = AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG;
  private static final String ASIDE = ".late";
  private static final Duration FIRST_ATTEMPT = Duration.ofSeconds(2);
  private static final Duration LONGEST_ATTEMPT = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final String name;
  private final Map<String, Object> settings;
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

  String name() {
    return name;
  }

  Map<TopicPartition, List<String>> read(Collection<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    return readFrom(name, partitions);
  }

  void write(Map<TopicPartition, List<String>> words)
      throws ExecutionException, InterruptedException {
    writeTo(name, words);
  }

  /** A second list for each partition, which is empty if an ACL refuses it. */
  Map<TopicPartition, List<String>> readAside(Collection<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    try {
      return readFrom(name + ASIDE, partitions);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof GroupAuthorizationException) {
        return Map.of();
      }
      throw e;
    }
  }

  /** Returns false if an ACL refuses it, or it has no room. */
  boolean writeAside(Map<TopicPartition, List<String>> words)
      throws ExecutionException, InterruptedException {
    try {
      writeTo(name + ASIDE, words);
      return true;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof GroupAuthorizationException
          || e.getCause() instanceof OffsetMetadataTooLarge) {
        return false;
      }
      throw e;
    }
  }

  private Map<TopicPartition, List<String>> readFrom(
      String group, Collection<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> stored =
        call(client -> client.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    Map<TopicPartition, List<String>> words = new HashMap<>();
    partitions.forEach(partition -> words.put(partition, wordsIn(stored.get(partition))));
    return words;
  }

  private static List<String> wordsIn(@Nullable OffsetAndMetadata offset) {
    return offset == null || offset.metadata().isEmpty()
        ? List.of()
        : List.of(offset.metadata().split(" "));
  }

  private void writeTo(String group, Map<TopicPartition, List<String>> words)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    words.forEach(
        (partition, all) ->
            offsets.put(partition, new OffsetAndMetadata(0, String.join(" ", all))));
    call(client -> client.alterConsumerGroupOffsets(group, offsets).all());
  }

  /**
   * A client picks one bootstrap address at random, and may wait for ever if that broker is silent.
   * So a slow attempt is followed by one at each address in turn, with more time in each round.
   */
  private <T> T call(Function<Admin, Future<T>> request)
      throws ExecutionException, InterruptedException {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    long attemptMs = FIRST_ATTEMPT.toMillis();
    if (admin == null) {
      admin = Admin.create(settings);
    }
    for (int turn = 0; ; turn++) {
      try {
        return request.apply(admin).get(attemptMs, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        disconnect();
        if (deadlineNs - System.nanoTime() < 0) {
          throw new ExecutionException(e);
        }
      }
      List<?> addresses = bootstrapAddresses();
      if (turn > 0 && turn % addresses.size() == 0) {
        attemptMs = Math.min(2 * attemptMs, LONGEST_ATTEMPT.toMillis());
      }
      admin = connectTo(addresses.get(turn % addresses.size()));
    }
  }

  private Admin connectTo(Object address) {
    Map<String, Object> atOneAddress = new HashMap<>(settings);
    atOneAddress.put(BOOTSTRAP, List.of(address));
    try {
      return Admin.create(atOneAddress);
    } catch (KafkaException doesNotResolve) {
      return Admin.create(settings);
    }
  }

  private List<?> bootstrapAddresses() {
    return (List<?>) ConfigDef.parseType(BOOTSTRAP, settings.get(BOOTSTRAP), ConfigDef.Type.LIST);
  }

  /** The next read or write connects again. */
  void disconnect() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }
}
