package io.cutwatch.checker.base;

import io.cutwatch.checker.base.PartShape.Slot;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Counts the intervals that the events of one history start, for every binding of some shapes. */
final class IntervalCounter {
  interface Totals {
    void add(PartShape shape, List<String> binding, long more);

    /** One more interval of a shape whose one variable is bound to this number. */
    default void addOne(PartShape shape, long key) {
      add(shape, List.of(Long.toString(key)), 1);
    }
  }

  /**
   * One flag's shapes. If any rise starts an interval of each, {@code numbers} has the keys that
   * are up and are numbers, which spares making their text.
   */
  private record Flag(FlagKind kind, List<PartShape> shapes, @Nullable LongHashSet numbers) {}

  private record FlagChange(FlagKind flag, String key, boolean raised) {}

  private final Collection<PartShape> allShapes;
  private final Totals totals;
  private final Map<FlagKind, List<PartShape>> shapesByFlag = new HashMap<>();
  private final Map<FlagKind, RaisedKeys> up = new HashMap<>();
  private final ByKind<Flag> flags = new ByKind<>(this::flagOf);
  private final GaugeReplay gauges;
  private boolean inGap;
  private boolean lacksKeys;

  IntervalCounter(Collection<PartShape> shapes, Totals totals) {
    allShapes = shapes;
    this.totals = totals;
    for (PartShape shape : shapes) {
      for (FlagKind flag : shape.slots().stream().map(Slot::flag).distinct().toList()) {
        shapesByFlag.computeIfAbsent(flag, absent -> new ArrayList<>()).add(shape);
      }
    }
    gauges = new GaugeReplay(shapesByFlag.keySet());
  }

  /** Takes the record that the replay has just read. */
  void take(int type, Replay replay) {
    if (type == HistoryFormat.GAP
        || type == HistoryFormat.RESUME
        || type == HistoryFormat.RESTART) {
      lacksKeys =
          type == HistoryFormat.RESUME
              && replay.record.argument() == HistoryFormat.RESUME_KEYS_MISSING;
      split(type, replay.record.argument());
    } else if (replay.isChange() && gauges.follows(replay)) {
      derive(gauges.take(replay));
    } else if (replay.isChange()) {
      Flag flag = flags.of(replay);
      long number = replay.keyNumber();
      if (flag.numbers == null || number == HistoryDecoder.TEXT_KEY) {
        change(flag, replay);
      } else if (!replay.raises()) {
        flag.numbers.remove(number);
      } else if (flag.numbers.add(number) && !inGap) {
        for (PartShape shape : flag.shapes) {
          totals.addOne(shape, number);
        }
      }
    }
  }

  private Flag flagOf(FlagKind kind) {
    List<PartShape> shapes = shapesByFlag.getOrDefault(kind, List.of());
    boolean simple = shapes.stream().allMatch(PartShape::isOneFlagUp);
    return new Flag(kind, shapes, simple ? new LongHashSet() : null);
  }

  private void change(Flag changed, Replay replay) {
    FlagKind flag = changed.kind;
    String key = replay.key();
    boolean raised = replay.raises();
    List<PartShape> shapes = changed.shapes;
    if (shapes.isEmpty() || !keysUp(flag).set(key, raised) || inGap) {
      return;
    }
    List<FlagChange> only = List.of(new FlagChange(flag, key, raised));
    shapes.forEach(shape -> countStarts(shape, only));
  }

  private void derive(List<GaugeReplay.Derived> derived) {
    Map<PartShape, List<FlagChange>> byShape = new LinkedHashMap<>();
    for (GaugeReplay.Derived each : derived) {
      keysUp(each.flag()).set(each.key(), each.raised());
      for (PartShape shape : shapesByFlag.getOrDefault(each.flag(), List.of())) {
        byShape
            .computeIfAbsent(shape, first -> new ArrayList<>())
            .add(new FlagChange(each.flag(), each.key(), each.raised()));
      }
    }
    if (!inGap) {
      byShape.forEach(this::countStarts);
    }
  }

