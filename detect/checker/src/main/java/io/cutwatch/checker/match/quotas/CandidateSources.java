package io.cutwatch.checker.match.quotas;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The intervals that could meet the demands of one instance, as the index had them when this was
 * made. A sweep chooses among those, however many turns it takes.
 */
public final class CandidateSources {
  /** One demand's part on one process, or one lane of its holds. */
  record Source(int demand, Timeline process, Lanes.Lane lane, long through) {}

  /**
   * A process that could meet a demand.
   *
   * @param through its changes had been taken up to this time
   * @param seenWall those include all that it made before this wall time
   */
  private record Party(Timeline process, long through, long seenWall) {
    static Party of(Timeline process, Join.Context context) {
      long through = context.indexedThrough().applyAsLong(process);
      return new Party(
          process, through, through == process.known() ? process.lastAliveWall() : NO_WALL);
    }

    /** A trace's processes appear in no order, but the trace soon ends. */
    boolean isKnownThrough(long wall) {
      if (process.isScripted()) {
        return false;
      }
      if (through < process.known()) {
        return seenWall > wall || process.wallAt(through) > wall;
      }
      return process.lastAliveWall() > wall
          || process.isSpent()
          || (process.hasEnded() && process.readProgress().unreadBytes() == 0);
    }
  }

  final Join.Context context;
  final WatchContext watch;
  private final List<Party> parties = new ArrayList<>();

  private final KeyIndex index;
  private final ToLongFunction<Timeline> indexedThrough;
  private final List<Demand> demands;
  private final List<List<Source>> sources = new ArrayList<>();

  /** The processes that several demands could choose. */
  private final BitSet shared = new BitSet();

  /** {@code intervals} are those of a part, with every change up to a time. */
  CandidateSources(
      Join.Context context,
      List<Demand> demands,
      BiFunction<List<Literal>, Long, SeekableIntervals> intervals) {
    this.context = context;
    watch = context.watch();
    index = context.index();
    indexedThrough = context.indexedThrough();
    this.demands = demands;
    BitSet seen = new BitSet();
    for (Demand demand : demands) {
      List<Source> own = new ArrayList<>();
      Lanes holds = demand.holds();
      Map<Timeline, List<Lanes.Lane>> lanes =
          holds == null ? null : holds.of(demand.values().get(0).key());
      for (Timeline process : demand.processes()) {
        Party party = Party.of(process, context);
        parties.add(party);
        for (Lanes.Lane lane :
            lanes == null
                ? partOf(demand, process, intervals)
                : lanes.getOrDefault(process, List.of())) {
          own.add(new Source(sources.size(), process, lane, party.through));
        }
        if (demand.holds() == null) {
          shared.set(process.number(), seen.get(process.number()));
          seen.set(process.number());
        }
      }
      sources.add(own);
      watch.shard().effort().spend(lanes == null ? 0 : (long) Join.LOOKUP_EFFORT * own.size());
    }
  }

  /** None if the process has never raised a flag that the part needs. */
  private List<Lanes.Lane> partOf(
      Demand demand,
      Timeline process,
      BiFunction<List<Literal>, Long, SeekableIntervals> intervals) {
    List<Literal> part = demand.partOn(process);
    watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    boolean lacksOne =
        part.stream()
            .anyMatch(
                term -> !term.negated() && index.track(process, term.flag(), term.key()) == NULL);
    return lacksOne
        ? List.of()
        : List.of(new Lanes.Lane(0, through -> intervals.apply(part, through)));
  }

  List<Demand> demands() {
    return demands;
  }

  List<Timeline> processes() {
    return parties.stream().map(Party::process).distinct().toList();
  }

  List<Source> of(int demand) {
    return sources.get(demand);
  }

  Stream<Source> all() {
    return sources.stream().flatMap(List::stream);
  }

  SeekableIntervals intervals(Source source) {
    watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    return source.lane.intervals().apply(source.through);
  }

  /** Without the intervals that ended before this moment. */
  SeekableIntervals from(SweepPosition moment, Source source) {
    SeekableIntervals part = intervals(source);
    part.moveTo(
        part.lastChange(time -> SweepPosition.inCount(source.process, time).isBefore(moment)));
    return part;
  }

  /**
   * Whether each demand has enough intervals that start before then, and may overlap the member.
   */
  boolean mayMatchBefore(SweepPosition moment, Newcomer member) {
    for (int demand = 0; demand < demands.size(); demand++) {
      if (of(demand).stream().filter(source -> maySupply(source, moment, member)).count()
          < demands.get(demand).count()) {
        return false;
      }
    }
    return true;
  }

