package io.cutwatch.kafka;

import io.cutwatch.history.Caveats;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one consumer owns. Its turns are the group's generations, in each of which a
 * partition has at most one owner. Kafka makes one call at a time.
 */
final class GroupMember {
  /** For a generation that is unknown, or does not tell owners apart. */
  static final int NO_GENERATION = -1;

  private static final int FIRST_GENERATION = 1;

  private final Probe probe;
  private final String flagName;
  private final KeyedFlag flag;
  private final String group;
  private final StampGroup stamps;

  private record Tenure(Hold hold, List<String> accepted) {}

  private final Map<TopicPartition, Tenure> owned = new ConcurrentHashMap<>();

  /** Those whose flags fell in a failed callback, and that Kafka may or may not still count. */
  private final Map<TopicPartition, List<String>> unsettled = new ConcurrentHashMap<>();

  /** Open while any are unsettled. It stays open for good if Kafka did keep one. */
  private volatile @Nullable Hold unsure;

  GroupMember(Probe probe, String flagName, String group, StampGroup stamps) {
    this.probe = probe;
    this.flagName = flagName;
    this.flag = probe.keyedFlag(flagName);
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
    partitions.stream().map(TopicPartition::topic).distinct().forEach(this::declareScope);
    for (TopicPartition partition : partitions) {
      raise(partition, found.getOrDefault(partition, Found.NOTHING).entries(), "assigned");
    }
  }

  /** Another cluster may have a group and a topic of the same names. */
  private void declareScope(String topic) {
    stamps.withClusterId(id -> probe.flag(Caveats.scope(flagName, group + "/" + topic, id)));
  }

  void release(Collection<TopicPartition> partitions, int generation, String note) {
    leaveStamp(lower(partitions, note), generation);
  }

  /**
   * Kafka gives the partitions up after some failures. After the others it keeps them and calls
   * again, unless the consumer was leaving or rejoining its group, which a callback is not told.
   *
   * @param endsDespiteFailure which never holds of a wakeup, an interrupt or an {@code Error}
   */
  void releaseAfter(
      Runnable callback,
      List<TopicPartition> given,
      boolean endsDespiteFailure,
      int generation,
      String note) {
    boolean hasEnded = false;
    try {
      callback.run();
      hasEnded = true;
    } catch (Exception e) {
      hasEnded =
          endsDespiteFailure && !(e instanceof WakeupException || e instanceof InterruptException);
      throw e;
    } finally {
      if (hasEnded) {
        release(given, generation, note);
      } else if (!owned.isEmpty() && ownsOnly(given)) {
        mayHaveReleased(given);
      }
    }
  }

  /**
   * A consumer that leaves its group, or rejoins it eagerly, gives up all that it has in one
   * callback.
   */
  private boolean ownsOnly(Collection<TopicPartition> partitions) {
    return Set.copyOf(partitions).containsAll(owned.keySet());
  }

  /** Leaves no stamp, so that a match with the next owner is a gap until this is settled. */
  private void mayHaveReleased(Collection<TopicPartition> partitions) {
    unsure = probe.flag(Caveats.mayBeTrue(flagName)).hold();
    unsettled.putAll(lower(partitions, "the listener failed"));
  }

  /** What a consumer kept through a failed callback may have had other owners meanwhile. */
  void assign(
      Collection<TopicPartition> added, Supplier<Set<TopicPartition>> assignment, int generation) {
    Set<TopicPartition> gained = new LinkedHashSet<>(added);
    if (gained.addAll(unsettledIn(assignment).keySet())) {
      unsure = null;
    }
    stampUnsettled();
    acquire(gained, generation);
  }

  /**
   * Call this first in a callback that takes partitions away. Those would not do: a close can name
   * some that the consumer gave up long ago.
   */
  void settle(Supplier<Set<TopicPartition>> assignment) {
    Map<TopicPartition, List<String>> kept = unsettledIn(assignment);
    if (!kept.isEmpty()) {
      unsure = null;
    }
    kept.forEach((partition, accepted) -> raise(partition, accepted, "still assigned"));
    stampUnsettled();
  }

  private Map<TopicPartition, List<String>> unsettledIn(Supplier<Set<TopicPartition>> assignment) {
    Map<TopicPartition, List<String>> kept = new HashMap<>(unsettled);
    if (!kept.isEmpty()) {
      kept.keySet().retainAll(assignment.get());
    }
    return kept;
  }

  void close() {
    unsettled.putAll(lower(List.copyOf(owned.keySet()), "closed"));
    stampUnsettled();
    stamps.close();
  }

  private void stampUnsettled() {
    leaveStamp(Map.copyOf(unsettled), NO_GENERATION);
    unsettled.clear();
    Hold settled = unsure;
    if (settled != null) {
      settled.close();
    }
  }

  private void raise(TopicPartition partition, List<String> accepted, String note) {
    unsettled.remove(partition);
    Tenure before = owned.get(partition);
    Hold hold = before == null ? flagOf(partition).addOwner(note) : before.hold();
    owned.put(partition, new Tenure(hold, accepted));
  }

  /** Returns those of the partitions that were owned, with the entries accepted for each. */
  private Map<TopicPartition, List<String>> lower(
      Collection<TopicPartition> partitions, String note) {
    Map<TopicPartition, List<String>> covered = new HashMap<>();
    for (TopicPartition partition : partitions) {
      Tenure tenure = owned.remove(partition);
      if (tenure != null) {
        covered.put(partition, tenure.accepted());
        tenure.hold().close(note);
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
