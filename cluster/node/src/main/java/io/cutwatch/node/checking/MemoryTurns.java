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

  /** Each try for its waiting watches costs other runs some of theirs. */
  private static final long LONGEST_REST_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long POLL_NANOS = Duration.ofSeconds(1).toNanos();

  private final MemoryAccount.Grant memory;
  private @Nullable Long waitingSinceNanos;
  private @Nullable Long admittedNanos;

  /** Null unless some watches waited as the job began to rest. */
  private @Nullable BooleanSupplier roomForMore;

  private long restedNanos;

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

  void rests(boolean watchesWait, long nowNanos) {
    roomForMore = watchesWait ? memory.roomForMore() : null;
    restedNanos = nowNanos;
  }

  /**
   * How long to rest on, given how long its input lets it. A job whose watches wait comes back for
   * room, or for input that is pressing.
   */
  long restNanos(long byInputNanos, boolean isPressing, long nowNanos) {
    if (roomForMore == null) {
      return byInputNanos;
    }
    boolean due =
        (byInputNanos == 0 && isPressing)
            || nowNanos - restedNanos >= LONGEST_REST_NANOS
            || roomForMore.getAsBoolean();
    return due ? 0 : POLL_NANOS;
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
