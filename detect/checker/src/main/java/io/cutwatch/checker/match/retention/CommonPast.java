package io.cutwatch.checker.match.retention;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Pattern;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToLongFunction;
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
  private static final int MAX_TURNS = 256;
  private static final int MAX_EVENTS_PASSED = 10_000;
  private static final int UNKNOWN_PART = 4;

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final BitSet flags;
  private final TrimBounds bounds;
  private final Cone past;
  private final List<Timeline> parties;
  private final List<Timeline> sources;

  /** Of a pivot that is no source: the parties that it has yet to be shown to have heard of. */
  private final Queue<Timeline> unmetParties = new ArrayDeque<>();

  /** By party, the time up to which its starts could bring no further match. */
  private final Map<Timeline, Long> seenThrough = new HashMap<>();

  private final Queue<Timeline> unaskedSources;
  private final Queue<Timeline> unlimitedParties = new ArrayDeque<>();
  private @Nullable Timeline pivot;
  private @Nullable Timeline slowest;
  private long point;
  private long startWall;
  private int turns;

  /** Watches that give the same {@code pool} first try one pivot, whose searches they share. */
  public CommonPast(
      WatchContext watch,
      Pattern pattern,
      BitSet flags,
      ToLongFunction<Timeline> seen,
      TrimBounds bounds,
      @Nullable Object pool) {
    this.watch = watch;
    this.pattern = pattern;
    this.flags = flags;
    this.bounds = bounds;
    run = watch.run();
    past = watch.handoffs().cones().create();
    Participants participants = watch.origin().participants();
    parties = run.opened().stream().filter(participants::includes).toList();
    parties.forEach(party -> seenThrough.put(party, seen.applyAsLong(party)));
    parties.stream()
        .filter(this::mayStartInTime)
        .forEach(party -> bounds.keepFor(null, party, seen(party)));
    sources =
        possibleSources().stream()
            .filter(p -> !participants.isSolo() && (!bounds.isGone(p) || seen(p) < p.known()))
            .filter(this::mayStartInTime)
            .toList();
    unaskedSources = new ArrayDeque<>();
    if (!sources.isEmpty()) {
      Timeline own = bounds.pivots().among(sources, run.frontier());
      beginAt(pool == null ? own : bounds.pivots().ofPool(pool, own));
      startWall = sources.stream().mapToLong(this::nextStartWall).min().orElseThrow();
      unlimitedParties.addAll(parties);
    }
  }

  private void beginAt(Timeline chosen) {
    pivot = chosen;
    slowest = sources.contains(chosen) ? chosen : sources.get(0);
    point = sources.contains(chosen) ? seen(chosen) : chosen.known();
    turns = 0;
    unaskedSources.addAll(sources);
    unmetParties.clear();
    unmetParties.addAll(sources.contains(chosen) ? List.of() : parties);
  }

  /** Does a little, and returns whether there is more to do. */
  boolean advance() {
    if (pivot == null) {
      return false;
    }
    if (!unaskedSources.isEmpty()) {
      askNextSource(pivot);
    } else if (turns < MAX_TURNS) {
      // Completing the cone would decode every history back to a summary, to gain a few records.
      turns = past.explore(found -> {}) ? turns + 1 : MAX_TURNS;
    } else if (!unmetParties.isEmpty()) {
      if (!isWellKnown(unmetParties.remove())) {
        beginAt(bounds.pivots().among(sources, run.frontier()));
      }
    } else if (!unlimitedParties.isEmpty()) {
      limit(unlimitedParties.remove());
    } else {
      bounds.keepSignsOfLife(parties, watch.limits());
      return false;
    }
    return true;
  }

  /** Whether the past has nearly all that an own pivot could show of the party. */
  private boolean isWellKnown(Timeline party) {
    long floor = watch.origin().floor(party);
    long most = Math.min(seen(party), run.frontier().lastHeard(party.number()));
    return most <= floor || past.reaches(party, most - (most - floor) / UNKNOWN_PART);
  }

  private void askNextSource(Timeline chosen) {
    Timeline source = unaskedSources.remove();
    long heard =
        bounds.pivots().heard(chosen, watch.origin().floor(chosen), source, seen(source), past);
    if (heard < point) {
      point = heard;
      slowest = source;
    }
    if (point == 0 || unaskedSources.isEmpty()) {
      unaskedSources.clear();
      past.clear();
      past.add(chosen, point);
    }
  }

  private void limit(Timeline party) {
    past.reaches(party, watch.origin().floor(party) + 1);
    long dead = Math.max(past.reached(party), lastTooEarly(party));
    bounds.keepFor(slowest, party, beforeNextChange(party, dead));
  }

  private long seen(Timeline party) {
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
    long seen = seen(source);
    return seen == source.known() ? source.latestWall() : watch.limits().wallAt(source, seen);
  }

  /** A time by which every end is one that the watch's limits rule out. */
  private long lastTooEarly(Timeline party) {
    long low = Math.min(watch.origin().floor(party), party.known());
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
