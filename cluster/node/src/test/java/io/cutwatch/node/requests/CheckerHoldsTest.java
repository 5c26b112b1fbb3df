package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Status;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run with a retention of a minute, whose checkers lack some of its watches. */
class CheckerHoldsTest {
  private static final String WAITING = "7 of its watches wait for memory";
  private static final long STARTED = 1_000_000_000;
  private static final long LATER = STARTED + 31_000_000;

  private final Ledger ledger = LocalLedger.inMemory();

  @BeforeEach
  void start() {
    var watches = List.of(new WatchSpec("w", "up@a", null));
    ledger
        .submit(new Command.StartRun("r", null, List.of(), watches, STARTED, false, 60_000L))
        .join();
  }

  @Test
  void statusNamesTheirProblemAsAHold() {
    var peer =
        (Peer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Peer.class},
                (self, method, arguments) -> {
                  if (method.getName().equals("health")) {
                    return node(WAITING);
                  }
                  throw new UncheckedIOException(new IOException("no answer"));
                });
    try (var peers = new Peers(EmbeddedNode.SELF, peer, List::of, null)) {
      Status.Retention retention =
          StatusSurvey.take(ledger.view(), peers, any -> true).runs().get(0).retention();

      assertThat(retention.holds())
          .containsExactly(new Status.Hold("run \"r\": " + WAITING, STARTED));
      assertThat(retention.cost()).isNotNull();
    }
  }

  @Test
  void itIsNoneBeforeHalfTheRetention() {
    assertThat(holds(STARTED + 29_000_000, node(WAITING))).isEmpty();
    assertThat(holds(LATER, node(WAITING))).hasSize(1);
  }

  @Test
  void norWhileAnotherCheckerHasAllWatches() {
    assertThat(holds(LATER, node(WAITING), node(null))).isEmpty();
  }

  @Test
  void norOnceTheRunHasFinished() {
    ledger.submit(new Command.FinishRun("r", null, List.of(), STARTED + 1)).join();
    assertThat(holds(LATER, node(WAITING))).isEmpty();
  }

  private List<Needs.Hold> holds(long nowMicros, NodeHealth... nodes) {
    return CheckerHolds.of(ledger.view().run("r"), List.of(nodes), nowMicros);
  }

  private static NodeHealth node(String problem) {
    var checking =
        new NodeHealth.Checking(Job.whole("r"), false, false, problem, 0, NodeHealth.Pace.UNKNOWN);
    return new NodeHealth(
        new NodeHealth.Quorum(true, false, true, 1, ""),
        0,
        0,
        new NodeHealth.Store(0, 0, false, null),
        List.of(checking),
        List.of(),
        NodeHealth.Cores.UNKNOWN);
  }
}
