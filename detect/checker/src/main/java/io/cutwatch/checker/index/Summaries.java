package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongConsumer;

/**
 * A <em>summary</em> holds, for each sender, the latest time that a history had heard from it by
 * some point: Fowler and Zwaenepoel's dependency vector. In scratch it is a count, then that many
 * {@link Heard} words.
 */
final class Summaries {
  private final Scratch scratch;
  private final Effort effort;
  private final LatestHeard latest = new LatestHeard();

  Summaries(Scratch scratch, Effort effort) {
    this.scratch = scratch;
    this.effort = effort;
  }

  void read(long summary, LongConsumer action) {
    int count = (int) scratch.get(summary);
    effort.spend(count);
    for (int i = 1; i <= count; i++) {
      action.accept(scratch.get(summary + i));
    }
  }

  /** Adds to the summary that is being made. */
  void include(long heard) {
    latest.add(heard);
  }

  /**
   * Whether it has so many senders, each with at least this time. No older record can add to it.
   */
  boolean hasAllSince(int count, long time) {
    return latest.size() == count && latest.earliest() >= time;
  }

  /** Returns its address, and starts the next. */
  long write() {
    int count = latest.size();
    long summary = scratch.allocate(Arena.INDEX, 1L + count);
    scratch.set(summary, count);
    for (int i = count; i > 0; i--) {
      scratch.set(summary + i, latest.remove());
    }
    return summary;
  }
}
