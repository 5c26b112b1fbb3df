package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.LeastBinding;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the match to report for an instance that need have no earliest one. It takes the starts of
 * all intervals that could have a part in one order, and tries each as the last start of a match.
 *
 * <p>The order is by the wall clock, since only on that can an idle process be known to have passed
 * a point. So all checkers find the same first match.
 *
 * <p>A sweep can be left at any point, and goes on if no change has been taken meanwhile.
 */
public abstract class Sweep {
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

  protected final WatchContext watch;
  final CandidateSources sources;

  /** The run's version when it was begun. */
  final long begunIn;

  private final SweepPosition from;
  private final boolean awaitsResumes;
  private final Iterator<CandidateSources.Source> unqueued;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Cursor::start));
  private @Nullable Seeking seeking;
  private @Nullable SweepPosition retryFrom;
  private @Nullable Timeline awaited;
  private boolean finished;

  /** With {@code awaitsResumes}, nothing will propose the instance when a gap ends. */
  protected Sweep(CandidateSources sources, SweepPosition from, boolean awaitsResumes) {
    watch = sources.watch;
    this.sources = sources;
    this.from = from;
    this.awaitsResumes = awaitsResumes;
    begunIn = watch.run().version();
    unqueued = sources.all().toList().iterator();
  }

  /** Does some of the work on the start of this head. At the end of that, it passes or stops. */
  protected abstract void tryAsLast(SeekableIntervals head);

  /** Sweeps on, and reports a match if it is time to. False if the effort ran out first. */
  boolean advance() {
    while (!finished && !watch.shard().effort().exhausted()) {
      if (seeking != null) {
        queue(seeking);
      } else if (unqueued.hasNext()) {
        CandidateSources.Source source = unqueued.next();
        SeekableIntervals part = sources.from(from, source);
        part.paceBy(watch.shard().effort());
        queue(new Seeking(from, source, part));
      } else if (cursors.isEmpty()) {
        finished = true;
      } else {
        tryAsLast(cursors.element().part);
      }
    }
    return finished;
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

  /** The one that is being tried. */
  final Start start() {
    return cursors.element().start;
  }

  /** Goes on to the next start. */
  protected final void pass() {
    Cursor current = cursors.remove();
    CandidateSources.pass(current.part);
    queue(new Seeking(current.start.moment, current.start.source, current.part));
  }

  /** Goes on without the later starts of the same source. */
  final void passSource() {
    cursors.remove();
  }

  /** A later sweep must try this start again. */
  protected final void leaveOpen() {
    retryFrom = SweepPosition.earlier(retryFrom, start().moment);
  }

  /** Ends the sweep at this start, which may need more of some history. */
  protected final void stop(@Nullable Timeline needed) {
    leaveOpen();
    awaited = needed;
    finished = true;
  }

  /** Whether no history has come since it was begun. */
  protected final boolean isFresh() {
    return begunIn == watch.run().version();
  }

  /** Where a later sweep must begin, or null if only a further start can bring a match. */
  final @Nullable SweepPosition rest() {
    if (unqueued.hasNext()) {
      return from;
    }
    if (seeking != null) {
      return SweepPosition.earlier(retryFrom, seeking.moment);
    }
    return finished || cursors.isEmpty()
        ? retryFrom
        : SweepPosition.earlier(retryFrom, start().moment);
  }

  final @Nullable Timeline awaited() {
    return awaited;
  }

  /** Whether it has a match or a gap, but any other process could yet show an earlier match. */
  boolean awaitsOthers() {
    return false;
  }

  /** In plain words; empty if nothing in particular. */
  protected String waitingFor() {
    return awaited == null ? "" : "more history from " + awaited.describe();
  }
}
