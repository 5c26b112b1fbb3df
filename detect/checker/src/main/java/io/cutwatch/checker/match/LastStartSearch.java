package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeks a match of one instance whose last start, in a {@link Sweep}'s order, is a given one. */
final class LastStartSearch {
  /** What a selection must have, and must do without. */
  private record Attempt(List<Selection.Candidate> forced, Set<Span> banned) {}

  /** The demands' intervals, and the local parts that they make. */
  record Match(List<Selection.Candidate> chosen, List<TrackedIntervals> parts) {}

  /** What the searches of one matcher share. */
  static final class Tools {
    final WatchContext watch;
    final Newcomer last;
    final Elimination elimination;

    /** The demand that last fell short. It is the likeliest to do so next. */
    int scarce;

    Tools(Join.Context context) {
      watch = context.watch();
      last = new Newcomer(watch, context.index().tracks(), context.index().lastMiss());
      elimination = new Elimination(watch);
    }
  }

  private final Tools tools;
  private final Shard shard;
  private final CandidateSources candidateSources;
  private final Sweep.Start last;
  private final Selection.Candidate latest;
  private final @Nullable Match toBeat;
  private final List<Selection.Candidate> candidates = new ArrayList<>();
  private final Deque<Attempt> attempts = new ArrayDeque<>();

  // Gathering: how many demands are done, the next source of the present one, and its intervals.
  private final int firstDemand;
  private int demandsDone;
  private int sourcesDone;
  private int suppliers;
  private @Nullable TrackedIntervals reading;
  private int candidatesBefore;
  private int spansMade;

  private @Nullable Selection selection;
  private boolean finished;
  private @Nullable Match match;
  private @Nullable Timeline awaited;
  private boolean passedOver;

  /** {@code toBeat}, if given, is a match that the new one must precede. */
  LastStartSearch(
      Tools tools,
      CandidateSources candidateSources,
      Sweep.Start last,
      Span span,
      @Nullable Match toBeat) {
    this.tools = tools;
    shard = tools.watch.shard();
    this.candidateSources = candidateSources;
    this.last = last;
    this.toBeat = toBeat;
    latest = new Selection.Candidate(last.source().demand(), span);
    candidates.add(latest);
    firstDemand = tools.scarce;
    tools.last.arrive(span.timeline, span.start);
    finished = span.deadline < span.startWall || isOutOfScope(span);
  }

  /** Returns false if the effort ran out before it knew. */
  boolean advance() {
    while (!finished && !shard.effort().exhausted()) {
      if (demandsDone < candidateSources.demands().size()) {
        gather();
      } else if (selection == null) {
        begin();
      } else if (selection.advance()) {
        judge(selection.result(), attempts.pop());
        selection = null;
      }
    }
    return finished;
  }

  @Nullable Match match() {
    return match;
  }

  /** With no match: a history that must say more first, or null. */
  @Nullable Timeline awaited() {
    return awaited;
  }

  /**
   * Whether the search did without an open interval, of which an unfinished history may yet say
   * more.
   */
  boolean passedOver() {
    return passedOver;
  }

  private void gather() {
    int demand = (firstDemand + demandsDone) % candidateSources.demands().size();
    List<CandidateSources.Source> sources = candidateSources.of(demand);
    if (suppliers + sources.size() - sourcesDone < candidateSources.demands().get(demand).count()) {
      tools.scarce = demand;
      finished = true;
    } else if (sourcesDone < sources.size()) {
      gather(sources.get(sourcesDone));
    } else {
      sourcesDone = 0;
      suppliers = 0;
      if (++demandsDone == candidateSources.demands().size()) {
        plan();
      }
    }
  }

