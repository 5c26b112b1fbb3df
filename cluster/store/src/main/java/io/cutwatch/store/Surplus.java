package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.Segment;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the segments that do not belong here, and gives them up a while after their three holders
 * have read all of their bytes back from segments. Those stores must go by the same members as this
 * one, so none of them can be giving up its own copy on the strength of ours.
 */
final class Surplus {
  /** Those that a partition had when the holders were first seen to have verified all of it. */
  private record Needless(List<Segment> segments, long sinceMillis) {}

  private static final long SURVEY_MILLIS = 1_000;

  private final Store store;
  private final long graceMillis;
  private Map<Partition, Needless> needless = Map.of();
  private Set<Integer> followed = new TreeSet<>();
  private long surveyAtMillis;

  Surplus(Store store, long graceMillis) {
    this.store = store;
    this.graceMillis = graceMillis;
  }

  /** Call when the members have changed. */
  void startOver() {
    needless = Map.of();
    survey();
  }

  /** Call when this store keeps a page as a stand-in. It must hear who else has that. */
  void standingIn(int group) {
    if (!followed.contains(group)) {
      followed.add(group);
      store.repairer.followGroups(List.copyOf(followed));
    }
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
    Map<Partition, Needless> waiting = new LinkedHashMap<>();
    Map<Partition, List<Segment>> due = new LinkedHashMap<>();
    for (Partition partition : store.catalog.partitions()) {
      if (!partition.belongsHere && partition.recent.bytes() > 0) {
        groups.add(partition.group);
      }
      if (!partition.belongsHere && !partition.segments.all().isEmpty()) {
        groups.add(partition.group);
        boolean verified = isVerifiedByAll(partition);
        Needless known = needless.get(partition);
        if (known == null || !Set.copyOf(partition.segments.all()).containsAll(known.segments())) {
          known = verified ? new Needless(partition.segments.all(), now) : null;
        }
        if (known != null) {
          waiting.put(partition, known);
          if (verified && now - known.sinceMillis() >= graceMillis) {
            due.put(partition, known.segments());
          }
        }
      }
    }
    needless = waiting;
    followed = groups;
    store.repairer.followGroups(List.copyOf(groups));
    store.files.dropIfIdle(due);
  }

  private boolean isVerifiedByAll(Partition partition) {
    List<Address> owners = store.catalog.placement().storesOfGroup(partition.group);
    return store.repairer.peers().stream()
            .filter(peer -> owners.contains(peer.address))
            .filter(
                peer ->
                    store.followers.stream().anyMatch(each -> each.agreesOnMembers(peer.address)))
            .filter(
                peer ->
                    partition.segments.isWithin(
                        (history, from) -> firstUnverified(peer, partition, history, from)))
            .count()
        == Placement.COPIES;
  }

  private static long firstUnverified(
      FollowedStore peer, Partition partition, long history, long from) {
    Message.Holding holding = peer.offers.of(partition, history);
    return holding == null
        ? from
        : Extent.firstMissing(holding.verified(), Math.max(from, holding.start()));
  }
}
