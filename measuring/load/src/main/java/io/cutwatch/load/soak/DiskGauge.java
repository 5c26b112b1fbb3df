package io.cutwatch.load.soak;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.os.Daemons;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The nodes' disk use, for a run that must keep to its timetable while they are silent. */
final class DiskGauge {
  private static final long PATIENCE_MS = 900;

  private final Debugger debugger;
  private CompletableFuture<@Nullable Long> reading = CompletableFuture.completedFuture(0L);

  DiskGauge(Debugger debugger) {
    this.debugger = debugger;
  }

  /** Null if no node answers soon. A node that is down adds nothing. */
  @Nullable Long bytes() {
    if (reading.isDone()) {
      reading = CompletableFuture.supplyAsync(this::read, task -> Daemons.start("disk", task));
    }
    return reading.copy().completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS).join();
  }

  private @Nullable Long read() {
    try {
      return Trial.diskBytes(debugger.status());
    } catch (DebuggerException everyNodeIsDown) {
      return null;
    }
  }
}
