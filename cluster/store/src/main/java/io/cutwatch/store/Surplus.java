package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the partitions that do not belong here, and gives each up a while after its three stores
 * have read all of it back from their segments. Those stores must go by the same members as this
 * one, so none of them can be giving up its own copy on the strength of ours.
 */
final class Surplus {
  private static final long SURVEY_MILLIS = 1_000;

  private final Store store;
  private final long graceMillis;
  private Map<Partition, Long> needlessSinceMillis = Map.of();
  private long surveyAtMillis;

  Surplus(Store store, long graceMillis) {
    this.store = store;
    this.graceMillis = graceMillis;
  }

  /** Call when the members have changed. */
  void startOver() {
    needlessSinceMillis = Map.of();
    survey();
  }

  void surveyIfDue() {
    if (store.clock.millis() >= surveyAtMillis) {
      survey();
    }
  }

  private void survey() {
    long now = store.clock.millis();
    surveyAtMillis = now + SURVEY_MILLIS;
    Set<Integer> groups = new TreeSet<>();
    for (Stream stream : store.catalog.streams()) {
      if (!stream.partition.belongsHere && stream.kept > stream.handed()) {
        groups.add(stream.partition.group);
      }
    }
    Map<Partition, Long> needless = new LinkedHashMap<>();
    for (Partition partition : store.catalog.partitions()) {
      if (!partition.belongsHere && !partition.segments.all().isEmpty()) {
        groups.add(partition.group);
        if (isVerifiedByAll(partition)) {
          needless.put(partition, needlessSinceMillis.getOrDefault(partition, now));
        }
      }
    }
    needlessSinceMillis = needless;
    store.repairer.followGroups(List.copyOf(groups));
    store.files.dropIfIdle(
        needless.entrySet().stream()
            .filter(each -> now - each.getValue() >= graceMillis)
            .map(Map.Entry::getKey)
            .toList());
  }

  private boolean isVerifiedByAll(Partition partition) {
    List<Address> owners = store.catalog.placement().storesOfGroup(partition.group);
    return store.repairer.peers().stream()
            .filter(peer -> owners.contains(peer.address))
            .filter(
                peer ->
                    store.followers.stream().anyMatch(each -> each.agreesOnMembers(peer.address)))
            .filter(
                peer -> partition.segments.endsBy(history -> verifiedBy(peer, partition, history)))
            .count()
        == Placement.COPIES;
  }

  private static long verifiedBy(FollowedStore peer, Partition partition, long history) {
    Message.Holding holding = peer.offers.of(partition, history);
    return holding == null ? 0 : holding.verified();
  }
}
