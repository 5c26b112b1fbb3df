package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HistoryLength;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlacementSurveyTest {
  private final LocalLedger ledger = LocalLedger.inMemory();
  private final Map<Address, NodeHealth> health = new HashMap<>();
  private final Map<Address, Peer.Inventory> inventories = new HashMap<>();

  @Test
  void aZoneMayNotBeLostWhileTheOtherCheckersOnlyBorrow() {
    addNode("a", checker(false));
    addNode("b", checker(true));
    addNode("c");
    assertThat(risks()).singleElement().asString().contains("without zone a", "copying a snapshot");

    addNode("d", checker(false));
    assertThat(risks()).isEmpty();
  }

  @Test
  void norWhileItAloneHasSomeHistory() {
    Address a = addNode("a");
    Address b = addNode("b");
    addNode("c");
    ledger.submit(new Command.StartRun("r", null, List.of(), List.of(), 1)).join();
    Command.RecordLengths.inParts(
            a.toString(), Map.of("r", List.of(new HistoryLength(1, 9, 9))), null)
        .forEach(command -> ledger.submit(command).join());

    inventories.put(a, storing(Set.of(1)));
    inventories.put(b, storing(Set.of()));
    assertThat(risks()).singleElement().asString().contains("without zone a", "1 of 64 groups");

    inventories.put(b, storing(Set.of(1)));
    assertThat(risks()).isEmpty();
  }

  private static Peer.Inventory storing(Set<Integer> whole) {
    return new Peer.Inventory(
        List.of(), StoreStatus.BlindSpots.NONE, 0, List.of(), Set.of(1), whole, 0, null, "");
  }

  private List<String> risks() {
    return new PlacementSurvey(ledger.view(), health, inventories).status().zoneRisks();
  }

  private static NodeHealth.Checking checker(boolean borrowing) {
    return new NodeHealth.Checking(
        Job.whole("r"), false, borrowing, null, 0, NodeHealth.Pace.UNKNOWN);
  }

  private Address addNode(String zone, NodeHealth.Checking... checkers) {
    var node = new Address(Address.LOOPBACK, 7000 + 3 * health.size());
    ledger.submit(new Command.PutMember(new Member(node.toString(), zone))).join();
    var quorum = new NodeHealth.Quorum(true, false, true, 3, "");
    var store = new NodeHealth.Store(0, 0, false, null);
    health.put(
        node,
        new NodeHealth(
            quorum, 0, 0, store, List.of(checkers), List.of(), NodeHealth.Cores.UNKNOWN));
    return node;
  }
}
