package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Those that want one flag's changes. Any that want only some are filed by key if they name keys,
 * and otherwise by process, so a change costs nothing for those that do not want it.
 */
final class Listeners {
  interface Sink {
    /** Takes the list's present run, or one of its entries. */
    void take(ChangeList changes, int from, int count);
  }

  /** One that only {@code wakes} needs no change of a step but the first. */
  static final class Listener {
    final Interest interest;
    private final int buckets;
    private final Sink sink;
    private final boolean wakes;
    private long wokenAtStep = -1;

    Listener(Interest interest, int buckets, Sink sink, boolean wakes) {
      this.interest = interest;
      this.buckets = buckets;
      this.sink = sink;
      this.wakes = wakes;
    }

    private boolean wants(int bucket) {
      return (buckets >> bucket & 1) != 0;
    }
  }

  private final List<Listener> ofAll = new ArrayList<>();
  private final Int2ObjectHashMap<List<Listener>> byKey = new Int2ObjectHashMap<>();
  private final List<Listener> ofAnyKey = new ArrayList<>();

  /** Of the processes that have changed the flag. */
  private final Int2ObjectHashMap<Listener[]> byTimeline = new Int2ObjectHashMap<>();

  /** Processes with the same listeners share an array, which then stays in the cache. */
  private final Map<List<Listener>, Listener[]> distinct = new HashMap<>();

  private final IntFunction<Timeline> timelines;

  private long step = -1;

  /** How many of those for any key have had all that they need of this step. */
  private int woken;

  Listeners(IntFunction<Timeline> timelines) {
    this.timelines = timelines;
  }

  void add(Listener added) {
    IntHashSet routes = added.interest.keyRoutes();
    if (added.interest.isInEveryChange()) {
      ofAll.add(added);
    } else if (routes != null) {
      prints(routes)
          .forEach(print -> byKey.computeIfAbsent(print, first -> new ArrayList<>(1)).add(added));
    } else {
      ofAnyKey.add(added);
      refile(added.interest, others -> Stream.concat(others, Stream.of(added)));
    }
  }

  private static IntStream prints(IntHashSet routes) {
    return routes.stream().mapToInt(ChangeList::print).distinct();
  }

  void remove(Listener removed) {
    IntHashSet routes = removed.interest.keyRoutes();
    if (removed.interest.isInEveryChange()) {
      ofAll.remove(removed);
    } else if (routes != null) {
      for (int print : prints(routes).toArray()) {
        List<Listener> own = byKey.get(print);
        if (own != null && own.remove(removed) && own.isEmpty()) {
          byKey.remove(print);
        }
      }
    } else {
      ofAnyKey.remove(removed);
      refile(removed.interest, all -> all.filter(each -> !each.equals(removed)));
    }
  }

  private void refile(Interest concerned, UnaryOperator<Stream<Listener>> change) {
    distinct.clear();
    byTimeline.replaceAllInt(
        (timeline, own) ->
            concerned.covers(timeline, timelines) ? shared(change.apply(Arrays.stream(own))) : own);
  }

  private Listener[] shared(Stream<Listener> some) {
    return distinct.computeIfAbsent(some.toList(), first -> first.toArray(Listener[]::new));
  }

  boolean isEmpty() {
    return ofAll.isEmpty() && byKey.isEmpty() && ofAnyKey.isEmpty();
  }

  /** Tells of the list's present run. */
  void tell(long stepNumber, ChangeList changes) {
    woken = step == stepNumber ? woken : 0;
    step = stepNumber;
    int bucket = changes.bucket();
    int count = changes.count();
    for (int i = 0; i < ofAll.size(); i++) {
      if (ofAll.get(i).wants(bucket)) {
        ofAll.get(i).sink.take(changes, 0, count);
      }
    }
    for (int i = byKey.isEmpty() ? count : 0; i < count; i++) {
      tellByKey(changes, i);
    }
    for (int i = 0; i < count && woken < ofAnyKey.size(); i++) {
      for (Listener each : of(changes.timeline(i))) {
        if (each.wokenAtStep != step && each.wants(bucket)) {
          each.sink.take(changes, i, 1);
          if (each.wakes) {
            each.wokenAtStep = step;
            woken++;
          }
        }
      }
    }
  }

  private void tellByKey(ChangeList changes, int index) {
    List<Listener> ofKey = byKey.get(changes.printOf(index));
    for (int i = 0; ofKey != null && i < ofKey.size(); i++) {
      Listener each = ofKey.get(i);
      if (each.wokenAtStep != step
          && each.wants(changes.bucket())
          && each.interest.covers(changes.timeline(index), timelines)
          && each.interest.coversKey(changes.event(index).route())) {
        each.sink.take(changes, index, 1);
        each.wokenAtStep = each.wakes ? step : -1;
      }
    }
  }

  private Listener[] of(int timeline) {
    Listener[] own = byTimeline.get(timeline);
    if (own == null) {
      Timeline process = timelines.apply(timeline);
      own = shared(ofAnyKey.stream().filter(each -> each.interest.covers(process)));
      byTimeline.put(timeline, own);
    }
    return own;
  }
}
