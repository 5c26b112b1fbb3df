package io.cutwatch.verify;

import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;

import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows one local part through a history: whether it is known to hold, and in which interval. */
final class PartState {
  private final Set<Need> part;
  private final Set<String> flagNames;

  /** The part's flags that have changed since the last restart or gap. */
  private final Map<FlagId, Boolean> values = new HashMap<>();

  private boolean othersAreFalse = true;
  private boolean holds;
  private long intervals;
  private long startedAt;

  PartState(Set<Need> part) {
    this.part = part;
    flagNames = part.stream().map(need -> need.flag().name()).collect(Collectors.toSet());
    evaluate(0);
  }

  void apply(Cursor cursor) {
    int type = cursor.type();
    switch (type) {
      case RAISE, LOWER -> change(cursor, false, type == RAISE);
      case RAISE_KEY, LOWER_KEY -> change(cursor, true, type == RAISE_KEY);
      case GAP, RESTART -> {
        values.clear();
        othersAreFalse = type == RESTART;
        holds = false;
        evaluate(cursor.record.position());
      }
      case RESUME -> {
        othersAreFalse = true;
        evaluate(cursor.record.position());
      }
      default -> {
        // No other record changes what is known of a flag.
      }
    }
  }

  private void change(Cursor cursor, boolean keyed, boolean value) {
    if (flagNames.contains(cursor.flag())) {
      FlagId flag = new FlagId(cursor.flag(), keyed ? cursor.record.key() : null);
      if (part.contains(new Need(flag, true)) || part.contains(new Need(flag, false))) {
        values.put(flag, value);
        evaluate(cursor.record.position());
      }
    }
  }

  private void evaluate(long position) {
    boolean held = holds;
    Boolean unchanged = othersAreFalse ? Boolean.FALSE : null;
    holds =
        part.stream()
            .allMatch(
                need -> Objects.equals(values.getOrDefault(need.flag(), unchanged), need.value()));
    if (holds && !held) {
      intervals++;
      startedAt = position;
    }
  }

  /** Whether the part has held without a break since this position. */
  boolean holdsSince(long position) {
    return holds && startedAt <= position;
  }

  long intervalNumber() {
    return intervals;
  }

  long startedAt() {
    return startedAt;
  }
}
