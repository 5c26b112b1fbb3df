package io.cutwatch.node.checking;

import io.cutwatch.store.StoreLimits;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which members hold each history. For a while after a change, those that held it before count too,
 * since their successors have yet to copy it. Thread-safe.
 */
public final class ReplicaSets {
  /** As long as a store keeps a copy that has become surplus. */
  private static final long HANDOVER_NANOS =
      Duration.ofMillis(StoreLimits.DEFAULT.surplusMillis()).toNanos();

  private List<ClusterView.Member> members = List.of();
  private Placement placement = new Placement(members);
  private @Nullable Placement before;
  private long changedNanos;

  /** Call it at every change, and every few seconds. */
  public synchronized void membersAre(List<ClusterView.Member> present, long nowNanos) {
    if (!present.equals(members)) {
      before = before == null && !members.isEmpty() ? placement : before;
      members = present;
      placement = new Placement(present);
      changedNanos = nowNanos;
    } else if (nowNanos - changedNanos >= HANDOVER_NANOS
        && present.stream().noneMatch(ClusterView.Member::leaving)) {
      before = null;
    }
  }

  synchronized List<String> of(long history) {
    Set<Address> stores =
        Stream.concat(Stream.of(placement), Stream.ofNullable(before))
            .flatMap(each -> each.storesOf(history).stream())
            .collect(Collectors.toSet());
    return members.stream()
        .filter(member -> stores.contains(member.store()))
        .map(ClusterView.Member::id)
        .toList();
  }
}
