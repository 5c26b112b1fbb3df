package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<Address> NODES =
      IntStream.range(0, 5).mapToObj(i -> new Address(Address.LOOPBACK, 7000 + 3 * i)).toList();

  private final LocalLedger ledger = LocalLedger.inMemory();
  private final Map<Address, NodeHealth> health = new HashMap<>();
  private final Map<Address, Standby> standbys = new HashMap<>();
  private final List<Address> ranked =
      NODES.stream()
          .sorted(Comparator.comparingInt(node -> Placement.ahead(node, "r", NODES).size()))
          .toList();
  private long nowNanos;

  @BeforeEach
  void startRun() {
    var watch = new WatchSpec("w", "f@a", null);
    ledger.submit(new Command.StartRun("r", null, List.of(), List.of(watch), 0)).join();
    for (Address node : NODES) {
      standbys.put(node, new Standby(node, ledger.view(), () -> NODES, asked -> health));
      health.put(node, health(false));
    }
  }

  @Test
  void twoNodesCheckAHealthyRun() {
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void theNextNodeCoversUntilARacerHasCaughtUpAgain() {
    health.remove(ranked.get(0));
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);
    health.put(ranked.get(0), health(true));
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
    health.put(ranked.get(0), health(false));
    assertThat(checkersAfter(2)).containsExactly(0, 1, 2);
    assertThat(checkersAfter(60)).containsExactly(0, 1);
  }

  @Test
  void racersThatStartSlowlyAreGivenTime() {
    NODES.forEach(node -> health.put(node, health(true)));
    assertThat(checkersAfter(10)).containsExactly(0, 1);
  }

  @Test
  void aRunTooHeavyForAnyNodeDoesNotSpreadToAll() {
    NODES.forEach(node -> health.put(node, health(true)));
    assertThat(checkersAfter(60)).containsExactly(0, 1, 2);
  }

  private List<Integer> checkersAfter(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      standbys.values().forEach(standby -> standby.review(nowNanos));
    }
    return standbys.entrySet().stream()
        .filter(node -> node.getValue().test(ledger.view().run("r")))
        .map(node -> ranked.indexOf(node.getKey()))
        .sorted()
        .toList();
  }

  private static NodeHealth health(boolean behind) {
    return new NodeHealth(
        new NodeHealth.Quorum(true, false, ""),
        0,
        0,
        new NodeHealth.Store(0, 0, null),
        List.of(new NodeHealth.Checking("r", behind, null, 0)));
  }
}
