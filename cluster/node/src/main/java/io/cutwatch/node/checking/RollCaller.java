package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.RollCall;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Has the ledger call a run's roll when its checker waits for that. */
final class RollCaller {
  /**
   * Each call costs a commit for each host. One that was not committed is made again after this.
   */
  private static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private final Ledger ledger;
  private CompletableFuture<Void> commit = CompletableFuture.completedFuture(null);
  private long dueNanos;

  RollCaller(Ledger ledger, long nowNanos) {
    this.ledger = ledger;
    dueNanos = nowNanos;
  }

  void callIfDue(Run run, LongSupplier latestWallMicros, long nowNanos) {
    RollCall last = run.rollCall();
    if (last.silentHosts().isEmpty() && commit.isDone() && nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + PAUSE_NANOS;
      commit =
          ledger.submit(
              new Command.CallRoll(run.name(), last.number() + 1, latestWallMicros.getAsLong()));
    }
  }
}
