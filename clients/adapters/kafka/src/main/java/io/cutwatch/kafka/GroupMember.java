package io.cutwatch.kafka;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * The partitions that one consumer owns. Its turns are the group's generations, in each of which a
 * partition has at most one owner. Kafka makes one call at a time.
 */
final class GroupMember {
  /** For a generation that is unknown, or does not tell owners apart. */
  static final int NO_GENERATION = -1;

  private static final int FIRST_GENERATION = 1;

  private final Probe probe;
  private final KeyedFlag flag;
  private final String group;
  private final StampGroup stamps;

  /** With the entries that were accepted for each. */
  private final Map<TopicPartition, List<String>> owned = new ConcurrentHashMap<>();

  /**
   * Whether a release has failed, and may have left partitions here that Kafka no longer counts.
   */
  private volatile boolean hasFailedRelease;

  GroupMember(Probe probe, KeyedFlag flag, String group, StampGroup stamps) {
    this.probe = probe;
    this.flag = flag;
    this.group = group;
    this.stamps = stamps;
  }

  void acquire(Collection<TopicPartition> partitions, int generation) {
    if (partitions.isEmpty()) {
      return;
    }
    Map<TopicPartition, List<String>> stored = stamps.read();
    String turn = generation < FIRST_GENERATION ? null : Integer.toString(generation);
    Map<TopicPartition, Found> found = new HashMap<>();
    for (TopicPartition partition : partitions) {
      found.put(
          partition,
          stored == null
              ? Found.NOTHING
              : new Found(
                  stored.getOrDefault(partition, List.of()), turn, generation == FIRST_GENERATION));
    }
    Handovers.accept(probe, found.values());
    for (TopicPartition partition : partitions) {
      if (owned.put(partition, found.getOrDefault(partition, Found.NOTHING).entries()) == null) {
        flagOf(partition).addOwner("assigned");
      }
    }
  }

  void release(Collection<TopicPartition> partitions, int generation, String note) {
    Map<TopicPartition, List<String>> covered = new HashMap<>();
    for (TopicPartition partition : partitions) {
      List<String> accepted = owned.remove(partition);
      if (accepted != null) {
        covered.put(partition, accepted);
        flagOf(partition).removeOwner(note);
      }
    }
    if (!covered.isEmpty()) {
      String nextTurn = generation < FIRST_GENERATION ? null : Integer.toString(generation + 1);
      stamps.write(Handovers.entry(probe, nextTurn), covered);
    }
  }

  void releaseFailed() {
    hasFailedRelease = true;
  }

  /** Kafka does not repeat a release that fails in {@code unsubscribe}. */
  void dropFailedReleases(Supplier<Set<TopicPartition>> assignment) {
    if (hasFailedRelease) {
      Set<TopicPartition> kept = assignment.get();
      List<TopicPartition> gone =
          owned.keySet().stream().filter(partition -> !kept.contains(partition)).toList();
      release(gone, NO_GENERATION, "no longer assigned");
    }
  }

  void close() {
    release(List.copyOf(owned.keySet()), NO_GENERATION, "closed");
    stamps.close();
  }

  private OwnedFlag flagOf(TopicPartition partition) {
    return new OwnedFlag(flag, group + "/" + partition.topic() + "-" + partition.partition());
  }
}
