package io.cutwatch.checker.base;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.checker.derived.Sought;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the gauges of one history through a {@link Replay}, and says which derived flags each
 * record changes. A raise with no value, in a prelude, stands for values that were left out: it
 * changes no {@link LocalTest}.
 */
final class GaugeReplay {
  /** A gauge, as the history has it. */
  record Id(FlagKind flag, String key) {}

  /**
   * A paired gauge's flag is raised again by each new value.
   *
   * @param from the gauges that it follows from
   */
  record Derived(FlagKind flag, String key, boolean raised, List<Id> from) {}

  /** The subjects of one reference, and the ranges of the values that pass and that fail. */
  private static final class Row {
    final Set<String> keys = new HashSet<>();
    LongSummaryStatistics passing = new LongSummaryStatistics();
    LongSummaryStatistics failing = new LongSummaryStatistics();
  }

  private final class Test {
    final FlagKind flag;
    final LocalTest test;
    final FlagKind subject;
    final @Nullable FlagKind reference;
    final Set<String> up = new HashSet<>();
    final Map<String, Row> rows = new HashMap<>();

    Test(FlagKind flag, LocalTest test) {
      this.flag = flag;
      this.test = test;
      Term other = test.reference();
      subject = kindOf(test.subject());
      reference = other == null ? null : kindOf(other);
    }

    void take(Id gauge) {
      String rowKey = gauge.flag.equals(subject) ? test.referenceKey(gauge.key) : null;
      if (rowKey != null) {
        Row row = rows.computeIfAbsent(rowKey, first -> new Row());
        judge(gauge.key, rowKey, row);
        if (reference != null && values.containsKey(gauge)) {
          row.keys.add(gauge.key);
        } else if (row.keys.remove(gauge.key) && row.keys.isEmpty()) {
          rows.remove(rowKey);
        }
      }
      Row row = gauge.flag.equals(reference) ? rows.get(gauge.key) : null;
      if (row != null && !isSteady(row, values.getOrDefault(gauge, OptionalLong.empty()))) {
        row.passing = new LongSummaryStatistics();
        row.failing = new LongSummaryStatistics();
        row.keys.forEach(key -> judge(key, gauge.key, row));
      }
    }

    private boolean isSteady(Row row, OptionalLong value) {
      Sought passing = test.against(value.orElse(0));
      return value.isPresent()
          && passing.hasAllOf(row.passing.getMin(), row.passing.getMax())
          && !passing.hasAnyOf(row.failing.getMin(), row.failing.getMax());
    }

    private void judge(String key, String rowKey, Row row) {
      var id = new Id(subject, key);
      List<Id> from = reference == null ? List.of(id) : List.of(id, new Id(reference, rowKey));
      OptionalLong own = values.get(id);
      OptionalLong other = reference == null ? OptionalLong.of(0) : values.get(from.get(1));
      boolean holds =
          own != null
              && other != null
              && ((own.isPresent() && other.isPresent())
                  ? test.against(other.getAsLong()).has(own.getAsLong())
                  : up.contains(key));
      if (own != null) {
        own.ifPresent(holds ? row.passing : row.failing);
      }
      if (holds ? up.add(key) : up.remove(key)) {
        changes.add(new Derived(flag, key, holds, from));
      }
    }
  }

  private final Set<String> sources = new HashSet<>();
  private final ByKind<Boolean> isSource = new ByKind<>(flag -> sources.contains(flag.name()));
  private final List<Test> tests = new ArrayList<>();

  /** The flags of paired gauges, each with its source. */
  private final Map<FlagKind, FlagKind> paired = new HashMap<>();

  private final Map<Id, OptionalLong> values = new HashMap<>();
  private final List<Derived> changes = new ArrayList<>();

  /** It follows those of these flags that are derived. */
  GaugeReplay(Set<FlagKind> flags) {
    for (FlagKind flag : flags) {
      DerivedFlag derived = DerivedFlag.named(flag.name());
      if (derived instanceof LocalTest test) {
        tests.add(new Test(flag, test));
      } else if (derived != null) {
        paired.put(flag, new FlagKind(derived.sources().get(0), flag.keyed()));
      }
      sources.addAll(derived == null ? List.of() : derived.sources());
    }
  }

  /** The gauges that a flag follows from, if it is derived. */
  static Stream<FlagKind> sourcesOf(FlagKind flag) {
    DerivedFlag derived = DerivedFlag.named(flag.name());
    if (derived instanceof LocalTest test) {
      return Stream.concat(Stream.of(test.subject()), Stream.ofNullable(test.reference()))
          .map(GaugeReplay::kindOf);
    }
    return Stream.ofNullable(derived)
        .map(side -> new FlagKind(side.sources().get(0), flag.keyed()));
  }

  private static FlagKind kindOf(Term gauge) {
    return new FlagKind(HistoryFormat.gaugeFlag(gauge.flag()), gauge.key() != null);
  }

  /** Whether it needs the change that the replay has just read. */
  boolean follows(Replay replay) {
    return !sources.isEmpty() && isSource.of(replay);
  }

  /** Takes such a change. The list lasts until the next call. */
  List<Derived> take(Replay replay) {
    changes.clear();
    var gauge = new Id(replay.flag(), replay.key());
    boolean sets = replay.record.hasValue();
    OptionalLong value = sets ? OptionalLong.of(replay.record.value()) : OptionalLong.empty();
    if (replay.raises() ? value.equals(values.put(gauge, value)) : values.remove(gauge) == null) {
      return changes;
    }
    tests.forEach(test -> test.take(gauge));
    paired.forEach(
        (flag, source) -> {
          if (source.equals(gauge.flag)) {
            changes.add(new Derived(flag, gauge.key, sets, List.of(gauge)));
          }
        });
    return changes;
  }

  /** After a restart or a GAP. */
  void clear() {
    values.clear();
    for (Test test : tests) {
      test.up.clear();
      test.rows.clear();
    }
  }
}
