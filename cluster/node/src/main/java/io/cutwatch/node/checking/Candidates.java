package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Member;
import io.cutwatch.wire.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that may be given jobs, and what the ledger says of them.
 *
 * @param zones of those that have named one
 * @param slow those with a slow disk, or far from the others
 */
public record Candidates(List<Address> members, Map<Address, String> zones, Set<Address> slow) {
  public static Candidates of(LedgerView ledger, List<Address> members) {
    return new Candidates(
        members,
        ledger.members().stream()
            .filter(member -> !member.zone().isEmpty())
            .collect(Collectors.toMap(member -> Address.parse(member.name()), Member::zone)),
        ledger.slow().stream().map(Address::parse).collect(Collectors.toSet()));
  }

  /** A node that names none is a zone of its own. */
  Object zoneOf(Address node) {
    String zone = zones.get(node);
    return zone == null ? node : zone;
  }

  boolean isApart(Address node, Collection<Address> others) {
    return others.stream().noneMatch(other -> zoneOf(other).equals(zoneOf(node)));
  }

  /** Whether the node may race beside these: from another zone, unless there is only one. */
  boolean mayJoin(Address node, Collection<Address> racers) {
    return !racers.contains(node)
        && (isApart(node, racers) || members.stream().noneMatch(any -> isApart(any, racers)));
  }

  /** Taking from the zone that has most of these first leaves nodes that can still be paired. */
  Comparator<Address> largestZoneFirst(Collection<Address> free) {
    Map<Object, Long> sizes =
        free.stream().collect(Collectors.groupingBy(this::zoneOf, Collectors.counting()));
    return Comparator.comparingLong(node -> -sizes.getOrDefault(zoneOf(node), 0L));
  }
}
