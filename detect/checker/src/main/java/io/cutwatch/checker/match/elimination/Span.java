package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.scratch.Scratch;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval as far as the index shows it. The interval may turn out shorter, but never longer.
 */
public final class Span {
  public static final long OPEN = Long.MAX_VALUE;

  /** The number of a span about which no answer is kept. */
  public static final int UNNUMBERED = Integer.MAX_VALUE;

  /** No span comes before one that precedes it. The order is the same on every checker. */
  public static final Comparator<Span> BY_START =
      Comparator.<Span>comparingLong(span -> span.start)
          .thenComparing(span -> span.timeline, LeastBinding.BY_NAME)
          .thenComparingInt(span -> span.lane);

  /** Answers are kept for so many spans of one search, which takes 4 MiB at most. */
  private static final int MAX_REMEMBERED = 4096;

  /** That of its flag, or NULL if it was worked out from several. */
  public final long track;

  public final Timeline timeline;

  /** See {@link Intervals#lane}. */
  public final int lane;

  public final long start;
  public final long end;
  public final long startWall;

  /** See {@link WallLimits#deadline}. */
  public final long deadline;

  /** Unique among the spans that it is compared with, and small. */
  private final int number;

  /** Two bits for each other span: whether it was asked about, and whether it precedes this. */
  private @Nullable BitSet answers;

  public Span(
      int number,
      long track,
      Timeline timeline,
      long start,
      long end,
      long startWall,
      long deadline) {
    this(number, track, timeline, 0, start, end, startWall, deadline);
  }

  /** A head that is worked out from no single track. */
  public Span(int number, Intervals head, long end, long startWall, long deadline) {
    this(
        number, Scratch.NULL, head.timeline(), head.lane(), head.start(), end, startWall, deadline);
  }

  private Span(
      int number,
      long track,
      Timeline timeline,
      int lane,
      long start,
      long end,
      long startWall,
      long deadline) {
    this.lane = lane;
    this.number = number;
    this.track = track;
    this.timeline = timeline;
    this.start = start;
    this.end = end;
    this.startWall = startWall;
    this.deadline = deadline;
  }

  /** The same interval, for another search. */
  public Span renumbered(int other) {
    return new Span(other, track, timeline, lane, start, end, startWall, deadline);
  }

  /** Whether it is in the same local part, or the same lane of holds. */
  public boolean isOf(Intervals part) {
    return timeline == part.timeline() && lane == part.lane();
  }

  /** Whether the records read so far show that it ended before the other began. */
  public boolean precedes(Span other, Handoffs handoffs) {
    if (end > other.start || timeline == other.timeline) {
      return end <= other.start;
    }
    if (Math.max(number, other.number) >= MAX_REMEMBERED) {
      return handoffs.follows(other.timeline, other.start, timeline, end);
    }
    BitSet known = other.answers == null ? new BitSet() : other.answers;
    other.answers = known;
    if (!known.get(2 * number)) {
      known.set(2 * number + 1, handoffs.follows(other.timeline, other.start, timeline, end));
      known.set(2 * number, !handoffs.patience().isOut());
    }
    return known.get(2 * number + 1);
  }

  /** False only if the two are in no match together. */
  public boolean mayOverlap(Span other, Handoffs handoffs) {
    return startWall <= other.deadline
        && other.startWall <= deadline
        && !precedes(other, handoffs)
        && !other.precedes(this, handoffs);
  }

  /** The most of these that the wall clock alone lets overlap. */
  public static int mostAtOnce(List<Span> spans) {
    long[] starts = spans.stream().mapToLong(span -> span.startWall).sorted().toArray();
    long[] deadlines = spans.stream().mapToLong(span -> span.deadline).sorted().toArray();
    int most = 0;
    int over = 0;
    for (int i = 0; i < starts.length; i++) {
      while (over < i && deadlines[over] < starts[i]) {
        over++;
      }
      most = Math.max(most, i + 1 - over);
    }
    return most;
  }
}
