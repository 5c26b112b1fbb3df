package io.cutwatch.checker.match.retention;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out which history a pattern with variables no longer needs, apart from the instances that
 * wait to be decided.
 *
 * <p>Any match that the matcher has yet to report has a start that the matcher has yet to see. So
 * an interval can go once its end is in the past of every process that could supply such a start.
 * To show that with one full search, all of them are shown to follow one point, on the
 * <em>pivot</em>.
 *
 * <p>This class notes at once how far the matcher has got, and searches in slices between later
 * steps.
 */
public final class CommonPast {
  /**
   * In place of a time that was seen: what holds from the process's opening has yet to be tried.
   */
  public static final long NOTHING = -1;

  private static final int MAX_TURNS = 256;
  private static final int MAX_EVENTS_PASSED = 10_000;

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final BitSet flags = new BitSet();
  private final TrimBounds bounds;
  private final Cone past;
  private final List<Timeline> parties;
  private final Set<Timeline> sources;

  /** By party, a time that all sources follow. */
  private final Map<Timeline, Long> reached = new HashMap<>();

  /** The parties of which that has less than half of what others have heard since the floor. */
  private final Set<Timeline> littleKnown = new HashSet<>();

  /** An earlier search whose answers serve this one too. */
  private @Nullable CommonPast wider;

  /** By party, the time up to which its starts could bring no further match. */
  private final Map<Timeline, Long> seenThrough = new HashMap<>();

  private final Queue<Timeline> unaskedSources;
  private final Queue<Timeline> unlimitedParties = new ArrayDeque<>();

  /** Processes that are known to follow the point, each from this time on. */
  private final Map<Timeline, Long> followers = new HashMap<>();

  private @Nullable Timeline pivot;
  private boolean triedSecondPivot;
  private @Nullable Timeline slowest;
  private long point;
  private long startWall;

  /** As that, but also for the instances that wait. */
  private long undecidedFromWall;

  private int turns;

  public CommonPast(
      WatchContext watch, Pattern pattern, ToLongFunction<Timeline> seen, TrimBounds bounds) {
    this.watch = watch;
    this.pattern = pattern.recorded();
    this.pattern.allAtoms().forEach(atom -> flags.set(atom.flag()));
    this.bounds = bounds;
    run = watch.run();
    past = watch.handoffs().cones().create();
    Participants participants = watch.origin().participants();
    parties = participants.all();
    parties.forEach(party -> seenThrough.put(party, seen.applyAsLong(party)));
    parties.stream()
        .filter(this::mayStartInTime)
        .forEach(party -> bounds.keepFor(null, party, seen(party)));
    sources =
        possibleSources().stream()
            .filter(
                p -> !participants.isSolo() && (!bounds.isGone(p) || seenOrNothing(p) < p.known()))
            .filter(this::mayStartInTime)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    if (!watch.limits().findsOutages()
        && (run.base().generation() > 0
            || parties.stream().anyMatch(party -> bounds.isGone(party) && !isOnTheRoster(party)))) {
      sources.stream().filter(this::isNewborn).forEach(bounds::leaveOut);
      sources.removeIf(bounds::leavesOut);
    }
    unaskedSources = new ArrayDeque<>();
    if (!sources.isEmpty()) {
      pivot = bounds.pivots().among(sources);
      slowest = pivot;
      point = seen(pivot);
      startWall = sources.stream().mapToLong(this::nextStartWall).min().orElseThrow();
      undecidedFromWall = parties.stream().mapToLong(this::undecidedFrom).min().orElseThrow();
      unlimitedParties.addAll(parties);
      wider = bounds.pivots().searches().stream().filter(this::canGoBy).findFirst().orElse(null);
      if (wider == null) {
        askAllSources();
      }
      if (wider == null && unaskedSources.element().hasEnded()) {
        movePivotBefore(unaskedSources.element());
      }
    }
  }

  /** Where processes come and go, there may always be one that has yet to hear anything. */
  private boolean isNewborn(Timeline party) {
    return !isOnTheRoster(party)
        && !watch.origin().reckonsWith(party)
        && watch.origin().floor(party) == 0
        && pattern.atoms().stream().noneMatch(atom -> atom.process() == party)
        && party.lastReceive(0, seen(party)).isEmpty()
        && beforeNextChange(party, 0) >= seen(party);
  }

  private boolean isOnTheRoster(Timeline party) {
    Set<String> roster = run.roster();
    return roster != null && roster.contains(party.process());
  }

  private void askAllSources() {
    sources.stream().sorted(Comparator.comparingLong(this::seen)).forEach(unaskedSources::add);
  }

  private boolean canGoBy(CommonPast earlier) {
    return earlier.watch.origin().base().number() == watch.origin().base().number()
        && sources.stream().allMatch(p -> earlier.sources.contains(p) && earlier.seen(p) <= seen(p))
        && parties.stream()
            .allMatch(p -> earlier.reached.containsKey(p) && !earlier.littleKnown.contains(p));
  }

  int width() {
    return sources.size();
  }

  /** Does a little, and returns whether there is more to do. */
  boolean advance() {
    if (pivot == null) {
      return false;
    }
    if (!unaskedSources.isEmpty()) {
      askNextSource(pivot);
    } else if (wider == null && turns < MAX_TURNS) {
      // Completing the cone would decode every history back to a summary, to gain a few records.
      turns = past.explore(found -> {}) ? turns + 1 : MAX_TURNS;
    } else if (!unlimitedParties.isEmpty()) {
      limit(unlimitedParties.remove());
    } else {
      bounds.keepSignsOfLife(parties, watch.limits(), undecidedFromWall);
      if (wider == null) {
        bounds.pivots().remember(this);
      }
      return false;
    }
    return true;
  }

