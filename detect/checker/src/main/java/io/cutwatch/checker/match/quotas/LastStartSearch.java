package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.HeapAllowance;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.BreachHorizon;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Lifetimes;
import io.cutwatch.checker.match.elimination.Obstacle;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeks a match of one instance whose last start, in a {@link Sweep}'s order, is a given one. */
final class LastStartSearch {
  /**
   * What a selection must have, and must do without.
   *
   * @param hasOpener one of the forced is there for the time at which its process opened
   */
  private record Attempt(List<Selection.Candidate> forced, Set<Span> banned, boolean hasOpener) {
    Attempt with(Stream<Selection.Candidate> more) {
      var all = Stream.concat(forced.stream(), more).distinct().toList();
      return new Attempt(all, banned, hasOpener);
    }

    Attempt without(Span span) {
      Set<Span> all = new HashSet<>(banned);
      all.add(span);
      return new Attempt(forced, all, hasOpener);
    }

    Attempt withOpener(Selection.Candidate opener) {
      return new Attempt(with(Stream.of(opener)).forced, banned, true);
    }
  }

  /**
   * The demands' intervals, and the local parts that they make.
   *
   * @param past that of all its starts, if they are too many to ask about one by one
   */
  record Match(
      List<Selection.Candidate> chosen, List<SeekableIntervals> parts, @Nullable Cone past) {
    /** Whether it has this head, or a later one of the same part or lane. */
    boolean reaches(Intervals head) {
      return parts.stream()
          .filter(own -> own.timeline() == head.timeline())
          .anyMatch(
              own ->
                  own.lane() == head.lane() ? head.start() <= own.start() : isSameHold(own, head));
    }

    /** A hold has a lane for each term that can count it. */
    private static boolean isSameHold(Intervals one, Intervals other) {
      return one.lane() != 0
          && other.lane() != 0
          && one.start() == other.start()
          && one.isEndless() == other.isEndless();
    }
  }

  /** What the searches of one matcher share. */
  static final class Tools {
    final WatchContext watch;
    final Newcomer member;
    final HeapAllowance.Lease heap;
    final Elimination elimination;

    /** The demand that last fell short. It is the likeliest to do so next. */
    int scarce;

    Tools(Join.Context context) {
      watch = context.watch();
      heap = watch.run().forSearches().newLease();
      // Even a scout's sweep must pass over nothing, or it would go on to a later match.
      member = new Newcomer(watch, context.index().tracks(), context.index().lastMiss(), null);
      elimination = new Elimination(watch);
    }
  }

  /**
   * What a search and its branches have in common.
   *
   * @param toBeat if given, a match that the new one must precede
   * @param mayPassOver whether a choice that can never be decided may leave its gap now
   */
  record Goal(
      Tools tools,
      CandidateSources sources,
      Sweep.Start last,
      @Nullable Match toBeat,
      BooleanSupplier mayPassOver) {
    /** Whether the span ended before the checker's base, or began after the watch was re-armed. */
    boolean isOutOfScope(Span span) {
      return span.end <= tools.watch.origin().floor(span.timeline)
          || tools.watch.endedBefore(span.timeline, span.start);
    }

    /** Whether a part of any match to beat lies within the head, or the head precedes one. */
    boolean isNoLater(Intervals head) {
      return toBeat == null
          || toBeat.reaches(head)
          || (!head.isOpen() && precedes(head.timeline(), head.end(), toBeat, tools.watch.shard()));
    }

    /**
     * To precede a match, a selection needs an interval that ended before one of that one began.
     */
    boolean isBeatenBy(List<Selection.Candidate> some) {
      Match other = toBeat;
      return other == null
          || some.stream()
              .map(Selection.Candidate::span)
              .anyMatch(span -> precedes(span.timeline, span.end, other, tools.watch.shard()));
    }
  }

  /** A candidate, with its places in a selection and the answers that it typically keeps. */
  private static final long CANDIDATE_BYTES = 192;

  /** So many for each source need no allowance. The watch is charged for its processes. */
  private static final int FREE_PER_SOURCE = 2;

  /** And so many more, since branching costs far more than a small selection. */
  private static final int FREE = 256;

  private final Goal goal;
  private final Scope scope;
  private final BreachHorizon horizon;
  private final Tools tools;
  private final Shard shard;
  private final CandidateSources candidateSources;
  private final ArrayList<Selection.Candidate> candidates;
  private final Deque<Attempt> attempts = new ArrayDeque<>();
  private final Set<List<Selection.Candidate>> triedWithOpener = new HashSet<>();

