package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Death;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rings under FOR. An arc closes one with the earlier arcs that last long enough after its own
 * start. A ring among those that only may have, for all that clocks and deaths show, is a gap.
 */
final class LastingRings extends RingFinder {
  /** The sweep can go back so far for a process that it did not know of. */
  private static final int GRACE_MICROS = 5_000_000;

  private static final int COMPONENT_EFFORT = 50;
  private static final long NEVER = Long.MAX_VALUE;
  private static final List<Distance> WIDEST_FIRST =
      List.of(Distance.APART, Distance.SAME_MACHINE, Distance.SAME_HOST);

  private final Lasting lasting;
  private final LiveArcs live;
  private final ArcNumbers numbers;
  private final BreachedArcs breached;
  private final Knot knot;

  /** Of the last arc that was searched from. */
  private @Nullable Rank place;

  /** It has all the arcs that one which starts at this time, or later, could close a ring with. */
  private long keptFrom = -Clocks.FOREVER;

  /** The sweep must go back to this time. */
  private long rewindTo = NEVER;

  /** From here on, arcs were swept at the finish with some process unseen, in this version. */
  private long hurriedFrom = NEVER;

  private long hurriedVersion = -1;

  LastingRings(WatchContext watch) {
    super(watch, LiveArcs.WORDS);
    lasting = new Lasting(watch);
    live = new LiveArcs(watch.shard().scratch(), arcs, lists, lasting);
    numbers = new ArcNumbers(watch, term);
    breached = new BreachedArcs(watch);
    knot = new Knot(live);
  }

  @Override
  void take(Change change) {
    if (change.clearsFlags()) {
      live.lowerAll(change);
    } else if (!change.raises()) {
      live.lower(change);
    } else if (!change.hasValue() && !isRepeat(change)) {
      long number = numbers.count(change);
      if (isArc(change.key()) && !watch.origin().endedBefore(change.wall())) {
        breached.take(change);
        live.raise(change, number);
      }
    }
  }

  /** A probe with too many true keys records a raise of one that it has forgotten. */
  private boolean isRepeat(Change rise) {
    return run.hasHoles() && live.find(rise.timeline(), rise.key()) != NULL;
  }

  @Override
  long dueMicros(long startWall) {
    return lasting.decidedAfter(startWall);
  }

  @Override
  long[] sweep() {
    if (isHurryOutdated()) {
      rewindTo = Math.min(rewindTo, hurriedFrom);
      hurriedFrom = NEVER;
    }
    if (rewindTo != NEVER && !isRefuted()) {
      lists.rewind(rewindTo);
      live.enterAll();
      rewindTo = NEVER;
      place = null;
      knot.untie();
    }
    boolean isDue = !isRefuted() && hasWork();
    long[] ring = isDue ? super.sweep() : NO_RING;
    if (isDue && ring.length == 0) {
      forget();
    }
    return ring;
  }

  private boolean isHurryOutdated() {
    return hurriedFrom != NEVER && hurriedVersion != run.version();
  }

  @Override
  boolean mustPause() {
    return rewindTo != NEVER;
  }

  @Override
  boolean hasWork() {
    return mustPause() || isHurryOutdated() || super.hasWork();
  }

  @Override
  boolean isIdle() {
    return super.isIdle() && !mustPause() && hurriedFrom == NEVER;
  }

  @Override
  boolean isRefuted() {
    return rewindTo < keptFrom;
  }

  @Override
  boolean wasDecided(long closer) {
    return arcs.wall(closer) < watch.origin().sweptUntil(arcs.process(closer).history());
  }

  @Override
  Graph graph() {
    return live.graph;
  }

  @Override
  long[] sweep(long arc, Key[] names) {
    Rank rank = arcs.rank(arc);
    live.leaveGraphIfEndedBefore(lasting.least(rank.wall(), Distance.APART));
    live.enterGraph(arc, names);
    if (hurriedFrom == NEVER && dueMicros(rank.wall()) >= horizon.seenMicros()) {
      hurriedFrom = rank.wall();
      hurriedVersion = run.version();
    }
    if (!lasting.mayBeLongEnough(rank.wall(), live.mostWall(arc))) {
      return NO_RING;
    }
    if (rank.wall() < keptFrom || (place != null && rank.compareTo(place) < 0)) {
      rewindTo = rank.wall();
      return NO_RING;
    }
    place = rank;
    if (wasDecided(arc)) {
      return NO_RING;
    }
    if (rank.wall() < watch.origin().sweptUntil()) {
      watch.note(Flaw.LATE_ARC);
    }
    return ringClosedBy(arc);
  }

  private long[] ringClosedBy(long closer) {
    Graph graph = live.graph;
    long tail = graph.end(closer, BACKWARD);
    long head = graph.end(closer, FORWARD);
    if (graph.first(tail, BACKWARD) == NULL || graph.first(head, FORWARD) == NULL) {
      return NO_RING;
    }
    knot.untieIfLastSeenBefore(lasting.enough(arcs.wall(closer), Distance.APART));
    if (knot.has(tail) || knot.has(head)) {
      return NO_RING;
    }
    var stale = new LongArrayList();
    Reach reach = search(closer, (arc, direction) -> mayLastFor(closer, arc, stale));
    stale.forEachOrderedLong(live::leaveGraph);
    if (reach == null || !reach.has(tail) || !reach.has(head)) {
      return NO_RING;
    }
    watch.shard().effort().spend((long) COMPONENT_EFFORT * reach.arcs.size());
    var possible = new Component(graph, closer, reach.arcs);
    knot.replaceBy(possible, closer);
    return ringAmong(possible, closer);
  }

