package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Relation;
import io.cutwatch.watch.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the gauges that some tests are about through a history, and says which tests hold. */
final class GaugeState {
  /** What a gauge must meet. */
  sealed interface Test {}

  /** It stands in the relation to any other gauge of its process, plus the constant. */
  record Local(Relation relation, @Nullable FlagId other, long constant) implements Test {}

  /** It has a value, which is compared with that of another process. */
  enum Side implements Test {
    LEFT,
    RIGHT
  }

  private final List<FlagId> tested;
  private final Map<FlagId, Long> values = new HashMap<>();

  /** The tests that hold, in the order in which they came to, with the values of that moment. */
  private final Map<FlagId, Map<FlagId, Long>> holding = new LinkedHashMap<>();

  /** Those whose present value a prelude leaves out. */
  private final Set<FlagId> omitted = new HashSet<>();

  GaugeState(Stream<FlagId> flags) {
    tested = flags.filter(flag -> flag.test() != null).distinct().toList();
  }

  /**
   * Takes the change of any flag, and tells whether each test of it holds now. Returns whether a
   * {@link Side} has a new value.
   */
  boolean change(
      FlagId changed, boolean raised, HistoryDecoder record, BiConsumer<FlagId, Boolean> results) {
    List<FlagId> affected =
        tested.stream().filter(flag -> flag.sources().contains(changed)).toList();
    if (affected.isEmpty()
        || (record.hasValue()
            && Objects.equals(values.put(changed, record.value()), record.value()))) {
      return false;
    }
    omitted.remove(changed);
    if (!record.hasValue()) {
      values.remove(changed);
      omitted.addAll(raised ? List.of(changed) : List.of());
    }
    affected.forEach(flag -> results.accept(flag, judge(flag)));
    return affected.stream().anyMatch(flag -> flag.test() instanceof Side);
  }

  private boolean judge(FlagId flag) {
    List<FlagId> sources = flag.sources();
    long[] own =
        sources.stream()
            .flatMap(each -> Stream.ofNullable(values.get(each)))
            .mapToLong(Long::longValue)
            .toArray();
    if (own.length < sources.size()
        && own.length + sources.stream().filter(omitted::contains).count() == sources.size()) {
      return holding.containsKey(flag);
    }
    boolean holds =
        own.length == sources.size()
            && (!(flag.test() instanceof Local local)
                || local.relation.holds(own[0], own.length > 1 ? own[1] : 0, local.constant));
    if (holds) {
      holding.computeIfAbsent(
          flag,
          first ->
              sources.stream().distinct().collect(Collectors.toMap(each -> each, values::get)));
    } else {
      holding.remove(flag);
    }
    return holds;
  }

  void clear() {
    values.clear();
    holding.clear();
    omitted.clear();
  }

  /** The present values of the sides that it has. */
  Map<Side, Long> sides() {
    Map<Side, Long> sides = new HashMap<>();
    for (FlagId flag : holding.keySet()) {
      if (flag.test() instanceof Side side) {
        sides.put(side, values.get(flag.sources().get(0)));
      }
    }
    return sides;
  }

  /** As {@link CutEntry#values}, for an interval that starts now. */
  Map<String, Long> shown() {
    Map<FlagId, Long> shown = new HashMap<>();
    holding.values().forEach(shown::putAll);
    holding.keySet().stream()
        .filter(flag -> flag.test() instanceof Side)
        .map(flag -> flag.sources().get(0))
        .forEach(gauge -> shown.put(gauge, values.get(gauge)));
    Map<String, Long> spelled = new TreeMap<>();
    shown.forEach((gauge, value) -> spelled.put(spell(gauge), value));
    return spelled;
  }

  private static String spell(FlagId gauge) {
    Name key = gauge.key() == null ? null : new Name(gauge.key());
    return new Term(false, HistoryFormat.shownName(gauge.name()), key, Glob.ANY).spellFlag();
  }
}
