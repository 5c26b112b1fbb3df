package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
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
  private final String flag;
  private final String group;
  private final Map<String, Object> settings;
  private final Map<Consumer<?, ?>, GroupMember> members = new WeakHashMap<>();

  /**
   * @param settings the consumers' settings, as a map or as properties
   * @throws ConfigException if they name no group
   */
  public PartitionOwnership(Probe probe, String flag, Map<?, ?> settings) {
    Map<String, Object> copy = KafkaStamps.copyOf(settings);
    if (probe.isEnabled()) {
      // As the consumer does, this has the config providers fill in any variables.
      copy =
          new HashMap<>(new AbstractConfig(new ConfigDef(), copy, /* doLog= */ false).originals());
    }
    if (!(copy.get(ConsumerConfig.GROUP_ID_CONFIG) instanceof String id) || id.isBlank()) {
      throw new ConfigException("PartitionOwnership needs settings with a group.id");
    }
    this.probe = probe;
    this.flag = flag;
    probe.keyedFlag(flag);
    this.group = id.trim();
    this.settings = copy;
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
    GroupMember member = track(consumer);
    return new ConsumerRebalanceListener() {
      @Override
      public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        member.assign(partitions, () -> assignmentOf(consumer), generationOf(consumer));
        application.onPartitionsAssigned(partitions);
      }

      @Override
      public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        member.settle(() -> assignmentOf(consumer));
        member.releaseAfter(
            () -> application.onPartitionsRevoked(partitions),
            List.copyOf(partitions),
            /* endsDespiteFailure= */ isClassic(),
            generationOf(consumer),
            "revoked");
      }

      /** Leaves a stamp too, because a healthy member that closes in a rebalance is told this. */
      @Override
      public void onPartitionsLost(Collection<TopicPartition> partitions) {
        member.settle(() -> assignmentOf(consumer));
        member.releaseAfter(
            () -> application.onPartitionsLost(partitions),
            List.copyOf(partitions),
            /* endsDespiteFailure= */ true,
            GroupMember.NO_GENERATION,
            "lost");
      }
    };
  }

  private synchronized GroupMember track(Consumer<?, ?> consumer) {
    return members.computeIfAbsent(consumer, this::newMember);
  }

  private GroupMember newMember(Consumer<?, ?> consumer) {
    StampGroup stamps = new StampGroup(group, settings);
    GroupMember member = new GroupMember(probe, flag, group, stamps);
    CloseHook.add(consumer, member::close);
    stamps.openFor(consumer);
    return member;
  }

  private boolean isClassic() {
    return !(settings.get("group.protocol") instanceof String protocol)
        || protocol.trim().equalsIgnoreCase("classic");
  }

  private static Set<TopicPartition> assignmentOf(Consumer<?, ?> consumer) {
    try {
      return consumer.assignment();
    } catch (RuntimeException e) {
      return Set.of(); // The program's own callback must still run.
    }
  }

  /** One static member can replace another with no new generation. */
  private static int generationOf(Consumer<?, ?> consumer) {
    try {
      ConsumerGroupMetadata metadata = consumer.groupMetadata();
      return metadata.groupInstanceId().isPresent()
          ? GroupMember.NO_GENERATION
          : metadata.generationId();
    } catch (RuntimeException e) {
      return GroupMember.NO_GENERATION; // A wrapper need not support the call.
    }
  }
}
