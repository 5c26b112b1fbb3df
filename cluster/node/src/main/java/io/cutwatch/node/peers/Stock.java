package io.cutwatch.node.peers;

import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a store tells one that may have lost bytes.
 *
 * @param filledGroups those that belong on it, and of which it has all that others have offered
 * @param unheard the stores that may have more to offer
 * @param hasUnoffered it has bytes behind a hole that may yet be filled, pages to confirm again, or
 *     files that it cannot read just now
 */
public record Stock(Set<Integer> filledGroups, List<String> unheard, boolean hasUnoffered) {
  public static Stock of(StoreStatus status) {
    Set<Integer> groups = new HashSet<>(status.share().groups());
    status.share().lacks().stream()
        .filter(StoreStatus.Lack::offered)
        .forEach(lack -> groups.remove(Placement.groupOf(lack.history())));
    boolean mayHearMore = !status.doubts().unheard().isEmpty();
    boolean hasUnoffered =
        status.share().lacks().stream().anyMatch(l -> l.isHole() && (l.offered() || mayHearMore))
            || status.reconfirming()
            || !status.doubts().unreadable().isEmpty();
    return new Stock(groups, status.doubts().unheard(), hasUnoffered);
  }

  /**
   * Whether all that a node may have lost has two copies again. That may be of any group, since
   * groups move when the members change. So the node must have filled each, or two others.
   */
  public static boolean makeUpFor(
      Address node, Collection<Address> members, Map<Address, Stock> stocks) {
    Set<Integer> onOne = new HashSet<>();
    Set<Integer> safe = new HashSet<>();
    for (Address member : members) {
      Stock stock = stocks.get(member);
      boolean own = member.equals(node);
      if (stock == null || (stock.hasUnoffered && !own)) {
        return false;
      }
      if (stock.unheard.stream().allMatch(node.store().toString()::equals)) {
        stock.filledGroups.forEach(
            group -> (own || onOne.contains(group) ? safe : onOne).add(group));
      }
    }
    return safe.size() == Placement.GROUPS;
  }
}