  private void askNextSource(Timeline chosen) {
    Timeline source = unaskedSources.remove();
    long heard =
        followsPoint(source, chosen)
            ? point
            : bounds
                .pivots()
                .heard(chosen, watch.origin().floor(chosen), source, seen(source), past);
    if (heard < point) {
      point = heard;
      slowest = source;
    }
    if (point == 0 || unaskedSources.isEmpty()) {
      unaskedSources.clear();
      past.clear();
      past.add(chosen, point);
    }
    if (point == 0 && !triedSecondPivot) {
      triedSecondPivot = true;
      movePivotBefore(source);
    }
  }

  /** Few sources lower the point. Those that have ended share a few senders, and their searches. */
  private boolean followsPoint(Timeline source, Timeline chosen) {
    Point sender = source.hasEnded() ? lastHeardOf(source, any -> true) : null;
    if (sender != null
        && (followers.getOrDefault(sender.process(), Long.MAX_VALUE) <= sender.time()
            || watch.handoffs().follows(sender.process(), sender.time(), chosen, point))) {
      followers.merge(sender.process(), sender.time(), Math::min);
      return true;
    }
    return watch.handoffs().follows(source, seen(source), chosen, point);
  }

  /** The pivot may have been born after this source had ended. */
  private void movePivotBefore(Timeline source) {
    Point sender = lastHeardOf(source, other -> !other.hasEnded());
    if (sender != null && sender.time() > watch.origin().floor(sender.process())) {
      pivot = sender.process();
      point = sender.time();
      followers.clear();
      askAllSources();
    }
  }

  private @Nullable Point lastHeardOf(Timeline source, Predicate<Timeline> wanted) {
    return new Point(source, seen(source)).lastHeardOf(run, watch.origin().base(), wanted);
  }

  private void limit(Timeline party) {
    long floor = watch.origin().floor(party);
    if (wider == null) {
      // A search for one that was born near the point would go through all that is kept.
      long useless = floor == 0 ? party.timeAfter(0) - 1 : floor;
      long known =
          floor == 0 && useless >= point
              ? point
              : bounds.pivots().lateTimeIn(past, party, useless, point);
      reached.put(party, past.reached(party));
      long most = Math.min(seen(party), run.frontier().lastHeard(party.number()));
      if (most > floor && 2 * known <= floor + most) {
        littleKnown.add(party);
      }
    }
    long common = requireNonNull((wider == null ? reached : wider.reached).get(party));
    bounds.keepFor(
        slowest, party, beforeNextChange(party, Math.max(common, lastTooEarly(party, common))));
  }

  private long seen(Timeline party) {
    return Math.max(0, seenOrNothing(party));
  }

  private long seenOrNothing(Timeline party) {
    return requireNonNull(seenThrough.get(party));
  }

  /** False once the watch was re-armed before all that is left to see of the process. */
  private boolean mayStartInTime(Timeline party) {
    return !watch.endedBefore(party, seen(party));
  }

  /** If a process that is named has a flag yet to raise, every match waits for that one. */
  private List<Timeline> possibleSources() {
    for (Atom atom : pattern.triggers()) {
      Timeline named = atom.process();
      if (named != null
          && seenThrough.containsKey(named)
          && named.changeCount(atom.flag(), true) == 0) {
        return List.of(named);
      }
    }
    return parties;
  }

  private long nextStartWall(Timeline source) {
    long seen = seenOrNothing(source);
    if (seen == NOTHING || mayGoBack(source, seen)) {
      return HistoryFormat.NO_WALL;
    }
    return seen == source.known() ? source.latestWall() : watch.limits().wallAt(source, seen);
  }

  /** Call before any party is limited, while the bounds keep only what is unseen or waits. */
  private long undecidedFrom(Timeline party) {
    long kept = bounds.through(party);
    if (kept < seen(party)) {
      return mayGoBack(party, kept) ? HistoryFormat.NO_WALL : watch.limits().wallAt(party, kept);
    }
    long next = sources.contains(party) ? nextStartWall(party) : Long.MAX_VALUE;
    return next == party.latestWall() && seen(party) == party.known()
        ? party.lastAliveWall()
        : next;
  }

  /** An outage that begins a life goes back to a fall, which may be long before what was seen. */
  private boolean mayGoBack(Timeline source, long seen) {
    Breaks breaks = source.breaks();
    return watch.limits().findsOutages()
        && watch.origin().participants().holdsUnraised(source)
        && (breaks.isUnborn(seen) || breaks.nextRestart(seen) != Breaks.NEVER);
  }

  /**
   * A time by which every end is one that the watch's limits rule out. It looks no earlier than
   * {@code least}, which would mean reading old history again.
   */
  private long lastTooEarly(Timeline party, long least) {
    long low = Math.min(Math.max(least, watch.origin().floor(party)), party.known());
    long high = watch.limits().any() ? party.known() : low;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (watch.limits().excludesAlive(party.wallAt(middle), startWall)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Records that end no interval can go too. A process that sends nothing has only those. */
  private long beforeNextChange(Timeline party, long time) {
    if (time >= party.known()) {
      return time;
    }
    EventCursor event = new EventCursor(party, party.positionAt(time));
    for (int left = MAX_EVENTS_PASSED; left > 0 && event.hasNext(); left--, event.skip()) {
      if (event.time() > time && (event.splits() || flags.get(event.flag()))) {
        break;
      }
    }
    return Math.max(time, event.through());
  }
}
