package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * A guess at why a flag rose: because of the last message received, which was sent because of its
 * sender's last, and so on.
 */
final class Chains {
  /** How many records to look through at each hop. The second is often a busy go-between. */
  private static final int[] WINDOWS = {8, 2048, 64, 64};

  private final RunIndex run;

  Chains(RunIndex run) {
    this.run = run;
  }

  /** A time of the target, at least {@code least}, that is in the past of the point; or else 0. */
  long follow(Timeline from, long time, Timeline target, long least) {
    long heard = Heard.of(from.number(), time);
    for (int i = 0; i < WINDOWS.length && Heard.time(heard) > least; i++) {
      Timeline timeline = run.numbered(Heard.timeline(heard));
      heard = hop(timeline, Heard.time(heard), target.number(), least, WINDOWS[i]);
      if (Heard.timeline(heard) == target.number() && Heard.time(heard) >= least) {
        return Heard.time(heard);
      }
    }
    return 0;
  }

  /**
   * What the timeline had heard from the target by this time, if that is recent and enough; or else
   * the last thing that it had heard; or else 0.
   */
  private static long hop(Timeline timeline, long at, int target, long least, int window) {
    if (at > timeline.known()) {
      return 0;
    }
    Blocks blocks = timeline.blocks();
    Block block = blocks.at(at);
    int end = block.heardThrough(at);
    long last = 0;
    for (int left = window; ; end = block.heardCount()) {
      last = last == 0 && end > 0 ? block.heard(end - 1) : last;
      long found = block.lastHeardFrom(target, least, Math.max(0, end - left), end);
      if (found > 0) {
        return Heard.of(target, found);
      }
      left -= Math.max(end, window / 8);
      if (left <= 0 || block.number() == 0 || block.startTime() < least) {
        return last;
      }
      block = blocks.get(block.number() - 1);
    }
  }
}
