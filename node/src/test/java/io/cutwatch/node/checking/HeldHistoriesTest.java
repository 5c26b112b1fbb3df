package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.post.PostOffice;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldHistoriesTest {
  private static final Address HERE = new Address(Address.LOOPBACK, 1);
  private static final Address THERE = new Address(Address.LOOPBACK, 4);

  @Test
  void onlyAHistoryThatHasMovedAwayIsFetchedFromItsHolder() {
    assertThat(readWhenHeldBy(THERE)).containsExactly(7, 8, 0);
    assertThatThrownBy(() -> readWhenHeldBy(HERE)).isInstanceOf(HistoryUnreadable.class);
  }

  private static byte[] readWhenHeldBy(Address holder) {
    var post = new PostOffice(HERE, null);
    post.clusterIs("c", List.of(new ClusterView.Member(holder.toString(), holder.store())));
    var peer =
        (Peer)
            Proxy.newProxyInstance(
                Peer.class.getClassLoader(),
                new Class<?>[] {Peer.class},
                (proxy, method, arguments) -> new byte[] {7, 8});
    try (var peers = new Peers(holder, peer, List::of, null)) {
      var emptyStore = HistoryUnreadable.thrownBy(new ScriptedHistories(), "r");
      byte[] bytes = new byte[3];
      new HeldHistories("r", emptyStore, new Worker.Cluster(post, peers)).read(1, 0, bytes, 2);
      return bytes;
    }
  }
}
