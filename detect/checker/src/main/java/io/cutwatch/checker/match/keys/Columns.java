package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.match.pattern.JoinPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link Column} of each flag. Flags whose holders are compared share their rows. */
final class Columns {
  /** Every key pays for the whole row, even if only one flag is ever raised with it. */
  private static final int MOST_IN_A_ROW = 4;

  private static final int RECENT = 8;

  private final Int2ObjectHashMap<Column> byFlag = new Int2ObjectHashMap<>();
  private final @Nullable Column[] recent = new Column[RECENT];

  /** {@code gated}: a {@code Gate} needs to see every overlap of terms that share a variable. */
  void arrange(JoinPlan plan, boolean gated) {
    for (int flag : plan.contestedFlags().stream().toArray()) {
      of(flag).isContested = true;
      if (!plan.isLong() && (!gated || plan.hasOnlyVariableKeys(flag))) {
        findRivals(of(flag), plan);
      }
    }
  }

  private void findRivals(Column column, JoinPlan plan) {
    BitSet rivals = plan.rivalsOf(column.flag);
    int holders = plan.holdersOfOneKey(column.flag);
    if (rivals.isEmpty() && holders <= 1) {
      return;
    }
    column.hasRivals = true;
    column.isCompared = true;
    column.rivalsItself = rivals.isEmpty() || rivals.get(column.flag);
    rivals.clear(column.flag);
    column.otherRivals = compared(rivals, column);
    column.twins = compared(plan.otherTwinsOf(column.flag), column);
    boolean isCounted =
        column.twins.length == 0 && holders > 2 && holders <= CountedHolds.MAX_COUNTED;
    column.holdersNeeded = isCounted ? holders : 0;
  }

  private Column[] compared(BitSet flags, Column with) {
    Column[] others = flags.stream().mapToObj(this::of).toArray(Column[]::new);
    for (Column other : others) {
      other.isCompared = true;
      if (other.row != with.row && other.row.length + with.row.length <= MOST_IN_A_ROW) {
        Column[] row =
            Stream.of(with.row, other.row).flatMap(Arrays::stream).toArray(Column[]::new);
        for (int place = 0; place < row.length; place++) {
          row[place].row = row;
          row[place].place = place;
        }
      }
    }
    return others;
  }

  Column of(int flag) {
    Column column = recent[flag / 2 & (RECENT - 1)];
    return column != null && column.flag == flag ? column : find(flag);
  }

  private Column find(int flag) {
    Column column = byFlag.computeIfAbsent(flag, Column::new);
    recent[flag / 2 & (RECENT - 1)] = column;
    return column;
  }

  boolean anyIsCounted() {
    return byFlag.values().stream().anyMatch(column -> column.holdersNeeded > 0);
  }

  List<Column> compared() {
    return byFlag.values().stream().filter(column -> column.isCompared).toList();
  }
}
