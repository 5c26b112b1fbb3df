package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RunCheckerTest {
  @Test
  void noReportWaitsForACheckerThatIsBorrowingACheckpoint(@TempDir Path root) throws Exception {
    var ledger = new HeldLedger();
    var watches = List.of(new WatchSpec("w", "up@a", null));
    ledger.real.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 0)).join();
    var asked = new CompletableFuture<Void>();
    var lent = new CompletableFuture<Void>();
    var setting =
        new Worker.Setting(
            ledger,
            new ScriptedHistories(),
            root,
            new MemoryBudget(),
            job -> Duration.ZERO,
            (job, workspace) -> {
              asked.complete(null);
              lent.join();
            },
            false,
            null);
    var checker = new RunChecker(Job.whole("r"), setting);
    checker.ensureThread();
    try {
      asked.get();
      assertThat(checker.progress(Duration.ofHours(1))).isCompletedWithValue(List.of());
    } finally {
      checker.stop();
      lent.complete(null);
      checker.awaitEnd();
    }
  }
}
