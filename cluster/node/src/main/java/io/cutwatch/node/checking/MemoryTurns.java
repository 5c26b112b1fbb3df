package io.cutwatch.node.checking;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** When a job insists on memory, and when it gives way, so that busy runs take turns. */
final class MemoryTurns {
  /** Idle runs rest much sooner, so only busy ones are ever made to give way. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long TURN_NANOS = Duration.ofSeconds(30).toNanos();

  /** For a checker that has not caught up in its turn. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long POLL_NANOS = Duration.ofSeconds(1).toNanos();

  private final MemoryAccount.Grant memory;
  private @Nullable Long waitingSinceNanos;
  private @Nullable Long admittedNanos;

  MemoryTurns(MemoryAccount.Grant memory) {
    this.memory = memory;
  }

  /** The job has not been admitted. Returns how soon to call it again. */
  long waits(BooleanSupplier isPressing, long nowNanos) {
    waitingSinceNanos = waitingSinceNanos == null ? nowNanos : waitingSinceNanos;
    long leftNanos = waitingSinceNanos + PATIENCE_NANOS - nowNanos;
    if (leftNanos <= 0 && isPressing.getAsBoolean()) {
      memory.insist();
    }
    return Math.max(POLL_NANOS, leftNanos);
  }

  /** A checker that fails and opens again is still in the same turn. */
  void admitted(long nowNanos) {
    waitingSinceNanos = null;
    admittedNanos = admittedNanos == null ? nowNanos : admittedNanos;
  }

  void giveBack() {
    admittedNanos = null;
    memory.giveBack();
  }

  boolean isOver(boolean level, long nowNanos) {
    return memory.shouldGiveWay()
        && admittedNanos != null
        && nowNanos - admittedNanos >= (level ? TURN_NANOS : LONGEST_TURN_NANOS);
  }
}
