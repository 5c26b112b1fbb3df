package io.cutwatch.node.requests;

import io.cutwatch.api.Status;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView.Member;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out where the copies are, and what the loss of each zone would do. */
final class PlacementSurvey {
  private final List<Member> members;
  private final Placement placement;
  private final Map<Address, String> nodesByStore = new HashMap<>();
  private final long recordedGroups;
  private final Map<Address, NodeHealth> health;
  private final Map<Address, Peer.Inventory> inventories;

  PlacementSurvey(
      LedgerView ledger,
      Map<Address, NodeHealth> health,
      Map<Address, Peer.Inventory> inventories) {
    this.health = health;
    this.inventories = inventories;
    members = DataPath.membersOf(ledger);
    members.forEach(member -> nodesByStore.put(member.store(), member.id()));
    placement = new Placement(members);
    recordedGroups = ledger.handover().groups();
  }

  Status.Placement status() {
    Map<String, List<String>> zones = new TreeMap<>();
    members.stream()
        .filter(member -> !member.zone().isEmpty())
        .forEach(
            each -> zones.computeIfAbsent(each.zone(), zone -> new ArrayList<>()).add(each.id()));
    List<String> risks = new ArrayList<>();
    List<String> unzoned = nodesThat(member -> member.zone().isEmpty() && !member.leaving());
    if (!zones.isEmpty() && !unzoned.isEmpty()) {
      risks.add("no zone is known for " + String.join(", ", unzoned));
    }
    zones.forEach((zone, nodes) -> addRisks(zone, nodes, risks));
    return new Status.Placement(
        zones,
        nodesThat(Member::absent),
        members.isEmpty() ? List.of() : groups(),
        zones.isEmpty() ? null : risks.isEmpty(),
        risks);
  }

  private List<String> nodesThat(Predicate<Member> wanted) {
    return members.stream().filter(wanted).map(Member::id).toList();
  }

  private void addRisks(String zone, List<String> nodes, List<String> risks) {
    long groups =
        IntStream.range(0, Placement.GROUPS)
            .filter(
                group ->
                    holders(group).stream().filter(node -> !nodes.contains(node)).count()
                        < placement.quorum())
            .count();
    if (groups > 0) {
      risks.add(
          "zone %s has too many of the copies of %d of %d groups"
              .formatted(zone, groups, Placement.GROUPS));
    }
    long uncopied = Long.bitCount(recordedGroups & ~wholeGroupsOutside(nodes));
    if (groups == 0 && uncopied > 0) {
      risks.add(
          "without zone %s, no node that answers would have all the history of %d of %d groups"
              .formatted(zone, uncopied, Placement.GROUPS));
    }
    int voters = health.values().stream().mapToInt(node -> node.quorum().voters()).max().orElse(0);
    long left =
        health.entrySet().stream()
            .filter(node -> node.getValue().quorum().voter())
            .filter(node -> !nodes.contains(node.getKey().toString()))
            .count();
    if (2 * left <= voters) {
      risks.add("without zone %s, %d of %d voters would answer".formatted(zone, left, voters));
    }
    if (leavesOnlyBorrowers(nodes)) {
      risks.add(
          "without zone %s, a run would have only checkers that are still copying a snapshot"
              .formatted(zone));
    }
  }

  /** A bit for each. */
  private long wholeGroupsOutside(List<String> lost) {
    return inventories.entrySet().stream()
        .filter(node -> !lost.contains(node.getKey().toString()))
        .flatMap(node -> node.getValue().wholeGroups().stream())
        .mapToLong(group -> 1L << group)
        .reduce(0, (a, b) -> a | b);
  }

  private boolean leavesOnlyBorrowers(List<String> lost) {
    return health.entrySet().stream()
        .filter(node -> !lost.contains(node.getKey().toString()))
        .flatMap(node -> node.getValue().checkers().stream())
        .collect(
            Collectors.toMap(
                NodeHealth.Checking::job, NodeHealth.Checking::borrowing, Boolean::logicalAnd))
        .containsValue(true);
  }

  private List<Status.Group> groups() {
    List<Status.Group> groups = new ArrayList<>();
    for (int group = 0; group < Placement.GROUPS; group++) {
      List<String> stores = nodesWithBytesOf(group);
      if (!stores.isEmpty() || (recordedGroups & 1L << group) != 0) {
        List<String> holders = holders(group);
        groups.add(
            new Status.Group(
                group, holders, stores.stream().filter(node -> !holders.contains(node)).toList()));
      }
    }
    return groups;
  }

  private List<String> holders(int group) {
    return placement.storesOfGroup(group).stream().map(nodesByStore::get).toList();
  }

  private List<String> nodesWithBytesOf(int group) {
    return inventories.entrySet().stream()
        .filter(node -> node.getValue().storedGroups().contains(group))
        .map(node -> node.getKey().toString())
        .toList();
  }
}
