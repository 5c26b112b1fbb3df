package io.cutwatch.kafka;

import io.cutwatch.kafka.ReleaseStamps.Release;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.WakeupException;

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

  private static final long MOST_PATIENCE_MS = 10_000;

  /**
   * One consumer's partitions, with the stamps that it accepted for each.
   *
   * @param unfinished those whose last callback was cut short, so that Kafka may still count them
   */
  private record Member(
      ReleaseStamps stamps,
      Map<TopicPartition, List<String>> owned,
      Map<TopicPartition, List<String>> unfinished) {}

  private final Probe probe;
  private final KeyedFlag flag;
  private final String group;
  private final Map<String, Object> settings;
  private final Map<Consumer<?, ?>, Member> members = new WeakHashMap<>();

  /** A partition has two owners when one has been expelled and does not know it yet. */
  private final Map<TopicPartition, Integer> ownerCounts = new HashMap<>();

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
    Member member = memberFor(consumer);
    return new ConsumerRebalanceListener() {
      @Override
      public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        raise(member, member.stamps().accept(partitions));
        application.onPartitionsAssigned(partitions);
      }

      @Override
      public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        release(
            member, partitions, Release.REVOKED, () -> application.onPartitionsRevoked(partitions));
      }

      /** Leaves a stamp too, because a healthy member that closes in a rebalance is told this. */
      @Override
      public void onPartitionsLost(Collection<TopicPartition> partitions) {
        release(member, partitions, Release.LOST, () -> application.onPartitionsLost(partitions));
      }
    };
  }

  private synchronized Member memberFor(Consumer<?, ?> consumer) {
    return members.computeIfAbsent(consumer, this::newMember);
  }

  private Member newMember(Consumer<?, ?> consumer) {
    Member member =
        new Member(
            new ReleaseStamps(probe, new StampGroup(group, settings), assignmentPatience()),
            new HashMap<>(),
            new HashMap<>());
    // Some clients skip the listener if they are interrupted, or have no time to close.
    CloseHook.add(consumer, () -> release(member, ownedBy(member), Release.CLOSED, () -> {}));
    return member;
  }

  private synchronized List<TopicPartition> ownedBy(Member member) {
    return List.copyOf(member.owned().keySet());
  }

  /** Within the consumer's own limits, and well short of getting it expelled. */
  private Duration assignmentPatience() {
    long limitMs =
        Math.min(
            millis(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG),
            millis(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG) / 2);
    return Duration.ofMillis(Math.min(limitMs, MOST_PATIENCE_MS));
  }

  private int millis(String setting) {
    return ConfigDef.parseType(setting, settings.get(setting), ConfigDef.Type.INT)
            instanceof Integer given
        ? given
        : Integer.MAX_VALUE;
  }

  /**
   * After some failures Kafka keeps the partitions and calls again, unless it was already leaving
   * the group. So each such call releases them, and the next takes them back first.
   */
  private void release(
      Member member, Collection<TopicPartition> given, Release how, Runnable callback) {
    List<TopicPartition> partitions = List.copyOf(given);
    takeBack(member, partitions);
    boolean cutShort = true; // No protocol goes on after an Error.
    try {
      callback.run();
      cutShort = false;
    } catch (Exception e) {
      cutShort = keepsPartitionsAfter(e, how);
      throw e;
    } finally {
      Map<TopicPartition, List<String>> released = lower(member, partitions, how, cutShort);
      member.stamps().leave(released, cutShort && how != Release.LOST ? Release.UNFINISHED : how);
    }
  }

  /** The classic protocol gives them up after any other exception. */
  private boolean keepsPartitionsAfter(Exception failure, Release how) {
    return failure instanceof WakeupException
        || failure instanceof InterruptException
        || (how == Release.REVOKED
            && settings.get("group.protocol") instanceof String protocol
            && protocol.trim().equalsIgnoreCase("consumer"));
  }

  private synchronized void takeBack(Member member, List<TopicPartition> partitions) {
    Map<TopicPartition, List<String>> unfinished = new HashMap<>(member.unfinished());
    unfinished.keySet().retainAll(new HashSet<>(partitions));
    raise(member, unfinished);
  }

  private synchronized void raise(Member member, Map<TopicPartition, List<String>> accepted) {
    accepted.forEach(
        (partition, itsStamps) -> {
          member.unfinished().remove(partition);
          if (member.owned().put(partition, itsStamps) == null) {
            ownerCounts.merge(partition, 1, Integer::sum);
          }
          flag.set(key(partition), true, "assigned");
        });
  }

  /** Returns those of the partitions that the consumer owned, with the stamps that it accepted. */
  private synchronized Map<TopicPartition, List<String>> lower(
      Member member, List<TopicPartition> partitions, Release how, boolean cutShort) {
    Map<TopicPartition, List<String>> released = new HashMap<>();
    for (TopicPartition partition : partitions) {
      List<String> itsStamps = member.owned().remove(partition);
      if (itsStamps != null) {
        released.put(partition, itsStamps);
        if (ownerCounts.merge(partition, -1, Integer::sum) == 0) {
          ownerCounts.remove(partition);
          flag.set(key(partition), false, how == Release.LOST ? "lost" : "revoked");
        }
      }
    }
    if (cutShort) {
      member.unfinished().putAll(released);
    }
    return released;
  }

  private String key(TopicPartition partition) {
    return group + "/" + partition.topic() + "-" + partition.partition();
  }
}
