package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Follows the terms of a {@link Part} that compare gauges, from some point of an interval on. */
final class Comparisons {
  enum Effect {
    NONE,
    ENDS,
    /** A value that it needs was set too long ago to look for. */
    UNKNOWN
  }

  private record Gauge(int flag, Key key) {}

  private static final long MAX_EVENTS_BACK = 1 << 16;

  private final Timeline timeline;
  private final Map<Term, List<Gauge>> gaugesByTerm = new LinkedHashMap<>();
  private final Map<Gauge, OptionalLong> known = new HashMap<>();

  Comparisons(Part part, Timeline timeline, FlagNames flags) {
    this.timeline = timeline;
    for (Term term : part.terms()) {
      if (term.comparison() != null) {
        gaugesByTerm.put(term, term.sides().stream().map(side -> gaugeOf(side, flags)).toList());
      }
    }
  }

  private static Gauge gaugeOf(Term side, FlagNames flags) {
    return new Gauge(
        flags.find(HistoryFormat.gaugeFlag(side.flag()), side.key() != null),
        side.key() instanceof Name key ? Key.of(key.text()) : Key.NONE);
  }

  /** Takes each event in turn. */
  Effect take(EventCursor event) {
    Effect effect = Effect.NONE;
    for (Map.Entry<Term, List<Gauge>> each : gaugesByTerm.entrySet()) {
      var changed = new Gauge(event.flag(), event.key());
      if (effect != Effect.ENDS && each.getValue().contains(changed)) {
        known.put(changed, valueAfter(event));
        Effect own = judge(each.getKey(), each.getValue(), event.position());
        effect = own == Effect.NONE ? effect : own;
      }
    }
    return effect;
  }

  private static OptionalLong valueAfter(EventCursor event) {
    return event.hasValue() ? OptionalLong.of(event.value()) : OptionalLong.empty();
  }

  private Effect judge(Term term, List<Gauge> gauges, long position) {
    long[] values = new long[2];
    boolean holds = true;
    for (int side = 0; side < gauges.size(); side++) {
      OptionalLong value =
          known.computeIfAbsent(gauges.get(side), gauge -> lookBack(gauge, position));
      if (value == null) {
        return Effect.UNKNOWN;
      }
      holds &= value.isPresent();
      values[side] = value.orElse(0);
    }
    GaugeComparison with = Objects.requireNonNull(term.comparison());
    holds &= with.relation().holds(values[0], values[1], with.constant());
    return holds == term.negated() ? Effect.ENDS : Effect.NONE;
  }

  private @Nullable OptionalLong lookBack(Gauge gauge, long position) {
    for (long back = 16; back <= MAX_EVENTS_BACK; back *= 4) {
      OptionalLong value = back >= position ? OptionalLong.empty() : null;
      for (var event = new EventCursor(timeline, Math.max(0, position - back));
          event.hasNext() && event.position() < position;
          event.skip()) {
        if (event.clearsFlags() || (event.flag() == gauge.flag && event.key().equals(gauge.key))) {
          value = valueAfter(event);
        }
      }
      if (value != null) {
        return value;
      }
    }
    return null;
  }
}
