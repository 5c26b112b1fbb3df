package io.cutwatch.checker.match.quotas;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.keys.Barrier;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.variables.Antichain;
import io.cutwatch.checker.match.variables.Join;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The processes that could meet one negated demand. Those that have long had the flag raised are
 * set aside behind a {@link Barrier}. A snapshot needs none of this.
 */
final class NonHolders {
  /** A process with more intervals beside the newcomer counts as beside all others too. */
  private static final int MAX_SPANS = 16;

  private final Join.Context context;
  private final Shard shard;
  private final WallLimits limits;
  private final Demand demand;
  private final Barrier barrier;
  private final BitSet members = new BitSet();
  private final BitSet active = new BitSet();

  /** How many the last newcomer could not have done without. */
  private int needed;

  NonHolders(Join.Context context, Demand demand) {
    this.context = context;
    this.demand = demand;
    shard = context.watch().shard();
    limits = context.watch().limits();
    barrier = new Barrier(context.index().newcomer(), shard.run().thresholds().shortcuts().crowd());
    demand.processes().forEach(process -> members.set(process.number()));
    active.or(members);
  }

  /** A part's intervals, without those that the index's newcomer excludes. */
  static SeekableIntervals besideNewcomer(Join.Context context, List<Literal> literals) {
    Effort effort = context.watch().shard().effort();
    effort.spend((long) Join.LOOKUP_EFFORT * literals.size());
    long through = context.indexedThrough().applyAsLong(literals.get(0).process());
    var part = new TrackedIntervals(literals, context.index(), through);
    part.moveTo(part.lastExcluded(context.index().newcomer()));
    part.paceBy(effort);
    return part;
  }

  /** For a part with no head: whether it may have an interval all the same. */
  static boolean isUnknown(SeekableIntervals part) {
    return part.isPaused() || part.lack() == TrackedIntervals.Lack.KNOWLEDGE;
  }

  /** Call when an interval may have begun on this timeline. */
  void activate(int timeline) {
    active.set(timeline, members.get(timeline));
  }

  /** True only if no so many of them can overlap each other and the newcomer. */
  boolean areFewerThan(int count) {
    activate(context.index().newcomer().process().number());
    boolean passed = barrier.isPassed();
    BitSet visited = passed ? active : members;
    boolean moves = barrier.isWorthMoving(visited.cardinality() - needed);
    if (moves && !passed) {
      barrier.clear();
      active.or(members);
    }
    List<Span> spans = new ArrayList<>();
    int lacking = count;
    needed = 0;
    for (int at = visited.nextSetBit(0); at >= 0 && lacking > 0; at = visited.nextSetBit(at + 1)) {
      SeekableIntervals part = besideNewcomer(context, demand.partOn(shard.run().numbered(at)));
      if (part.findHead() || isUnknown(part)) {
        needed++;
        lacking -= addSpans(part, spans) ? 0 : 1;
      } else if (moves && setAside(part)) {
        active.clear(at);
      }
    }
    barrier.move();
    spans.sort(Span.BY_START);
    var overlapping = new Antichain(spans, lacking, shard);
    return overlapping.advance() && !overlapping.exists();
  }

  /** Returns false, and adds none, if they are many or not all known. */
  private boolean addSpans(SeekableIntervals part, List<Span> spans) {
    int before = spans.size();
    for (boolean more = part.findHead(); more && spans.size() < before + MAX_SPANS; ) {
      long end = part.isOpen() ? Span.OPEN : part.end();
      spans.add(new Span(spans.size(), part, end, NO_WALL, WallLimits.UNLIMITED));
      more = CandidateSources.pass(part);
    }
    boolean whole = !part.findHead() && !isUnknown(part);
    spans.subList(whole ? spans.size() : before, spans.size()).clear();
    return whole;
  }

  /** For a part whose flag has been up since a rise that the newcomer excludes. */
  private boolean setAside(SeekableIntervals part) {
    Timeline process = part.timeline();
    long rise = part.lastChange(any -> true);
    // A death may begin an interval, and comes with no change.
    return !process.hasEnded()
        && barrier.add(
            PackedPoint.of(process.number(), rise), limits.deadlineOfEnd(process.wallAt(rise)));
  }
}