  // Gathering: how many demands are done, the next source of the present one, and its intervals.
  private final int firstDemand;
  private int demandsDone;
  private int sourcesDone;
  private int suppliers;
  private @Nullable CandidateCursor reading;
  private boolean supplies;
  private long free;
  private int spansMade;

  /** The candidates do not fit in the heap, so gathering only counts the suppliers. */
  private boolean crowded;

  /** A first pass only counts them too, since most searches end for lack of one. */
  private boolean counted;

  private @Nullable Branches branches;
  private @Nullable LastStartSearch branch;
  private @Nullable Selection selection;
  private boolean finished;
  private @Nullable Match match;
  private @Nullable Timeline awaited;
  private boolean passedOver;
  private boolean premature;

  LastStartSearch(Goal goal, Span span) {
    this(
        goal,
        Scope.of(new Selection.Candidate(goal.last.source().demand(), span)),
        new BreachHorizon(
            goal.tools.watch, new Reading(span.timeline, span.startWall), goal.sources::processes));
    finished = span.deadline < span.startWall || goal.isOutOfScope(span);
  }

  private LastStartSearch(Goal goal, Scope scope, BreachHorizon horizon) {
    this.horizon = horizon;
    this.goal = goal;
    this.scope = scope;
    tools = goal.tools;
    shard = tools.watch.shard();
    candidateSources = goal.sources;
    candidates = new ArrayList<>(scope.forced());
    free = (long) shard.run().thresholds().cap(FREE) + candidates.size();
    firstDemand = tools.scarce;
  }

