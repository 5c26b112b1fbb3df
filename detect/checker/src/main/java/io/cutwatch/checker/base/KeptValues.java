package io.cutwatch.checker.base;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the changes of gauges that a {@link Prelude} keeps: each gauge's last value and, for each
 * {@link LocalTest} of a watch, the values just before and just after its last change and, under
 * ONCE, its first rise.
 *
 * <p>A reader must not compare two values that never stood together. So where the change after a
 * kept one is left out, a raise with no value takes its place.
 */
final class KeptValues {
  /** A change, and the next of its gauge. */
  private static final class Link {
    final GaugeReplay.Id gauge;
    final Prelude.Kept change;
    Prelude.@Nullable Kept next;

    /** If the next change clears the gauge. A clear is kept as it is, so that the counts add up. */
    @Nullable Link clear;

    Link(GaugeReplay.Id gauge, Prelude.Kept change) {
      this.gauge = gauge;
      this.change = change;
    }
  }

  private final GaugeReplay gauges;
  private final Set<FlagKind> negated;

  /** The gauges that a test under NOT may keep an old value of, which must be seen to end. */
  private final Set<String> keepClears = new HashSet<>();

  private final Map<GaugeReplay.Id, Link> last = new HashMap<>();
  private final Map<GaugeReplay.Id, List<Link>> aroundChanges = new HashMap<>();

  private final Set<FlagKind> once;
  private final Map<GaugeReplay.Id, List<Link>> atFirstRises = new HashMap<>();

  KeptValues(Prelude.Wanted wanted) {
    once = wanted.once();
    gauges = new GaugeReplay(wanted.tests());
    negated = wanted.negated();
    for (FlagKind flag : wanted.tests()) {
      if (negated.contains(flag)) {
        keepClears.addAll(Objects.requireNonNull(DerivedFlag.named(flag.name())).sources());
      }
    }
  }

  /** Takes the change of a gauge that the replay has just read. */
  void take(Replay replay, Prelude.Kept change) {
    var gauge = new GaugeReplay.Id(replay.flag(), replay.key());
    Link before = last.get(gauge);
    if (before == null ? !replay.raises() : before.change.saysTheSameAs(change)) {
      return;
    }
    var link = new Link(gauge, change);
    if (before != null && replay.raises()) {
      before.next = change;
    } else if (before != null) {
      before.clear = link;
    }
    last.put(gauge, link);
    if (gauges.follows(replay)) {
      gauges.take(replay).forEach(derived -> keepAround(derived, before));
    }
    if (!replay.raises() && !keepClears.contains(gauge.flag().name())) {
      last.remove(gauge);
    }
  }

  private void keepAround(GaugeReplay.Derived change, @Nullable Link before) {
    var flag = new GaugeReplay.Id(change.flag(), change.key());
    if (change.raised() || negated.contains(change.flag())) {
      Stream<Link> now =
          change.from().stream().flatMap(gauge -> Stream.ofNullable(last.get(gauge)));
      List<Link> around = Stream.concat(Stream.ofNullable(before), now).toList();
      aroundChanges.put(flag, around);
      if (change.raised() && once.contains(change.flag())) {
        atFirstRises.putIfAbsent(flag, around);
      }
    } else {
      aroundChanges.remove(flag);
    }
  }

  /** An outage may go back to a change before a restart. */
  void clear() {
    gauges.clear();
    last.clear();
    aroundChanges.keySet().removeIf(flag -> !negated.contains(flag.flag()));
  }

  Collection<Prelude.Kept> all() {
    List<Link> links = new ArrayList<>(last.values());
    aroundChanges.values().forEach(links::addAll);
    atFirstRises.values().forEach(links::addAll);
    links.addAll(links.stream().flatMap(link -> Stream.ofNullable(link.clear)).toList());
    Map<Long, Prelude.Kept> byOffset = new HashMap<>();
    Set<GaugeReplay.Id> everSet = new HashSet<>();
    links.sort(Comparator.comparingLong(link -> link.change.offset()));
    for (Link link : links) {
      if (link.change.type() == HistoryFormat.RAISE
          || link.change.type() == HistoryFormat.RAISE_KEY) {
        everSet.add(link.gauge);
      } else if (!everSet.contains(link.gauge)) {
        continue;
      }
      byOffset.put(link.change.offset(), link.change);
      if (link.next != null) {
        byOffset.putIfAbsent(link.next.offset(), link.next.asOmission());
      }
    }
    return byOffset.values();
  }
}