  private boolean maySupply(Source source, SweepPosition moment, Newcomer member) {
    SeekableIntervals part = from(moment, source);
    if (part.from() > 0 && !member.excludes(source.process, part.from())) {
      return true;
    }
    part.paceBy(watch.shard().effort());
    return part.findHead()
        ? SweepPosition.inCount(part).isBefore(moment)
        : part.isPaused() || part.lack() == TrackedIntervals.Lack.KNOWLEDGE;
  }

  /** Moves to the first interval that starts at this moment or later, and says if it found one. */
  static boolean seek(SeekableIntervals part, SweepPosition moment) {
    part.resume();
    boolean more = part.findHead();
    while (more && SweepPosition.inCount(part).isBefore(moment)) {
      more = pass(part);
    }
    return more;
  }

  /** Moves past the head, even an open one, and returns whether there is another. */
  static boolean pass(SeekableIntervals part) {
    if (part.isOpen()) {
      part.passOpen();
    } else {
      part.drop();
    }
    return part.findHead();
  }

  Span span(int number, Intervals head) {
    Timeline process = head.timeline();
    WallLimits limits = watch.limits();
    long end = head.isOpen() ? Span.OPEN : head.end();
    boolean wholePart = head.lane() != 0 || !shared.get(process.number());
    long deadline =
        head.isEndless()
            ? WallLimits.UNLIMITED
            : limits.deadline(process, end, head.through(), wholePart);
    if (head.isOpen()
        && !head.isEndless()
        && limits.findsOutages()
        && !watch.outages().holdsWhileDown(head)) {
      long ofLife = limits.deadlineOfLife(process, head.start());
      deadline =
          ofLife == WallLimits.UNLIMITED
              ? ofLife
              : watch.run().clocks().latest(ofLife, 0, Distance.APART);
    }
    if (wholePart) {
      deadline = Math.min(deadline, watch.outages().deadlineOf(head));
    }
    return new Span(number, head, end, watch.outages().leastStartWall(head), deadline);
  }

  /**
   * The local parts that these intervals make, each with its head, and the holds. Of one process,
   * the latest comes last. They are to be judged, so they are as the index has them now.
   */
  List<SeekableIntervals> partsOf(List<Selection.Candidate> chosen) {
    Map<Timeline, Long> starts = new HashMap<>();
    chosen.stream()
        .filter(each -> each.span().lane == 0)
        .forEach(each -> starts.merge(each.span().timeline, each.span().start, Math::max));
    List<SeekableIntervals> parts = new ArrayList<>();
    for (List<Literal> part : Instance.partsOf(literalsOf(chosen))) {
      Timeline process = part.get(0).process();
      var intervals = new TrackedIntervals(part, index, indexedThrough.applyAsLong(process));
      intervals.moveTo(requireNonNull(starts.get(process)));
      intervals.findHead();
      parts.add(intervals);
    }
    chosen.stream().filter(each -> each.span().lane != 0).map(this::holdOf).forEach(parts::add);
    parts.sort(
        Comparator.<Intervals>comparingInt(part -> part.timeline().number())
            .thenComparingLong(Intervals::start));
    return parts;
  }

  private SeekableIntervals holdOf(Selection.Candidate chosen) {
    Source source = of(chosen.demand()).stream().filter(chosen::isOf).findAny().orElseThrow();
    watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    SeekableIntervals hold =
        source.lane.intervals().apply(indexedThrough.applyAsLong(source.process));
    hold.moveTo(chosen.span().start);
    hold.findHead();
    return hold;
  }

  /** Those of the local parts. */
  List<Literal> literalsOf(List<Selection.Candidate> chosen) {
    return chosen.stream()
        .filter(each -> each.span().lane == 0)
        .flatMap(each -> demands.get(each.demand()).partOn(each.span().timeline).stream())
        .toList();
  }

  /**
   * Whether no process that has appeared, or is on the roster, can yet show a start at this wall
   * time or before. In a breach, a clock may take any time to get there, so nothing waits for that.
   */
  boolean isKnownThrough(long wall) {
    return isAllRead(wall)
        || !watch.run().clocks().breachesIn(wall, wall).isEmpty()
        || (watch.run().all().stream()
                .allMatch(t -> t.isOpened() || t.readProgress().unreadBytes() == 0)
            && parties.stream().allMatch(party -> party.isKnownThrough(wall))
            && (absent().findAny().isEmpty() || watch.outages().knowsEveryLifeBy(wall)));
  }

