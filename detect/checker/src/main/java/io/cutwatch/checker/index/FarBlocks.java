package io.cutwatch.checker.index;

import java.util.ArrayDeque;

/**
 * Spares a wide search a round trip for each history's {@link Block}. Once enough blocks of about
 * one Lamport time have kept their readers waiting, it announces that time's blocks of all
 * histories, so that the source can fetch them together. Thread-safe. See journal/one-pass.md.
 */
final class FarBlocks {
  /** Fetching all costs about as much as waiting for one in so many. */
  private static final int HISTORIES_PER_WAIT = 16;

  private static final int FEWEST_WAITS = 8;

  /** It remembers enough waits for searches at so many different times. */
  private static final int SEARCHES = 4;

  private record Wait(Blocks history, long time, long span) {
    boolean isBeside(Wait other) {
      return history != other.history
          && Math.abs(time - other.time) <= 2 * Math.min(span, other.span);
    }
  }

  private final RunIndex run;
  private final ArrayDeque<Wait> waits = new ArrayDeque<>(0);

  FarBlocks(RunIndex run) {
    this.run = run;
  }

  void waitedFor(Blocks history, Block.Extent block) {
    long span = block.endTime() - block.time() + 1;
    long time = block.time() + span / 2;
    if (areEnough(new Wait(history, time, span))) {
      for (Timeline each : run.opened()) {
        if (!each.hasEnded() || each.known() >= block.time()) {
          each.blocks().announceAround(time);
        }
      }
    }
  }

  private synchronized boolean areEnough(Wait latest) {
    int enough = Math.max(FEWEST_WAITS, run.liveCount() / HISTORIES_PER_WAIT);
    if (waits.stream().filter(latest::isBeside).count() >= enough) {
      waits.removeIf(latest::isBeside);
      return true;
    }
    while (waits.size() >= SEARCHES * enough) {
      waits.remove();
    }
    waits.add(latest);
    return false;
  }
}
