package io.cutwatch.node.post;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members, and which of them hold each history. For a while after a change, those that held it
 * before come last, since their successors have yet to copy and index it. Thread-safe.
 */
final class Holders {
  static final Holders NONE = new Holders(List.of(), null, 0);

  /** No longer than a store keeps a copy that has become surplus. */
  private static final long HANDOVER_NANOS = Duration.ofMinutes(2).toNanos();

  private final List<ClusterView.Member> members;
  private final List<String> nodes;
  private final Map<Address, String> nodeByStore = new HashMap<>();
  private final Placement placement;
  private final @Nullable Placement before;
  private final long changedNanos;
  private final AtomicReferenceArray<List<String>> byGroup =
      new AtomicReferenceArray<>(Placement.GROUPS);

  private Holders(List<ClusterView.Member> members, @Nullable Placement before, long changedNanos) {
    this.members = members;
    this.before = before;
    this.changedNanos = changedNanos;
    nodes = members.stream().map(ClusterView.Member::id).toList();
    members.forEach(member -> nodeByStore.put(member.store(), member.id()));
    placement = new Placement(members);
  }

  /** Returns this very object if nothing has changed. */
  Holders updated(List<ClusterView.Member> present, long nowNanos) {
    if (!present.equals(members)) {
      return new Holders(present, before == null && this != NONE ? placement : before, nowNanos);
    }
    boolean handedOver = before != null && nowNanos - changedNanos >= HANDOVER_NANOS;
    return handedOver ? new Holders(members, null, nowNanos) : this;
  }

  List<String> nodes() {
    return nodes;
  }

  List<String> of(long history) {
    int group = Placement.groupOf(history);
    List<String> found = byGroup.get(group);
    if (found == null) {
      List<Address> former = before == null ? List.of() : before.storesOf(history);
      found =
          Stream.concat(placement.storesOf(history).stream(), former.stream())
              .distinct()
              .filter(nodeByStore::containsKey)
              .map(nodeByStore::get)
              .toList();
      byGroup.set(group, found);
    }
    return found;
  }
}
