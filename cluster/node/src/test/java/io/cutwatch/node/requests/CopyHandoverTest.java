package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.Patience;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyHandoverTest {
  private final Ledger ledger = LocalLedger.inMemory();

  @Test
  void aSilentNodeStaysIfTheOtherFindsDamageDuringTheLeave() throws IOException {
    try (Socket neverListens = new Socket()) {
      neverListens.bind(new InetSocketAddress(Address.LOOPBACK, 0));
      var leaver = new Address(Address.LOOPBACK, neverListens.getLocalPort());
      var self = new Address(Address.LOOPBACK, 1);
      commit(
          new Command.PutMembers(
              Stream.of(self, leaver).map(node -> new Member(node.toString(), Map.of())).toList()));
      commit(new Command.StartRun("r", null, List.of(), List.of(), 1));
      commit(new Command.BeginLeave(leaver.toString()));
      var rest =
          new Placement(List.of(new ClusterView.Member(self.toString(), self.store(), false)));

      try (var peers = new Peers(self, damagedOnceRead(), () -> List.of(self, leaver), null)) {
        assertThatThrownBy(new CopyHandover(ledger.view(), peers, () -> rest, leaver)::await)
            .hasMessageContaining("may have lost bytes");
      }
    }
  }

  private static Peer damagedOnceRead() {
    var damaged = new AtomicBoolean();
    return (Peer)
        Proxy.newProxyInstance(
            Peer.class.getClassLoader(),
            new Class<?>[] {Peer.class},
            (proxy, method, given) -> {
              if (method.getName().equals("copies")) {
                damaged.set(true);
                return List.of();
              }
              var store = new NodeHealth.Store(0, 0, null, damaged.get());
              return new NodeHealth(
                  new NodeHealth.Quorum(true, true, ""), 1, 0, 0, store, List.of());
            });
  }

  private void commit(Command command) {
    Threads.await(ledger.submit(UUID.randomUUID(), command), Patience.PATIENCE);
  }
}