  /** For all that one event has changed of the shape's flags. */
  private void countStarts(PartShape shape, List<FlagChange> changes) {
    if (shape.isOneFlagUp()) {
      for (FlagChange change : changes) {
        if (change.raised) {
          totals.add(shape, shape.variables().isEmpty() ? List.of() : List.of(change.key), 1);
        }
      }
      return;
    }
    // A part comes to hold when one of its terms does, and the others hold too.
    Set<List<String>> bindings = new HashSet<>();
    for (FlagChange change : changes) {
      for (Slot slot : shape.slots()) {
        boolean fits =
            slot.flag().equals(change.flag)
                && (slot.variable() >= 0 || slot.key().equals(change.key));
        if (fits && slot.negated() != change.raised) {
          bind(shape, new ArrayList<>(), slot.variable(), change.key, changes, bindings);
        }
      }
    }
    Set<FlagChange> made = Set.copyOf(changes);
    count(
        shape,
        bindings,
        b ->
            shape.slots().stream()
                .anyMatch(s -> made.contains(new FlagChange(s.flag(), s.keyIn(b), !s.negated()))),
        totals);
  }

  /** A GAP, RESUME or RESTART, which ends every interval. */
  private void split(int type, long argument) {
    inGap =
        type == HistoryFormat.GAP
            || (type == HistoryFormat.RESTART && argument == HistoryFormat.RESTART_UNBORN);
    if (type != HistoryFormat.RESUME) {
      up.clear();
      gauges.clear();
    }
    for (Flag flag : flags.all().toList()) {
      if (flag.numbers != null && type != HistoryFormat.RESUME) {
        flag.numbers.clear();
      } else if (flag.numbers != null) {
        flag.numbers.forEachLong(key -> flag.shapes.forEach(shape -> totals.addOne(shape, key)));
      }
    }
    allShapes.forEach(shape -> countHolding(shape, totals));
  }

  /** Counts one interval for each binding that holds now. */
  void countHolding(PartShape shape, Totals into) {
    if (!inGap) {
      Set<List<String>> bindings = new HashSet<>();
      bind(shape, new ArrayList<>(), -1, null, List.of(), bindings);
      count(shape, bindings, any -> true, into);
    }
  }

  /** Finds the bindings whose count could change, in which one variable has the changed key. */
  private void bind(
      PartShape shape,
      List<String> sofar,
      int changed,
      @Nullable String changedKey,
      List<FlagChange> ofEvent,
      Set<List<String>> found) {
    int variable = sofar.size();
    if (variable == shape.variables().size()) {
      found.add(List.copyOf(sofar));
      return;
    }
    Set<String> keys = new HashSet<>();
    if (changedKey != null) {
      keys.add(changedKey);
    }
    if (variable != changed) {
      keys.add(PartShape.ANY);
      for (Slot slot : shape.slots()) {
        if (slot.variable() == variable && slot.negated() == shape.isUnbound(variable)) {
          RaisedKeys raised = keysUp(slot.flag());
          keys.addAll(
              shape.links().areAny()
                  ? shape.links().candidates(variable, chosen(sofar, changed, changedKey), raised)
                  : raised.all());
          // One value can end several comparisons, whose keys were up until now.
          for (FlagChange other : slot.negated() ? ofEvent : List.<FlagChange>of()) {
            if (other.flag.equals(slot.flag())) {
              keys.add(other.key);
            }
          }
        }
      }
    }
    for (String key : keys) {
      sofar.add(key);
      bind(shape, sofar, changed, changedKey, ofEvent, found);
      sofar.remove(variable);
    }
  }

  private static Map<Integer, String> chosen(
      List<String> sofar, int changed, @Nullable String changedKey) {
    Map<Integer, String> chosen = new HashMap<>();
    sofar.forEach(key -> chosen.put(chosen.size(), key));
    if (changed >= 0 && changedKey != null) {
      chosen.put(changed, changedKey);
    }
    return chosen;
  }

  /** Each binding gets what its generalisations do not account for, by inclusion and exclusion. */
  private void count(
      PartShape shape, Set<List<String>> bindings, Predicate<List<String>> isNew, Totals into) {
    for (List<String> binding : bindings) {
      List<List<String>> wider = shape.generalisations(binding);
      long difference = 0;
      for (int i = 0; i < wider.size(); i++) {
        if (holds(shape, wider.get(i)) && isNew.test(wider.get(i))) {
          difference += Integer.bitCount(i) % 2 == 0 ? 1 : -1;
        }
      }
      if (difference != 0) {
        into.add(shape, binding, difference);
      }
    }
  }

  private boolean holds(PartShape shape, List<String> binding) {
    for (Slot slot : shape.slots()) {
      boolean hidden = lacksKeys && slot.negated() && slot.flag().keyed();
      if (hidden || keysUp(slot.flag()).all().contains(slot.keyIn(binding)) == slot.negated()) {
        return false;
      }
    }
    return true;
  }

  private RaisedKeys keysUp(FlagKind flag) {
    return up.computeIfAbsent(flag, absent -> new RaisedKeys());
  }
}
