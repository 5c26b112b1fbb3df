package io.cutwatch.checker.match.quotas;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.variables.Join;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the match to report for one instance with quotas. It takes the starts of all intervals that
 * could have a part in one order, and gives each a {@link LastStartSearch} as the last start of a
 * match.
 *
 * <p>The order is by the wall clock, since only on that can an idle process be known to have passed
 * a point. So all checkers find the same first match. Where clocks disagree with causality, one
 * that precedes it can come later in that order, and so the sweep goes on through its past.
 *
 * <p>A sweep can be left at any point, and goes on if no change has been taken meanwhile.
 */
final class Sweep {
  record Start(SweepPosition moment, CandidateSources.Source source) implements Comparable<Start> {
    private static final Comparator<Start> ORDER =
        Comparator.comparing(Start::moment)
            .thenComparing(start -> start.source.process(), LeastBinding.BY_NAME)
            .thenComparingInt(start -> start.source.demand())
            .thenComparingInt(start -> start.source.lane().id());

    static Start of(CandidateSources.Source source, Intervals head) {
      return new Start(SweepPosition.inCount(head), source);
    }

    @Override
    public int compareTo(Start other) {
      return ORDER.compare(this, other);
    }
  }

  record Cursor(Start start, SeekableIntervals part) {}

  /** A source whose next start, which is not before this moment, has yet to be found. */
  private record Seeking(
      SweepPosition moment, CandidateSources.Source source, SeekableIntervals part) {}

