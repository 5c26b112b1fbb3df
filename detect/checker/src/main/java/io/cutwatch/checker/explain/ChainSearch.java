package io.cutwatch.checker.explain;

import io.cutwatch.checker.explain.Hops.Hop;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a chain of messages from a source process to a point of another.
 *
 * <p>A cone only says that there is one. This goes back breadth first, so that the chain has the
 * fewest messages, and then forward along it, so that each message is the first that would do.
 */
final class ChainSearch {
  /** A point in the past of the starting point, and the one that heard of it. */
  private record Link(Timeline timeline, long time, @Nullable Link hearer) {}

  private final RunIndex run;
  private final Effort effort;
  private final Hops hopFinder;
  private final Timeline source;
  private final long enough;
  private final Deque<Link> level = new ArrayDeque<>();
  private final Map<Integer, Link> nextLevel = new HashMap<>();
  private final Long2LongHashMap reached = new Long2LongHashMap(0);
  private final Long2LongHashMap scanned = new Long2LongHashMap(0);
  private final List<Hop> chain = new ArrayList<>();
  private final long effortAllowed;
  private long effortSpent;
  private long least;
  private boolean sawAll = true;
  private @Nullable Link best;
  private @Nullable Link followed;

  /** Seeks the latest time of the source from {@code least} on, and stops at {@code enough}. */
  ChainSearch(
      RunIndex run,
      Effort effort,
      Timeline source,
      long least,
      long enough,
      Timeline hearer,
      long time,
      long effortAllowed) {
    this.run = run;
    this.source = source;
    this.least = least;
    this.enough = enough;
    this.effortAllowed = effortAllowed;
    hopFinder = new Hops(run, effort);
    this.effort = effort;
    level.add(new Link(hearer, time, null));
    reached.put(hearer.number(), Long.MAX_VALUE);
  }

  /** Does a little, and returns whether there is more to do. */
  boolean advance() {
    if (followed != null) {
      return follow(followed);
    }
    if (level.isEmpty()) {
      nextLevel.values().stream()
          .sorted(Comparator.comparingLong(Link::time).reversed())
          .forEach(level::add);
      nextLevel.clear();
    }
    if (level.isEmpty() || least > enough || effortSpent >= effortAllowed) {
      sawAll &= effortSpent < effortAllowed;
      followed = best;
      return best != null;
    }
    long before = effort.total();
    scan(level.remove());
    effortSpent += effort.total() - before;
    return true;
  }

  private void scan(Link link) {
    Timeline timeline = link.timeline();
    long after = Math.max(least, scanned.get(timeline.number()));
    if (link.time() <= after) {
      return;
    }
    sawAll &= link.time() <= timeline.known() && timeline.breaks().lastMissing(link.time()) < least;
    if (timeline.isOpened()) {
      hopFinder.forEach(timeline, after, link.time(), heard -> take(heard, link));
      scanned.put(timeline.number(), link.time());
    }
  }

  private void take(long heard, Link hearer) {
    int sender = PackedPoint.timeline(heard);
    long time = PackedPoint.time(heard);
    if (time < least) {
      return;
    }
    if (sender == source.number()) {
      best = new Link(source, time, hearer);
      least = time + 1;
    } else if (hearer.timeline().isDirect() && time > reached.get(sender)) {
      reached.put(sender, time);
      nextLevel.put(sender, new Link(run.numbered(sender), time, hearer));
    }
  }

  private boolean follow(Link link) {
    Link hearer = link.hearer();
    if (hearer == null) {
      return false;
    }
    long from =
        chain.isEmpty() ? Math.min(enough, link.time()) : chain.get(chain.size() - 1).receivedAt();
    chain.add(hopFinder.first(link.timeline(), from, hearer.timeline(), hearer.time()));
    followed = hearer;
    return true;
  }

  long effortSpent() {
    return effortSpent;
  }

  /** From the source on; empty if none was found. */
  List<Hop> chain() {
    return chain;
  }

  /** Whether a later time of the source, up to the one that is enough, is known not to be heard. */
  boolean isExact() {
    return sawAll || least > enough;
  }
}
