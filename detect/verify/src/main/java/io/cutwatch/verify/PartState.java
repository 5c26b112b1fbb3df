package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one local part through a history: whether it is known to hold, and in which interval. */
class PartState {
  final GaugeState gauges;
  private final Set<Need> part;

  /** The part's flags that have changed since the last restart or gap. */
  private final Map<FlagId, Boolean> values = new HashMap<>();

  private boolean othersAreFalse = true;
  private boolean lacksKeys;
  private boolean holds;
  private long intervals;
  private long startedAt;

  PartState(Set<Need> part) {
    this.part = part;
    gauges = new GaugeState(part.stream().map(Need::flag));
    evaluate(0);
  }

  void change(FlagId flag, boolean value, HistoryDecoder record) {
    values.put(flag, value);
    if (gauges.change(flag, value, record, values::put)) {
      holds = false;
    }
    evaluate(record.position());
  }

  /** After a restart every flag is false. After a gap every flag is unknown. */
  void forget(boolean allAreFalse, long position) {
    values.clear();
    gauges.clear();
    othersAreFalse = allAreFalse;
    lacksKeys = false;
    holds = false;
    evaluate(position);
  }

  /** A forked child has no state until its birth. */
  void awaitBirth() {
    forget(false, 0);
    intervals = 0;
  }

  /** Every true flag has been raised again since the gap, but perhaps for some keys. */
  void resume(boolean keysMissing, long position) {
    lacksKeys = keysMissing;
    othersAreFalse = true;
    evaluate(position);
  }

  private void evaluate(long position) {
    boolean held = holds;
    holds = part.stream().allMatch(need -> Objects.equals(valueOf(need.flag()), need.value()));
    if (holds && !held) {
      intervals++;
      startedAt = position;
    }
  }

  private @Nullable Boolean valueOf(FlagId flag) {
    boolean knownFalse = othersAreFalse && !(lacksKeys && flag.key() != null);
    return values.getOrDefault(flag, knownFalse ? Boolean.FALSE : null);
  }

  boolean holds() {
    return holds;
  }

  boolean holdsWithoutGauges() {
    return part.stream()
        .allMatch(
            need ->
                need.flag().test() == null
                    ? Objects.equals(valueOf(need.flag()), need.value())
                    : !need.value());
  }

  long intervalNumber() {
    return intervals;
  }

  long startedAt() {
    return startedAt;
  }
}
