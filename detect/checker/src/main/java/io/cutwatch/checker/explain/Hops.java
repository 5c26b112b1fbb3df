package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Finds the records of what a process heard, without ever going behind a summary. */
final class Hops {
  private static final int NEARBY_RECORDS = 256;
  private static final int SCAN_EFFORT = 300;

  /** A message or, with vector stamps, an entry of a clock. */
  record Hop(Timeline from, long sentAt, Timeline to, long receivedAt) {}

  private final RunIndex run;
  private final Effort effort;

  Hops(RunIndex run, Effort effort) {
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
    List<Hop> nearby;
    if (later) {
      long through = time;
      // The first block may end at once.
      for (int blocks = 0; blocks < 2 && through < receiver.known(); blocks++) {
        through = receiver.soonAfter(through);
      }
      nearby = between(receiver, time, through, Integer.MAX_VALUE);
      Collections.reverse(nearby);
    } else {
      nearby = between(receiver, 0, time, NEARBY_RECORDS);
    }
    return nearby.stream()
        .limit(NEARBY_RECORDS)
        .filter(hop -> hop.from != receiver && want.test(hop.from))
        .limit(most)
        .toList();
  }

  /** Newest first. It stops after about so many, or sooner in a history that has few. */
  private List<Hop> between(Timeline receiver, long after, long through, int most) {
    List<Hop> found = new ArrayList<>();
    var receives = new Receives(run);
    long time = through;
    for (int left = most; left > 0 && time > after; time = receives.rest()) {
      receives.read(receiver.number(), after, time, NEARBY_RECORDS);
      for (int i = 0; i < receives.size() && receives.time(i) > after; i++) {
        Timeline sender = run.numbered(PackedPoint.timeline(receives.heard(i)));
        found.add(new Hop(sender, PackedPoint.time(receives.heard(i)), receiver, receives.time(i)));
      }
      left -= Math.max(receives.size(), NEARBY_RECORDS / 4);
    }
    return found;
  }
}