  /** It has every ring through the closer. Null if the closer's component has the knot. */
  private @Nullable Reach search(long closer, Reach.Filter filter) {
    Graph graph = live.graph;
    Effort effort = watch.shard().effort();
    long tail = graph.end(closer, BACKWARD);
    long head = graph.end(closer, FORWARD);
    Reach near = Reach.smaller(graph, tail, head, filter, knot::has, effort);
    if (!knot.isMetBy(near)) {
      return near;
    }
    int away = Graph.opposite(near.direction);
    var far = new Reach(graph, graph.end(closer, away), away, filter, knot::has, effort);
    // Beyond that, it may be cheaper to go through the knot.
    if (!far.finishWithin(knot.size())) {
      return Reach.smaller(graph, tail, head, filter, vertex -> false, effort);
    }
    if (!knot.isMetBy(far)) {
      return far;
    }
    effort.spend((long) COMPONENT_EFFORT * (near.arcs.size() + far.arcs.size()));
    knot.extend(closer, near, far);
    return null;
  }

  /** An arc that is too old for any later closer as well is added to the stale ones. */
  private boolean mayLastFor(long closer, long arc, LongArrayList stale) {
    long start = arcs.wall(closer);
    long most = live.mostWall(arc);
    if (!arcs.precedes(arc, closer)) {
      return false;
    }
    if (most < lasting.least(start, Distance.APART)) {
      stale.addLong(arc);
    }
    return most >= lasting.least(start, distance(arc, closer))
        && most >= lasting.leastForSince(Distance.APART);
  }

  private Distance distance(long arc, long other) {
    return arcs.process(arc).distanceTo(arcs.process(other));
  }

  /** Arcs on one machine, or on one host, may be sure where those of several are not. */
  private long[] ringAmong(Component possible, long closer) {
    Distance widest =
        possible.otherArcs().stream()
            .map(arc -> distance(arc, closer))
            .max(Comparator.naturalOrder())
            .orElse(Distance.SAME_HOST);
    long enoughForAll = lasting.enough(arcs.wall(closer), widest);
    if (possible.hasOtherRing(arc -> live.seenWall(arc) >= enoughForAll)) {
      return NO_RING;
    }
    for (Distance width : WIDEST_FIRST.subList(WIDEST_FIRST.indexOf(widest), WIDEST_FIRST.size())) {
      long enough = lasting.enough(arcs.wall(closer), width);
      Component sure =
          possible.among(
              arc -> distance(arc, closer).compareTo(width) <= 0 && live.seenWall(arc) >= enough);
      if (live.seenWall(closer) >= enough && sure.hasRing()) {
        return sure.hasOtherRing(any -> true) ? NO_RING : sure.shortestRing(arcs);
      }
    }
    long armed = lasting.leastForSince(widest);
    Component open = possible.among(arc -> live.mostWall(arc) >= armed);
    if (live.mostWall(closer) >= armed && open.hasRing()) {
      leaveOpen(open.shortestRing(arcs), arcs.wall(closer), widest);
    }
    return NO_RING;
  }

  /** The gap names the arc that was the first to be lost sight of. */
  private void leaveOpen(long[] ring, long start, Distance width) {
    long arc = Arrays.stream(ring).boxed().min(Comparator.comparing(live::seenWall)).orElseThrow();
    boolean needsMoreOfALife = live.mostWall(arc) > live.seenWall(arc);
    Death death = needsMoreOfALife ? intervalOf(arc, 1).death() : null;
    long to = Math.min(lasting.enough(start, width), live.seenWall(arc));
    watch.wallGaps().leaveOpen(arcs.process(arc), death, run.clocks(), start, to);
  }

  /** Where the sweep will go on, but for a process that it does not know of. */
  private long leastOpenWall() {
    long latestSeen =
        horizon.processes().stream()
            .mapToLong(Timeline::lastSeenWall)
            .reduce(-Clocks.FOREVER, Math::max);
    return LongStream.of(lists.leastWall(), rewindTo, hurriedFrom, horizon.seenMicros(), latestSeen)
        .min()
        .orElseThrow();
  }

  /** Returns false if something from before {@link #keptFrom} is still open. */
  private boolean forget() {
    long open = leastOpenWall();
    if (open < keptFrom) {
      return false;
    }
    keptFrom = Math.max(keptFrom, open - run.thresholds().cap(GRACE_MICROS));
    live.forgetEndedBefore(lasting.least(keptFrom, Distance.APART));
    return true;
  }

  /** A prelude has the open arcs, and the base is told which arcs have been swept. */
  @Override
  boolean need(TrimBounds bounds) {
    if (!forget()) {
      return false;
    }
    live.forEachEnded(
        arc ->
            bounds.keep(
                arcs.process(arc),
                live.endTime(arc) - 1,
                () -> "a long arc waits for every process to be seen"));
    bounds.noteSwept(keptFrom);
    return true;
  }

  @Override
  ArcInterval intervalOf(long arc, int place) {
    long number = numbers.numberOf(arcs.process(arc), arcs.time(arc), arcs.get(arc, Arcs.ORDINAL));
    return new ArcInterval(this, arc, place, number, live.endTime(arc));
  }

  @Override
  void save(Saver out) {
    super.save(out);
    live.save(out);
    numbers.save(out);
    breached.save(out);
    out.put(keptFrom).put(rewindTo).put(hurriedFrom).put(place != null);
    if (place != null) {
      out.put(place.wall()).put(place.time()).put(place.process().number());
    }
  }

  @Override
  void load(Loader in) {
    super.load(in);
    live.load(in);
    numbers.load(in);
    breached.load(in);
    keptFrom = in.nextLong();
    rewindTo = in.nextLong();
    hurriedFrom = in.nextLong();
    if (in.nextBoolean()) {
      place = new Rank(in.nextLong(), in.nextLong(), run.numbered(in.nextInt()));
    }
  }
}