  /** A wall time before which FOR counts for no start from this moment on. */
  long leastWallFrom(SweepPosition moment) {
    // What begins with a life may count from before that.
    boolean mayGoBack =
        context.pattern().allAtoms().anyMatch(Atom::negated)
            && parties.stream()
                .anyMatch(
                    p ->
                        p.process.wallAt(p.process.breaks().lastSplit(p.through)) >= moment.wall());
    return mayGoBack ? NO_WALL : moment.wall();
  }

  /** Of the splits that the index has taken since these were made, the first; or null. */
  @Nullable SweepPosition firstSplitSince() {
    SweepPosition first = null;
    for (Party party : parties) {
      long split = party.process.breaks().nextSplit(party.through);
      if (split <= indexedThrough.applyAsLong(party.process)) {
        first = SweepPosition.earlier(first, SweepPosition.of(party.process, split));
      }
    }
    return first;
  }

  /** A process that may yet show such a start, or null. */
  @Nullable Timeline laggard(long wall) {
    return parties.stream()
        .filter(party -> !party.isKnownThrough(wall))
        .map(Party::process)
        .findFirst()
        .orElse(null);
  }

  /** Whether this one process is enough to keep a match at this wall time waiting. */
  static boolean holdsUp(Join.Context context, Timeline process, long wall) {
    RunIndex run = context.watch().run();
    return !run.hasEveryList()
        && run.clocks().breachesIn(wall, wall).isEmpty()
        && !Party.of(process, context).isKnownThrough(wall);
  }

  private Stream<String> absent() {
    return watch.origin().participants().absent();
  }

  /** In plain words, what a match whose last start is at this wall time waits for. */
  String awaitedFor(long wall) {
    String whom =
        Stream.concat(
                parties.stream()
                    .filter(party -> !party.process.isScripted() && !party.isKnownThrough(wall))
                    .map(party -> party.process.process()),
                absent())
            .findFirst()
            .map(
                process ->
                    "process "
                        + process
                        + " to be seen after a match, or given up by `abandon --process`")
            .orElse("every process to get past a match");
    return whom + ", in case it has an earlier match";
  }

  /** Whether the run has finished, and the index has all that is expected up to this time. */
  boolean isAllRead(long wall) {
    return watch.run().listsCover(wall)
        && parties.stream().allMatch(party -> party.through == party.process.known());
  }

  /**
   * Whether the index has all of these processes' changes that precede one of the starts. A history
   * that has yet to appear may be that of one more.
   */
  boolean hasPastOf(List<? extends Intervals> heads) {
    Cone past = MatchPast.of(watch, heads);
    if (isAllRead(NO_WALL)) {
      return !reachesBeyondTheLists(past);
    }
    return parties.stream()
            .filter(party -> party.through < party.process.known() || !party.process.isSpent())
            .noneMatch(party -> past.reaches(party.process, party.through + 1))
        && !mayLackAProcess(past)
        && !reachesBeyondTheLists(past);
  }

  /**
   * A process may outlive the finish, and the rest of its history is then only late. It matters if
   * the process could meet a demand, or if its direct stamps may lead back to one that could.
   */
  private boolean reachesBeyondTheLists(Cone past) {
    return watch.run().hasEveryList()
        && lateIn(past).stream()
            .filter(t -> t.readProgress().isListed())
            .anyMatch(t -> t.isDirect() || parties.stream().anyMatch(party -> party.process == t));
  }

  private List<Timeline> lateIn(Cone past) {
    RunIndex run = watch.run();
    return run.all().stream()
        .filter(t -> run.frontier().isBehind(t.number()) && !t.isSpent())
        .filter(t -> past.reaches(t, t.known() + 1))
        .toList();
  }

  /**
   * A direct stamp does not say whom its sender had heard from. After a loss that names no history,
   * what is missing may never come, so the detection names it as a gap instead.
   */
  private boolean mayLackAProcess(Cone past) {
    RunIndex run = watch.run();
    if (run.facts().losses().stream().anyMatch(loss -> loss.history() == null)) {
      return false;
    }
    List<Timeline> late = lateIn(past);
    return late.stream().anyMatch(t -> !t.isOpened())
        || (late.stream().anyMatch(Timeline::isDirect)
            && (run.roster() == null || !watch.origin().awaited().isEmpty()));
  }

  /** The missing history in which other processes may have had a match before this one. */
  List<Gap> gapsBefore(List<? extends Intervals> heads) {

    List<Gap> gaps = new ArrayList<>(MatchPast.gapsIn(watch, heads, processes()));
    gaps.addAll(Gaps.unseen(watch.run(), watch.origin().participants()::admits));
    return gaps;
  }
}
