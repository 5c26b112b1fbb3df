package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Finds the records of what a process heard, without ever going behind a summary. */
final class Receives {
  private static final int NEARBY_RECORDS = 256;
  private static final int SCAN_EFFORT = 300;

  /** A message or, with vector stamps, an entry of a clock. */
  record Hop(Timeline from, long sentAt, Timeline to, long receivedAt) {}

  private final RunIndex run;

  Receives(RunIndex run) {
    this.run = run;
  }

  /** Gives at least the latest {@link Heard} word of each sender between two times. */
  void forEach(Timeline receiver, long after, long through, LongConsumer action) {
    run.effort().spend(SCAN_EFFORT);
    LongConsumer counted = action.andThen(heard -> run.effort().spend(2));
    Blocks blocks = receiver.blocks();
    Block block = blocks.at(through);
    for (int end = block.heardThrough(through); ; end = block.heardCount()) {
      for (int i = end - 1; i >= 0; i--) {
        if (block.heardAt(i) <= after) {
          return;
        }
        counted.accept(block.heard(i));
      }
      if (block.startTime() < after || blocks.readSummary(block, counted)) {
        return;
      }
      block = blocks.get(block.number() - 1);
    }
  }

  /** The first record that has this time of the sender or a later one. One must exist by then. */
  Hop first(Timeline sender, long least, Timeline receiver, long by) {
    long before = least;
    long at = by;
    while (at - before > 1) {
      long middle = (before + at) >>> 1;
      if (latest(sender, least, receiver, middle) >= least) {
        at = middle;
      } else {
        before = middle;
      }
    }
    return new Hop(sender, latest(sender, least, receiver, at), receiver, at);
  }

  private long latest(Timeline sender, long least, Timeline receiver, long by) {
    long[] latest = {0};
    forEach(
        receiver,
        least,
        by,
        heard -> {
          if (Heard.timeline(heard) == sender.number()) {
            latest[0] = Math.max(latest[0], Heard.time(heard));
          }
        });
    return latest[0];
  }

  /** Up to so many receives from wanted senders, the nearest first: by this time, or after it. */
  List<Hop> near(Timeline receiver, long time, boolean later, int most, Predicate<Timeline> want) {
    List<Hop> found = new ArrayList<>();
    Blocks blocks = receiver.blocks();
    long lastBlock = blocks.at(Long.MAX_VALUE).number();
    int direction = later ? 1 : -1;
    Block block = blocks.at(time);
    int index = block.heardThrough(time) - (later ? 0 : 1);
    for (int left = NEARBY_RECORDS; left > 0 && found.size() < most; left--) {
      if (index >= 0 && index < block.heardCount()) {
        long heard = block.heard(index);
        Timeline sender = run.numbered(Heard.timeline(heard));
        if (sender != receiver && want.test(sender)) {
          found.add(new Hop(sender, Heard.time(heard), receiver, block.heardAt(index)));
        }
        index += direction;
      } else if (block.number() == (later ? lastBlock : 0)) {
        break;
      } else {
        block = blocks.get(block.number() + direction);
        index = later ? 0 : block.heardCount() - 1;
        left -= NEARBY_RECORDS / 4;
      }
    }
    return found;
  }
}