  private final LastStartSearch.Tools tools;
  private final WatchContext watch;
  private final CandidateSources candidateSources;
  private final SweepPosition from;
  private final boolean canonical;
  private final boolean awaitsResumes;
  private final Iterator<CandidateSources.Source> unqueued;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Cursor::start));

  private final PrefixCover cover;
  private long searchEffort;
  private @Nullable Seeking seeking;
  private @Nullable LastStartSearch lastStartSearch;
  private LastStartSearch.@Nullable Match best;
  private @Nullable SweepPosition retryFrom;
  private @Nullable Timeline awaited;
  private boolean awaitsOthers;
  private boolean passedOver;
  private boolean finished;

  /** Goes through what was passed over again, for a choice that could precede the match. */
  private @Nullable Sweep review;

  /**
   * @param canonical all checkers must find the same match, and one that no other precedes
   * @param awaitsResumes nothing will propose the instance when a gap ends
   */
  Sweep(
      LastStartSearch.Tools tools,
      CandidateSources candidateSources,
      SweepPosition from,
      boolean canonical,
      boolean awaitsResumes) {
    this.tools = tools;
    watch = tools.watch;
    this.candidateSources = candidateSources;
    this.from = from;
    cover = new PrefixCover(watch.shard(), candidateSources);
    this.canonical = canonical;
    this.awaitsResumes = awaitsResumes;
    unqueued = candidateSources.all().toList().iterator();
  }

  /** Returns false if the effort ran out before it was done. */
  boolean advance() {
    if (!takeStarts()) {
      return false;
    }
    if (review == null && passedOver && best != null) {
      review = new Sweep(tools, candidateSources, requireNonNull(retryFrom), canonical, false);
      review.best = best;
    }
    return review == null || review.takeStarts();
  }

  private boolean takeStarts() {
    while (!finished && !watch.shard().effort().exhausted()) {
      Cursor next = cursors.peek();
      if (seeking != null) {
        queue(seeking);
      } else if (unqueued.hasNext()) {
        CandidateSources.Source source = unqueued.next();
        SeekableIntervals part = candidateSources.from(from, source);
        part.paceBy(watch.shard().effort());
        queue(new Seeking(from, source, part));
      } else if (next == null) {
        finished = true;
      } else if (lastStartSearch == null) {
        if (!cover.advance()) {
          begin(next);
        }
      } else {
        search(lastStartSearch, next);
      }
    }
    return finished;
  }

  private void search(LastStartSearch search, Cursor current) {
    long before = watch.shard().effort().total();
    boolean done = search.advance();
    searchEffort += watch.shard().effort().total() - before;
    if (done) {
      conclude(search, current);
    }
  }

  private void pass(Cursor current) {
    cursors.remove();
    CandidateSources.pass(current.part);
    queue(new Seeking(current.start.moment, current.start.source, current.part));
  }

  private void queue(Seeking sought) {
    CandidateSources.Source source = sought.source;
    SeekableIntervals part = sought.part;
    seeking = null;
    if (CandidateSources.seek(part, sought.moment)) {
      cursors.add(new Cursor(Start.of(source, part), part));
    } else if (part.isPaused()) {
      seeking = sought;
    } else if (awaitsResumes && part.lack() == TrackedIntervals.Lack.KNOWLEDGE) {
      retryFrom =
          SweepPosition.earlier(
              retryFrom, SweepPosition.inCount(source.process(), source.through()));
    }
  }

  private void begin(Cursor next) {
    watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    SeekableIntervals part = next.part;
    var goal =
        new LastStartSearch.Goal(
            tools, candidateSources, next.start, best, () -> mayPassOver(next.start.moment));
    if (!goal.isNoLater(part) || watch.endedBefore(part.timeline(), part.start())) {
      cursors.remove();
    } else if (cover.rulesOut(next.start)) {
      pass(next);
    } else {
      searchEffort = 0;
      lastStartSearch = new LastStartSearch(goal, candidateSources.span(0, part));
    }
  }

  /**
   * A gap waits for the other processes as a match does. Their history may show a match that comes
   * first, and a checker that has it never gets this far.
   */
  private boolean mayPassOver(SweepPosition last) {
    return !canonical || best != null || candidateSources.isKnownThrough(last.wall());
  }

  private void conclude(LastStartSearch done, Cursor current) {
    lastStartSearch = null;
    LastStartSearch.Match match = done.match();
    SweepPosition moment = current.start.moment;
    passedOver |= done.passedOver();
    if (match != null || done.awaited() != null || done.passedOver() || done.isPremature()) {
      retryFrom = SweepPosition.earlier(retryFrom, moment);
    }
    if (done.awaited() != null) {
      awaited = done.awaited();
      best = null;
      finished = true;
    } else if (match == null ? done.isPremature() : canonical && !isSafe(match, moment)) {
      best = null;
      finished = true;
      awaitsOthers = true;
    } else if (match == null) {
      cover.earn(searchEffort);
      pass(current);
    } else {
      best = match;
      finished = !canonical;
    }
  }

  private boolean isSafe(LastStartSearch.Match match, SweepPosition last) {
    return best != null
        || (candidateSources.isKnownThrough(last.wall())
            && candidateSources.hasPastOf(match.parts()));
  }

  /** Once the sweep is done: the match to report, if it is time to. */
  LastStartSearch.@Nullable Match best() {
    return best;
  }

  /** Where a later sweep must begin, or null if only a further start can bring a match. */
  @Nullable SweepPosition rest() {
    Cursor next = cursors.peek();
    if (unqueued.hasNext()) {
      return from;
    }
    if (seeking != null) {
      return SweepPosition.earlier(retryFrom, seeking.moment);
    }
    return finished || next == null
        ? retryFrom
        : SweepPosition.earlier(retryFrom, next.start.moment);
  }

  CandidateSources candidateSources() {
    return candidateSources;
  }

  @Nullable Timeline awaited() {
    return awaited;
  }

  /**
   * Whether it has a match or a gap, but history that is yet to arrive could show an earlier match.
   */
  boolean awaitsOthers() {
    return awaitsOthers;
  }

  /**
   * Whether a choice that was {@link LastStartSearch#passedOver} would precede the match. For what
   * unread history may hide in the match's past, see {@link CandidateSources#gapsBefore}.
   */
  boolean mayBePreceded() {
    return review == null ? passedOver : review.passedOver || !Objects.equals(review.best, best);
  }
}
