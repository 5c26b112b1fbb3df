package io.cutwatch.kafka;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;

/**
 * Keeps a flag true for each partition that this process is assigned, and passes a stamp from each
 * owner to the next. A key is {@code group/topic-partition}. Thread-safe: make one for each group,
 * and share it among the process's consumers.
 *
 * <pre>{@code
 * var ownership = new PartitionOwnership(probe, "owns", settings);
 * consumer.subscribe(topics, ownership.listener(consumer, yourListener));
 * // two-owners: owns[$partition]@$a AND owns[$partition]@$b WHILE ALIVE
 * }</pre>
 */
public final class PartitionOwnership {
  private static final ConsumerRebalanceListener NO_LISTENER =
      new ConsumerRebalanceListener() {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
      };

  private final Probe probe;
  private final KeyedFlag flag;
  private final String group;
  private final ReleaseStamps stamps;

  /**
   * The consumers that own each partition, with the stamps that each accepted for it. There are two
   * when one has been expelled and does not know it yet.
   */
  private final Map<TopicPartition, Map<Consumer<?, ?>, List<String>>> owners = new HashMap<>();

  /**
   * @param settings the consumers' settings, as a map or as properties
   * @throws ConfigException if they name no group
   */
  public PartitionOwnership(Probe probe, String flag, Map<?, ?> settings) {
    Map<String, Object> copy = KafkaStamps.copyOf(settings);
    if (!(copy.get(ConsumerConfig.GROUP_ID_CONFIG) instanceof String id) || id.isBlank()) {
      throw new ConfigException("PartitionOwnership needs settings with a group.id");
    }
    this.probe = probe;
    this.flag = probe.keyedFlag(flag);
    this.group = id.trim();
    this.stamps = new ReleaseStamps(probe, group, copy);
  }

  /** The listener for a consumer that has none of its own. */
  public ConsumerRebalanceListener listener(Consumer<?, ?> consumer) {
    return listener(consumer, NO_LISTENER);
  }

  /** Wraps the consumer's own listener. A partition is owned throughout each of its callbacks. */
  public ConsumerRebalanceListener listener(
      Consumer<?, ?> consumer, ConsumerRebalanceListener application) {
    if (!probe.isEnabled()) {
      return application;
    }
    return new ConsumerRebalanceListener() {
      @Override
      public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        raise(consumer, stamps.accept(partitions));
        application.onPartitionsAssigned(partitions);
      }

      @Override
      public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        try {
          application.onPartitionsRevoked(partitions);
        } finally {
          stamps.leave(lower(consumer, partitions, "revoked"));
        }
      }

      /** Leaves a stamp too, because a healthy member that closes in a rebalance is told this. */
      @Override
      public void onPartitionsLost(Collection<TopicPartition> partitions) {
        try {
          application.onPartitionsLost(partitions);
        } finally {
          stamps.leave(lower(consumer, partitions, "lost"));
        }
      }
    };
  }

  private synchronized void raise(
      Consumer<?, ?> consumer, Map<TopicPartition, List<String>> accepted) {
    accepted.forEach(
        (partition, itsStamps) -> {
          owners
              .computeIfAbsent(partition, unused -> new IdentityHashMap<>())
              .put(consumer, itsStamps);
          flag.set(key(partition), true, "assigned");
        });
  }

  /** Returns those of the partitions that the consumer owned, with the stamps that it accepted. */
  private synchronized Map<TopicPartition, List<String>> lower(
      Consumer<?, ?> consumer, Collection<TopicPartition> partitions, String note) {
    Map<TopicPartition, List<String>> released = new HashMap<>();
    for (TopicPartition partition : partitions) {
      Map<Consumer<?, ?>, List<String>> itsOwners = owners.get(partition);
      if (itsOwners != null && itsOwners.containsKey(consumer)) {
        released.put(partition, itsOwners.remove(consumer));
        if (itsOwners.isEmpty()) {
          owners.remove(partition);
          flag.set(key(partition), false, note);
        }
      }
    }
    return released;
  }

  private String key(TopicPartition partition) {
    return group + "/" + partition.topic() + "-" + partition.partition();
  }
}
