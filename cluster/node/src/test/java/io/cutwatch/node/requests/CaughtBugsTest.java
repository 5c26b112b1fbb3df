package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Verdict;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CaughtBugsTest {
  private final Ledger ledger = LocalLedger.inMemory();

  @Test
  void aDetectionAfterNeverHeldIsKeptAndIsAProblem() {
    var watch = new WatchSpec("w", "up@a", null);
    commit(new Command.StartRun("r", List.of("a"), List.of(), List.of(watch), 1));
    commit(new Command.FinishRun("r", null, List.of(), 2));
    long facts = ledger.view().factsVersion("r");
    commit(new Command.Conclude("r", 1, new Conclusion("w", facts, List.of(), List.of())));
    assertThat(CaughtBugs.in(ledger.view().run("r"), Map.of())).isEmpty();

    var found = new Detection("w", "0".repeat(32), Map.of(), List.of(), null, null, List.of());
    commit(new Command.RecordDetections("r", 1, List.of(Encoded.of(found))));
    assertThat(ledger.view().run("r").watch("w").verdict()).isEqualTo(Verdict.DETECTED);
    assertThat(CaughtBugs.in(ledger.view().run("r"), Map.of()))
        .hasValue(
            "run r, watch w: Cutwatch caught a bug of its own: a detection came after never-held");
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }
}
