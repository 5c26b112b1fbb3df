package io.cutwatch.node.exports;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.DataDirectory;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.Resources;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportWriterTest {
  /** As when a signal ends the wait of {@code cutwatch run}. */
  @Test
  void anEmbeddedNodeExportsWhatItHas(@TempDir Path root) throws IOException {
    Path file = root.resolve("export");
    try (EmbeddedNode node = Resources.build(own -> thatNeverChecks(own, root.resolve("node")));
        OutputStream out = Files.newOutputStream(file)) {
      node.startRun("r", RunStart.watching(List.of(new WatchSpec("w", "up@a", null))));
      node.finishRun("r", RunFinish.of(null));
      node.export("r", out);
    }

    assertThatNoException().isThrownBy(new ExportFile(file)::requireWhole);
  }

  private static EmbeddedNode thatNeverChecks(Resources own, Path directory) {
    return EmbeddedNode.assemble(
        own,
        own.add(DataDirectory.open(directory)),
        own.add(LocalLedger.inMemory()),
        own.add(new ScriptedHistories()),
        new Checkers(),
        run -> false);
  }

  @Test
  void aFinishedRunIsNotExportedBeforeItsWatchesAreConcluded() {
    try (var ledger = withAFinishedRun()) {
      assertThatThrownBy(() -> export(ledger)).hasMessage("the run is still being checked");
    }
  }

  @Test
  void aWatchThatWasGivenUpStopsTheExportUntilACheckerGetsThrough() {
    try (var ledger = withAFinishedRun()) {
      conclude(ledger, Gap.late(Gap.WHOLE_RUN, Gap.UNCHECKED + "no room"));
      assertThatThrownBy(() -> export(ledger))
          .hasMessageStartingWith("watch w could not be checked: no room");

      conclude(ledger, Gap.late("a", "another gap"));
      assertThatNoException().isThrownBy(() -> export(ledger));
    }
  }

  private static LocalLedger withAFinishedRun() {
    var ledger = LocalLedger.inMemory();
    var watches = List.of(new WatchSpec("w", "up@a", null));
    ledger.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 1)).join();
    ledger.submit(new Command.FinishRun("r", null, List.of(), 2)).join();
    return ledger;
  }

  private static void conclude(LocalLedger ledger, Gap gap) {
    Run run = ledger.view().run("r");
    var conclusion = new Conclusion("w", run.facts().version(), List.of(gap), List.of());
    ledger.submit(new Command.Conclude("r", run.watches().get(0).id(), conclusion)).join();
  }

  private static void export(LocalLedger ledger) throws IOException {
    var empty =
        (Peer)
            Proxy.newProxyInstance(
                Peer.class.getClassLoader(),
                new Class<?>[] {Peer.class},
                (self, method, given) -> List.of());
    try (var peers = new Peers(new Address(Address.LOOPBACK, 1), empty, List::of, null)) {
      new ExportWriter(ledger.view(), peers, "r").writeTo(OutputStream.nullOutputStream());
    }
  }
}