  /** Returns false if the effort ran out before it knew. */
  boolean advance() {
    while (!finished && !shard.effort().exhausted()) {
      if (demandsDone < candidateSources.demands().size()) {
        gather();
      } else if (branches != null) {
        tryBranch(branches);
      } else if (selection == null) {
        begin();
      } else if (selection.advance()) {
        judge(selection.result(), attempts.pop());
        selection = null;
      }
    }
    if (finished) {
      tools.heap.release();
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

  /** Whether it stopped at a choice that it may not pass over yet. */
  boolean isPremature() {
    return premature;
  }

  private void gather() {
    int demand = (firstDemand + demandsDone) % candidateSources.demands().size();
    List<CandidateSources.Source> sources = candidateSources.of(demand);
    int count = candidateSources.demands().get(demand).count();
    if (suppliers + sources.size() - sourcesDone < count) {
      tools.scarce = demand;
      finished = true;
    } else if (sourcesDone < sources.size() && scope.count(demand) < count) {
      gather(sources.get(sourcesDone));
    } else {
      sourcesDone = 0;
      suppliers = 0;
      if (++demandsDone == candidateSources.demands().size() && counted) {
        plan();
      } else if (demandsDone == candidateSources.demands().size()) {
        counted = true;
        demandsDone = 0;
      }
    }
  }

  private void gather(CandidateSources.Source source) {
    if (scope.has(source)) {
      suppliers++;
      sourcesDone++;
      return;
    }
    CandidateCursor cursor = reading;
    if (cursor == null) {
      cursor = new CandidateCursor(goal, scope, source);
      cursor.skipThrough(horizon.on(source.process()));
      reading = cursor;
      supplies = false;
      free += counted ? FREE_PER_SOURCE : 0;
    }
    boolean onlyCounts = crowded || !counted;
    Selection.Candidate found =
        cursor.next(onlyCounts ? Span.UNNUMBERED : scope.forced().size() + spansMade++);
    supplies |= found != null;
    if (found != null && counted) {
      keep(found);
    }
    if (cursor.isDone() || (onlyCounts && supplies)) {
      suppliers += supplies ? 1 : 0;
      sourcesDone++;
      reading = null;
    }
  }

  private void keep(Selection.Candidate found) {
    long charged = candidates.size() + 1 - free;
    if (!crowded && (charged <= 0 || tools.heap.hold(CANDIDATE_BYTES * charged))) {
      candidates.add(found);
    } else {
      crowded = true;
      candidates.clear();
      candidates.trimToSize();
      tools.heap.release();
    }
  }

  private void tryBranch(Branches all) {
    if (branch == null) {
      finished = all.isDone();
      Scope narrower = finished ? null : all.next();
      branch = narrower == null ? null : new LastStartSearch(goal, narrower, horizon);
    } else if (branch.advance()) {
      match = branch.match;
      awaited = branch.awaited;
      passedOver |= branch.passedOver;
      premature = branch.premature;
      finished = match != null || awaited != null || premature;
      branch = null;
    }
  }

  private static boolean precedes(Timeline process, long end, Match match, Shard shard) {
    if (match.past != null) {
      shard.effort().spend(1);
      return end != Span.OPEN && match.past.reaches(process, end);
    }
    shard.effort().spend(match.parts.size());
    return match.parts.stream()
        .anyMatch(part -> shard.handoffs().follows(part.timeline(), part.start(), process, end));
  }

  private void plan() {
    candidates.sort(Selection.Candidate.ORDER);
    if (crowded) {
      branches = new Branches(goal, scope);
    } else if (goal.isBeatenBy(scope.forced())) {
      attempts.add(new Attempt(scope.forced(), Set.of(), false));
    } else {
      for (Selection.Candidate each : candidates) {
        if (goal.isBeatenBy(List.of(each))) {
          var forced = Stream.concat(scope.forced().stream(), Stream.of(each)).toList();
          attempts.add(new Attempt(forced, Set.of(), false));
        }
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
        candidates.stream()
            .filter(each -> !attempt.banned.contains(each.span()) && !isHidden(each.span()))
            .toList();
    if (hasEnoughNames(allowed)) {
      selection = new Selection(shard, candidateSources.demands(), allowed, attempt.forced);
    } else {
      attempts.pop();
    }
  }

  private boolean hasEnoughNames(List<Selection.Candidate> allowed) {
    List<Demand> demands = candidateSources.demands();
    return IntStream.range(0, demands.size())
        .filter(i -> demands.get(i).byName())
        .allMatch(
            i ->
                allowed.stream()
                        .filter(each -> each.demand() == i)
                        .map(each -> each.span().timeline.process())
                        .distinct()
                        .count()
                    >= demands.get(i).count());
  }

  /** Returns false unless a demand that goes by name has two processes of one name. */
  private boolean triesWithoutANamesake(List<Selection.Candidate> chosen, Attempt attempt) {
    Map<List<?>, Span> byName = new HashMap<>();
    for (Selection.Candidate each : chosen) {
      Span other =
          candidateSources.demands().get(each.demand()).byName()
              ? byName.put(List.of(each.demand(), each.span().timeline.process()), each.span())
              : null;
      if (other != null) {
        attempts.push(attempt.without(other));
        attempts.push(attempt.without(each.span()));
        return true;
      }
    }
    return false;
  }

  private boolean isHidden(Span span) {
    Span last = scope.forced().get(0).span();
    return span.end != Span.OPEN
        && (tools.watch.doubtGaps().hides(last.timeline, last.start, span.timeline, span.end)
            || span.end <= horizon.on(span.timeline));
  }

  /** A selection assumes the best of all that is unknown, and the elimination does not. */
  private void judge(List<Selection.Candidate> chosen, Attempt attempt) {
    if (chosen.isEmpty() || triesWithoutANamesake(chosen, attempt)) {
      return;
    }
    List<SeekableIntervals> parts = candidateSources.partsOf(chosen);
    Obstacle obstacle = tools.elimination.judge(parts, goal.mayPassOver);
    if (obstacle == null) {
      boolean wide = parts.size() > shard.run().thresholds().cap(Cones.KEPT);
      match = new Match(chosen, parts, wide ? MatchPast.of(tools.watch, parts) : null);
      finished = true;
      return;
    }
    if (obstacle.holdsUpASweep(candidateSources::isAllRead)) {
      awaited = obstacle.awaited();
      finished = true;
      return;
    }
    if (obstacle.tooSoon() == Answer.LOST && !goal.mayPassOver.getAsBoolean()) {
      premature = true;
      finished = true;
      return;
    }
    passedOver |= obstacle.awaited() != null;
    if (obstacle.isLostHistory()) {
      tools.watch.skippedCandidate();
    }
    TimedPoint doubt = obstacle.doubt();
    Timeline hardest =
        doubt == null ? hardestStartFor(obstacle.head(), chosen) : follower(doubt, chosen, attempt);
    tryWithout(hardest, obstacle.head(), chosen, attempt);
    if (doubt == null
        && !attempt.hasOpener
        && new Lifetimes(tools.watch).countFromOpening(candidateSources.partsOf(chosen))) {
      tryOtherOpeners(obstacle, chosen, attempt);
    }
    for (Selection.Candidate each : candidates) {
      if (!each.span().isOf(obstacle.head()) || attempt.banned.contains(each.span())) {
        continue;
      }
      if (chosen.contains(each)) {
        attempts.push(attempt.without(each.span()));
      } else if (tools.watch.limits().whileAlive()
          && each.span().lane == 0
          && overlapsAll(each.span(), chosen)) {
        // With a further term, the part may have ended by itself before its process died.
        attempts.push(attempt.with(Stream.of(each)));
      }
    }
  }

  private boolean overlapsAll(Span span, List<Selection.Candidate> chosen) {
    return chosen.stream()
        .filter(each -> each.span().timeline == span.timeline)
        .allMatch(each -> each.span().mayOverlap(span, shard.handoffs()));
  }

  /**
   * Where clocks differ, or an outage goes back, that need not be the last in the sweep's order.
   */
  private @Nullable Timeline hardestStartFor(Intervals head, List<Selection.Candidate> chosen) {
    WatchContext watch = tools.watch;
    boolean exact = watch.run().clocks().equals(Clocks.EXACT) && !watch.limits().findsOutages();
    return exact || !watch.usesWallClock()
        ? null
        : new Lifetimes(watch).hardestStartFor(head, candidateSources.partsOf(chosen));
  }

  /** A process whose start follows the doubt. A forced one comes first, since it must stay. */
  private @Nullable Timeline follower(
      TimedPoint doubt, List<Selection.Candidate> chosen, Attempt attempt) {
    return Stream.concat(attempt.forced.stream(), chosen.stream())
        .map(Selection.Candidate::span)
        .filter(
            span ->
                shard.handoffs().follows(span.timeline, span.start, doubt.timeline(), doubt.time()))
        .map(span -> span.timeline)
        .findFirst()
        .orElse(null);
  }

  /** The head ended too soon for that process's start, and may yet match without it. */
  private void tryWithout(
      @Nullable Timeline hardest,
      Intervals head,
      List<Selection.Candidate> chosen,
      Attempt attempt) {
    if (hardest == null) {
      return;
    }
    Attempt withHead = attempt.with(chosen.stream().filter(c -> c.span().isOf(head)));
    for (Selection.Candidate each : chosen) {
      if (each.span().timeline == hardest && !withHead.forced.contains(each)) {
        attempts.push(withHead.without(each.span()));
      }
    }
  }

  /**
   * FOR counted from the first opening among the chosen. So a head that is too short may match
   * beside a process that opened sooner, and one that the clocks leave open beside any other.
   */
  private void tryOtherOpeners(
      Obstacle obstacle, List<Selection.Candidate> chosen, Attempt attempt) {
    long openedBy = Long.MAX_VALUE;
    if (obstacle.tooSoon() == Answer.YES || obstacle.awaited() != null) {
      for (Selection.Candidate each : chosen) {
        Span span = each.span();
        long opened = tools.watch.run().clocks().latest(firstOpening(span), 0, Distance.APART);
        boolean isHead = span.timeline == obstacle.head().timeline();
        openedBy = Math.min(openedBy, isHead ? Math.min(opened, span.deadline) : opened);
      }
    }
    tools.watch.shard().effort().spend((long) candidates.size() + chosen.size());
    Set<Selection.Candidate> present = new HashSet<>(chosen);
    for (Selection.Candidate each : candidates) {
      Span span = each.span();
      if ((span.start == 0 || span.timeline.breaks().isRestart(span.start))
          && firstOpening(span) <= openedBy
          && !present.contains(each)
          && !attempt.banned.contains(span)) {
        Attempt next = attempt.withOpener(each);
        if (triedWithOpener.add(next.forced)) {
          attempts.push(next);
        }
      }
    }
  }

  /** An outage may go back to the opening of a namesake. */
  private long firstOpening(Span span) {
    return tools.watch.run().named(span.timeline.process()).stream()
        .filter(Timeline::isOpened)
        .mapToLong(namesake -> namesake.wallAt(0))
        .reduce(span.timeline.wallAt(0), Math::min);
  }
}
