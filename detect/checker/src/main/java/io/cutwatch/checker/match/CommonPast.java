package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What a pattern with variables can spare, apart from the instances that wait to be decided.
 *
 * <p>Any match that it has yet to report has a start that it has yet to see. So an interval can go
 * once its end is in the past of every process that could supply such a start. To show that with
 * one full search, all of them are shown to follow one point, on the <em>pivot</em>.
 */
final class CommonPast {
  private static final int MAX_TURNS = 256;
  private static final int MAX_EVENTS_PASSED = 10_000;

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final BitSet flags;
  private final ToLongFunction<Timeline> seenThrough;

  CommonPast(
      WatchContext watch, Pattern pattern, BitSet flags, ToLongFunction<Timeline> seenThrough) {
    this.watch = watch;
    this.pattern = pattern;
    this.flags = flags;
    this.seenThrough = seenThrough;
    run = watch.run();
  }

  void limit(Spare spare) {
    Roles roles = watch.origin().roles();
    List<Timeline> parties = run.opened().stream().filter(roles::includes).toList();
    parties.stream()
        .filter(this::mayStartInTime)
        .forEach(party -> spare.keepFor(null, party, seenThrough.applyAsLong(party)));
    List<Timeline> sources =
        sources(parties).stream()
            .filter(p -> !spare.isGone(p) || seenThrough.applyAsLong(p) < p.known())
            .filter(this::mayStartInTime)
            .toList();
    if (roles.isSolo() || sources.isEmpty()) {
      return;
    }
    Timeline pivot = pivot(sources);
    Cone past = watch.handoffs().cones().create();
    Timeline slowest = pivot;
    long point = seenThrough.applyAsLong(pivot);
    for (Timeline source : sources) {
      past.clear();
      past.add(source, seenThrough.applyAsLong(source));
      long heard = past.reaches(pivot, watch.origin().floor(pivot) + 1) ? past.reached(pivot) : 0;
      if (heard < point) {
        point = heard;
        slowest = source;
      }
      if (point == 0) {
        break;
      }
    }
    past.clear();
    past.add(pivot, point);
    // Completing the cone would decode every history back to a summary, to gain a few records.
    int turns = 0;
    while (turns < MAX_TURNS && past.explore(found -> {})) {
      turns++;
    }
    long startWall = sources.stream().mapToLong(this::nextStartWall).min().orElseThrow();
    for (Timeline party : parties) {
      past.reaches(party, watch.origin().floor(party) + 1);
      long dead = Math.max(past.reached(party), lastTooEarly(party, startWall));
      spare.keepFor(slowest, party, beforeNextChange(party, dead));
    }
    spare.keepSignsOfLife(parties, watch.limits());
  }

  /** False once the watch was re-armed before all that is left to see of the process. */
  private boolean mayStartInTime(Timeline party) {
    return !watch.endedBefore(party, seenThrough.applyAsLong(party));
  }

  /** If a process that is named has a flag yet to raise, every match waits for that one. */
  private List<Timeline> sources(List<Timeline> parties) {
    for (Atom atom : pattern.triggers()) {
      Timeline named = atom.process();
      if (named != null && named.changeCount(atom.flag(), true) == 0) {
        return List.of(named);
      }
    }
    return parties;
  }

  private Timeline pivot(List<Timeline> sources) {
    return sources.stream()
        .max(Comparator.comparingLong(source -> run.frontier().lastHeard(source.number())))
        .orElseThrow();
  }

  private long nextStartWall(Timeline source) {
    long seen = seenThrough.applyAsLong(source);
    return seen == source.known() ? source.latestWall() : watch.limits().wallAt(source, seen);
  }

  /** A time by which every end is one that the watch's limits rule out. */
  private long lastTooEarly(Timeline party, long startWall) {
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
