package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.ReceiveWindow;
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
  private final Effort effort;

  Receives(RunIndex run, Effort effort) {
    this.effort = effort;
    this.run = run;
  }

  /** Gives at least the latest {@link PackedPoint} word of each sender between two times. */
  void forEach(Timeline receiver, long after, long through, LongConsumer action) {
    effort.spend(SCAN_EFFORT);
    receiver.forEachReceive(after, through, action.andThen(heard -> effort.spend(2)));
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
          if (PackedPoint.timeline(heard) == sender.number()) {
            latest[0] = Math.max(latest[0], PackedPoint.time(heard));
          }
        });
    return latest[0];
  }

  /** Up to so many receives from wanted senders, the nearest first: by this time, or after it. */
  List<Hop> near(Timeline receiver, long time, boolean later, int most, Predicate<Timeline> want) {
    List<Hop> found = new ArrayList<>();
    long at = later ? time + 1 : time;
    for (int left = NEARBY_RECORDS; left > 0 && found.size() < most && at > 0; ) {
      ReceiveWindow window = receiver.receivesBy(at);
      long index = later ? window.lastBy(at - 1) + 1 : window.lastBy(at);
      while (index > window.first() && index < window.end() && left-- > 0 && found.size() < most) {
        long heard = window.heard(index);
        Timeline sender = run.numbered(PackedPoint.timeline(heard));
        if (sender != receiver && want.test(sender)) {
          found.add(new Hop(sender, PackedPoint.time(heard), receiver, window.time(index)));
        }
        index += later ? 1 : -1;
      }
      at = later ? receiver.nextWindowAfter(at) : window.startTime();
      left -= NEARBY_RECORDS / 4;
    }
    return found;
  }
}
