package io.cutwatch.node.exports;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportWriterTest {
  @Test
  void aFinishedRunIsNotExportedBeforeItsWatchesAreConcluded() {
    var empty =
        (Peer)
            Proxy.newProxyInstance(
                Peer.class.getClassLoader(),
                new Class<?>[] {Peer.class},
                (self, method, given) -> List.of());
    try (var ledger = LocalLedger.inMemory();
        var peers = new Peers(new Address(Address.LOOPBACK, 1), empty, List::of, null)) {
      var watches = List.of(new WatchSpec("w", "up@a", null));
      ledger.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 1)).join();
      ledger.submit(new Command.FinishRun("r", null, List.of(), 2)).join();
      var export = new ExportWriter(ledger.view(), peers, "r");

      assertThatThrownBy(() -> export.writeTo(OutputStream.nullOutputStream()))
          .hasMessage("the run is still being checked");
    }
  }
}
