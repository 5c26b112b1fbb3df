package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The histories that have lately ended, been split, or grown after their end. Most of a long run's
 * have been at rest for minutes, and a turn that looks for deaths must not go through those.
 */
public final class Upheavals {
  private static final int KEPT = 4096;

  private final RunIndex run;
  private final BitSet ended = new BitSet();

  /** A ring of timelines. */
  private final int[] latest;

  private long count;

  Upheavals(RunIndex run) {
    this.run = run;
    latest = new int[Math.max(1, run.thresholds().cap(KEPT))];
  }

  /** Call this and the next while no task runs. */
  void endedOrSplit(int timeline, boolean hasEnded) {
    ended.set(timeline, hasEnded);
    latest[(int) (count++ % latest.length)] = timeline;
  }

  void grew(int timeline) {
    if (ended.get(timeline)) {
      endedOrSplit(timeline, true);
    }
  }

  /** {@code isDue} may turn true of a history only by an upheaval. */
  public Agenda agenda(Predicate<Timeline> isDue) {
    return new Agenda(isDue);
  }

  /** The histories with which one matcher has yet to deal. */
  public final class Agenda {
    private final Predicate<Timeline> isDue;
    private final BitSet perhapsDue = new BitSet();
    private long seen;

    private Agenda(Predicate<Timeline> isDue) {
      this.isDue = isDue;
    }

    public List<Timeline> due() {
      if (count - seen > latest.length) {
        run.opened().forEach(process -> perhapsDue.set(process.number()));
        seen = count;
      }
      for (; seen < count; seen++) {
        perhapsDue.set(latest[(int) (seen % latest.length)]);
      }
      List<Timeline> due = new ArrayList<>();
      for (int at = perhapsDue.nextSetBit(0); at >= 0; at = perhapsDue.nextSetBit(at + 1)) {
        if (isDue.test(run.numbered(at))) {
          due.add(run.numbered(at));
        } else {
          perhapsDue.clear(at);
        }
      }
      return due;
    }
  }
}
