package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * A quick guess at why one event follows another. A flag mostly rises because of the last message
 * received, which was sent because of its sender's last, and so on. Following just that chain finds
 * most handoffs in a few records, where a full search would fan out over hundreds.
 */
final class Trigger {
  /** How many records to look through at each hop. The second is often a busy go-between. */
  private static final int[] WINDOWS = {8, 512, 64, 64};

  private Trigger() {}

  /** A time of the target, at least {@code least}, that is in the past of the point; or else 0. */
  static long find(RunIndex run, Timeline from, long time, int target, long least) {
    Timeline timeline = from;
    long at = time;
    for (int window : WINDOWS) {
      if (at <= least || at > timeline.known()) {
        return 0;
      }
      Blocks blocks = timeline.blocks();
      Block block = blocks.at(at);
      int index = block.heardThrough(at);
      long last = 0;
      for (int left = window; left > 0; left--) {
        if (index == 0) {
          if (block.number() == 0 || block.startTime() < least) {
            break;
          }
          block = blocks.get(block.number() - 1);
          index = block.heardCount();
          left /= 2;
          continue;
        }
        long heard = block.heard(--index);
        if (Heard.timeline(heard) == target && Heard.time(heard) >= least) {
          return Heard.time(heard);
        }
        last = last == 0 ? heard : last;
        if (block.heardAt(index) <= least) {
          break;
        }
      }
      timeline = run.numbered(Heard.timeline(last));
      at = Heard.time(last);
    }
    return 0;
  }
}
