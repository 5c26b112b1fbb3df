package io.cutwatch.kafka;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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

  /** Those whose flags fell in a failed callback, and that Kafka may or may not still count. */
  private final Map<TopicPartition, List<String>> unsettled = new ConcurrentHashMap<>();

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
      raise(partition, found.getOrDefault(partition, Found.NOTHING).entries(), "assigned");
    }
  }

  void release(Collection<TopicPartition> partitions, int generation, String note) {
    leaveStamp(lower(partitions, note), generation);
  }

  /** A consumer that leaves its group gives up all that it has in one callback. */
  boolean ownsOnly(Collection<TopicPartition> partitions) {
    return Set.copyOf(partitions).containsAll(owned.keySet());
  }

  /** Leaves no stamp, so that a match with the next owner is a gap until this is settled. */
  void mayHaveReleased(Collection<TopicPartition> partitions) {
    unsettled.putAll(lower(partitions, "the listener failed"));
  }

  /**
   * Call this first in every callback. Its own partitions would not do: a close can name some that
   * the consumer gave up long ago.
   *
   * @param added those of the assignment that this callback brings
   */
  void settle(Supplier<Set<TopicPartition>> assignment, Collection<TopicPartition> added) {
    if (unsettled.isEmpty()) {
      return;
    }
    Set<TopicPartition> kept = new HashSet<>(assignment.get());
    added.forEach(kept::remove);
    for (TopicPartition partition : kept) {
      List<String> accepted = unsettled.get(partition);
      if (accepted != null) {
        raise(partition, accepted, "still assigned");
      }
    }
    stampUnsettled();
  }

  void close() {
    unsettled.putAll(lower(List.copyOf(owned.keySet()), "closed"));
    stampUnsettled();
    stamps.close();
  }

  private void stampUnsettled() {
    leaveStamp(Map.copyOf(unsettled), NO_GENERATION);
    unsettled.clear();
  }

  private void raise(TopicPartition partition, List<String> accepted, String note) {
    unsettled.remove(partition);
    if (owned.put(partition, accepted) == null) {
      flagOf(partition).addOwner(note);
    }
  }

  /** Returns those of the partitions that were owned, with the entries accepted for each. */
  private Map<TopicPartition, List<String>> lower(
      Collection<TopicPartition> partitions, String note) {
    Map<TopicPartition, List<String>> covered = new HashMap<>();
    for (TopicPartition partition : partitions) {
      List<String> accepted = owned.remove(partition);
      if (accepted != null) {
        covered.put(partition, accepted);
        flagOf(partition).removeOwner(note);
      }
    }
    return covered;
  }

  private void leaveStamp(Map<TopicPartition, List<String>> covered, int generation) {
    if (!covered.isEmpty()) {
      String nextTurn = generation < FIRST_GENERATION ? null : Integer.toString(generation + 1);
      stamps.write(Handovers.entry(probe, nextTurn), covered);
    }
  }

  private OwnedFlag flagOf(TopicPartition partition) {
    return new OwnedFlag(flag, group + "/" + partition.topic() + "-" + partition.partition());
  }
}
