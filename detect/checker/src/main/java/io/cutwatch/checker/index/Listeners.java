package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Those that want only some of one flag's changes. They are filed by key if they name keys, and
 * otherwise by process, so a change costs nothing for those that do not want it.
 */
final class Listeners {
  /** Takes a {@link ChangeLog}'s entry. */
  interface Sink {
    void take(int keyRoute, long[] entry, int at, int length);
  }

  /** One that only {@code wakes} needs no change of a step but the first. */
  static final class Listener {
    final Interest interest;
    private final Sink sink;
    private final boolean wakes;
    private long wokenAtStep = -1;

    Listener(Interest interest, Sink sink, boolean wakes) {
      this.interest = interest;
      this.sink = sink;
      this.wakes = wakes;
    }
  }

  private final Int2ObjectHashMap<List<Listener>> byKey = new Int2ObjectHashMap<>();
  private final List<Listener> ofAnyKey = new ArrayList<>();

  /** Of the processes that have changed the flag. */
  private final Int2ObjectHashMap<Listener[]> byTimeline = new Int2ObjectHashMap<>();

  private final IntFunction<Timeline> timelines;

  private long step = -1;

  /** How many of those for any key have had all that they need of this step. */
  private int woken;

  Listeners(IntFunction<Timeline> timelines) {
    this.timelines = timelines;
  }

  void add(Listener added) {
    IntHashSet routes = added.interest.keyRoutes();
    if (routes != null) {
      routes.forEachInt(
          route -> byKey.computeIfAbsent(route, first -> new ArrayList<>(1)).add(added));
    } else {
      ofAnyKey.add(added);
      refile(added.interest, others -> Stream.concat(others, Stream.of(added)));
    }
  }

  void remove(Listener removed) {
    IntHashSet routes = removed.interest.keyRoutes();
    if (routes != null) {
      for (int route : routes) {
        List<Listener> own = byKey.get(route);
        if (own != null && own.remove(removed) && own.isEmpty()) {
          byKey.remove(route);
        }
      }
    } else {
      ofAnyKey.remove(removed);
      refile(removed.interest, all -> all.filter(each -> !each.equals(removed)));
    }
  }

  private void refile(Interest concerned, UnaryOperator<Stream<Listener>> change) {
    byTimeline.replaceAllInt(
        (timeline, own) ->
            concerned.covers(timelines.apply(timeline))
                ? change.apply(Arrays.stream(own)).toArray(Listener[]::new)
                : own);
  }

  boolean isEmpty() {
    return byKey.isEmpty() && ofAnyKey.isEmpty();
  }

  /** Decode tasks may ask this at once. */
  boolean mayWant(int keyRoute) {
    return !ofAnyKey.isEmpty() || byKey.containsKey(keyRoute);
  }

  void tell(long stepNumber, int keyRoute, long[] entry, int at, int length) {
    woken = step == stepNumber ? woken : 0;
    step = stepNumber;
    int timeline = PackedPoint.timeline(entry[at + ChangeLog.PLACE]);
    List<Listener> ofKey = byKey.get(keyRoute);
    if (ofKey != null) {
      for (Listener each : ofKey) {
        if (each.interest.covers(timelines.apply(timeline))) {
          each.sink.take(keyRoute, entry, at, length);
        }
      }
    }
    if (woken < ofAnyKey.size()) {
      for (Listener each : of(timeline)) {
        if (each.wokenAtStep != step) {
          each.sink.take(keyRoute, entry, at, length);
          if (each.wakes) {
            each.wokenAtStep = step;
            woken++;
          }
        }
      }
    }
  }

  private Listener[] of(int timeline) {
    Listener[] own = byTimeline.get(timeline);
    if (own == null) {
      Timeline process = timelines.apply(timeline);
      own =
          ofAnyKey.stream().filter(each -> each.interest.covers(process)).toArray(Listener[]::new);
      byTimeline.put(timeline, own);
    }
    return own;
  }
}
