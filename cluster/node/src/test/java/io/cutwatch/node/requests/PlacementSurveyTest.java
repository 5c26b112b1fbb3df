package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlacementSurveyTest {
  private final LocalLedger ledger = LocalLedger.inMemory();
  private final Map<Address, NodeHealth> health = new HashMap<>();

  @Test
  void aZoneMayNotBeLostWhileTheOtherCheckersOnlyBorrow() {
    addNode("a", checker(false));
    addNode("b", checker(true));
    addNode("c");
    assertThat(risks()).singleElement().asString().contains("without zone a", "copying a snapshot");

    addNode("d", checker(false));
    assertThat(risks()).isEmpty();
  }

  private List<String> risks() {
    return new PlacementSurvey(ledger.view(), health, Map.of()).status().zoneRisks();
  }

  private static NodeHealth.Checking checker(boolean borrowing) {
    return new NodeHealth.Checking(
        Job.whole("r"), false, borrowing, null, 0, NodeHealth.Pace.UNKNOWN);
  }

  private void addNode(String zone, NodeHealth.Checking... checkers) {
    var node = new Address(Address.LOOPBACK, 7000 + 3 * health.size());
    ledger.submit(new Command.PutMember(new Member(node.toString(), zone))).join();
    var quorum = new NodeHealth.Quorum(true, false, true, 3, "");
    var store = new NodeHealth.Store(0, 0, false, null);
    health.put(node, new NodeHealth(quorum, 0, 0, store, List.of(checkers), List.of()));
  }
}
