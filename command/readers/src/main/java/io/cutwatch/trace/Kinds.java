package io.cutwatch.trace;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Watch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Which of a trace's names are flags, and which gauges. Only the type of a value tells, so a 1 for
 * true or a null for false would otherwise go unnoticed.
 */
final class Kinds {
  private record FirstUse(boolean gauge, int line) {}

  private final Map<String, FirstUse> byName = new HashMap<>();
  private final BitSet checked = new BitSet();

  /** Takes a line that sets the flag or gauge with this number. */
  void note(int number, boolean gauge, Line line) {
    int use = 2 * number + (gauge ? 1 : 0);
    if (!checked.get(use)) {
      checked.set(use);
      String name = FlagName.parse(Objects.requireNonNull(line.flag)).name();
      byName.putIfAbsent(name, new FirstUse(gauge, line.number));
      check(name, gauge);
    }
  }

  /** Refuses a watch that has a name as the other kind, and so could never see it change. */
  void check(Watch watch) {
    try {
      for (Term term : watch.condition().terms()) {
        term.sides().forEach(side -> check(side.flag(), term.comparison() != null));
      }
    } catch (BadInputException e) {
      throw watch.refusal(String.valueOf(e.getMessage()));
    }
  }

  private void check(String name, boolean gauge) {
    FirstUse first = byName.get(name);
    if (first != null && first.gauge != gauge) {
      String mismatch =
          gauge
              ? " is used as a gauge, but line %d of the trace sets it to true or false"
              : " is used as a flag, but line %d of the trace sets it to a number or null";
      throw new BadInputException(Names.spell(name) + mismatch.formatted(first.line));
    }
  }
}