  private void gather(CandidateSources.Source source) {
    if (source.equals(last.source())) {
      suppliers++;
      sourcesDone++;
      return;
    }
    TrackedIntervals part = reading;
    if (part == null) {
      part = candidateSources.intervals(source);
      part.moveTo(part.lastExcluded(tools.last));
      reading = part;
      candidatesBefore = candidates.size();
    }
    shard.effort().spend(Join.LOOKUP_EFFORT);
    if (part.findHead() && Sweep.Start.of(source, part).compareTo(last) < 0) {
      Span span = candidateSources.span(++spansMade, part);
      if (!isOutOfScope(span)
          && span.mayOverlap(latest.span(), shard.handoffs())
          && (toBeat == null || isNoLater(span, toBeat))) {
        candidates.add(new Selection.Candidate(source.demand(), span));
      }
      CandidateSources.pass(part);
    } else {
      suppliers += candidates.size() > candidatesBefore ? 1 : 0;
      sourcesDone++;
      reading = null;
    }
  }

  /** Whether the span ended before the checker's base, or began after the watch was re-armed. */
  private boolean isOutOfScope(Span span) {
    return span.end <= tools.watch.origin().floor(span.timeline)
        || tools.watch.endedBefore(span.timeline, span.start);
  }

  /** Whether a part of the match lies within the span, or the span precedes one of them. */
  private boolean isNoLater(Span span, Match other) {
    return other.parts.stream()
            .anyMatch(p -> p.timeline() == span.timeline && span.start <= p.start())
        || precedes(span.timeline, span.end, other, shard);
  }

  static boolean precedes(Timeline process, long end, Match match, Shard shard) {
    shard.effort().spend(match.parts.size());
    return match.parts.stream()
        .anyMatch(part -> shard.handoffs().follows(part.timeline(), part.start(), process, end));
  }

  /** To precede a match, a selection needs an interval that ended before one of that one began. */
  private void plan() {
    candidates.sort(
        Comparator.comparingInt(Selection.Candidate::demand)
            .thenComparing(Selection.Candidate::span, Span.BY_START));
    if (toBeat == null || precedes(latest.span().timeline, latest.span().end, toBeat, shard)) {
      attempts.add(new Attempt(List.of(latest), Set.of()));
      return;
    }
    for (Selection.Candidate each : candidates) {
      if (precedes(each.span().timeline, each.span().end, toBeat, shard)) {
        attempts.add(new Attempt(List.of(latest, each), Set.of()));
      }
    }
  }

  private void begin() {
    Attempt attempt = attempts.peek();
    if (attempt == null) {
      finished = true;
      return;
    }
    List<Selection.Candidate> allowed =
        candidates.stream().filter(each -> !attempt.banned.contains(each.span())).toList();
    selection = new Selection(shard, candidateSources.demands(), allowed, attempt.forced);
  }

  /** A selection assumes the best of all that is unknown, and the elimination does not. */
  private void judge(List<Selection.Candidate> chosen, Attempt attempt) {
    if (chosen.isEmpty()) {
      return;
    }
    List<TrackedIntervals> parts = candidateSources.partsOf(chosen);
    Elimination.Doubt doubt = tools.elimination.judge(parts);
    if (doubt == null) {
      match = new Match(chosen, parts);
      finished = true;
      return;
    }
    if (doubt.awaited() != null && !(doubt.head().isOpen() && candidateSources.isAllRead())) {
      awaited = doubt.awaited();
      finished = true;
      return;
    }
    passedOver |= doubt.awaited() != null;
    if (doubt.lost()) {
      tools.watch.skippedCandidate();
    }
    for (Selection.Candidate each : candidates) {
      if (each.span().timeline != doubt.head().timeline() || attempt.banned.contains(each.span())) {
        continue;
      }
      if (chosen.contains(each)) {
        Set<Span> banned = new HashSet<>(attempt.banned);
        banned.add(each.span());
        attempts.push(new Attempt(attempt.forced, banned));
      } else if (tools.watch.limits().whileAlive() && overlapsAll(each.span(), chosen)) {
        // With a further term, the part may have ended by itself before its process died.
        var forced = Stream.concat(attempt.forced.stream(), Stream.of(each)).toList();
        attempts.push(new Attempt(forced, attempt.banned));
      }
    }
  }

  private boolean overlapsAll(Span span, List<Selection.Candidate> chosen) {
    return chosen.stream()
        .filter(each -> each.span().timeline == span.timeline)
        .allMatch(each -> each.span().mayOverlap(span, shard.handoffs()));
  }
}
