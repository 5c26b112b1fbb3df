package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers near misses of a watch without variables. The watch's parts take turns at having
 * intervals dropped, and the first and the last of a turn are the ones closest to the other parts'
 * intervals.
 */
public final class DroppedIntervals {
  private static final int FIRST = 0;
  private static final int LAST = 3;
  private static final int WORDS = 6;

  /** For each part, the start, end and last fall of those two intervals. An end of 0 means none. */
  private long[] times;

  private int turn = -1;

  public DroppedIntervals(int parts) {
    times = new long[WORDS * parts];
  }

  void dropped(int part, long start, long end, long lastFall) {
    int at = WORDS * part + (turn == part ? LAST : FIRST);
    times[at] = start;
    times[at + 1] = end;
    times[at + 2] = lastFall;
    turn = part;
  }

  List<KeptInterval> of(int index, StreamedIntervals part, Outages outages) {
    List<KeptInterval> kept = new ArrayList<>();
    for (int at : new int[] {WORDS * index + FIRST, WORDS * index + LAST}) {
      if (times[at + 1] > 0) {
        kept.add(
            new KeptInterval(
                part.timeline(),
                part.terms(),
                times[at],
                times[at + 1],
                false,
                outages.holdsWhileDown(part),
                times[at + 2]));
      }
    }
    if (part.hasHead() && !part.startsAtDeath()) {
      kept.add(KeptInterval.ofHead(part, outages));
    }
    return kept;
  }

  void save(Saver out) {
    out.put(turn).put(times, times.length);
  }

  void load(Loader in) {
    turn = in.nextInt();
    times = in.nextLongs();
  }
}
