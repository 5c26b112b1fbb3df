package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A <em>summary</em> holds, for each sender, the latest time that a history had heard from it by
 * some point: Fowler and Zwaenepoel's dependency vector. In scratch it is a count, then that many
 * {@link Heard} words.
 */
final class Summaries {
  private final Scratch scratch;
  private final Effort effort;
  private long[] latest = {};
  private int[] senders = {};
  private int senderCount;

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
    int sender = Heard.timeline(heard);
    if (sender >= latest.length) {
      latest = Arrays.copyOf(latest, 2 * sender + 1);
      senders = Arrays.copyOf(senders, latest.length);
    }
    if (Heard.time(heard) > latest[sender]) {
      if (latest[sender] == 0) {
        senders[senderCount++] = sender;
      }
      latest[sender] = Heard.time(heard);
    }
  }

  /** Returns its address, and starts the next. */
  long write() {
    long summary = scratch.allocate(Arena.INDEX, 1L + senderCount);
    scratch.set(summary, senderCount);
    for (; senderCount > 0; senderCount--) {
      int sender = senders[senderCount - 1];
      scratch.set(summary + senderCount, Heard.of(sender, latest[sender]));
      latest[sender] = 0;
    }
    return summary;
  }
}
