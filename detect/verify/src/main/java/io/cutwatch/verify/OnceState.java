package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import java.util.Set;

/** Follows a term with ONCE through a history. Only a flag's first rise, or a gap, changes it. */
final class OnceState extends PartState {
  private final boolean wantsRise;
  private long firstRise;
  private boolean mayHaveRisen;

  OnceState(Need need) {
    super(Set.of(new Need(need.flag(), true)));
    wantsRise = need.value();
  }

  @Override
  void change(FlagId flag, boolean value, HistoryDecoder record) {
    super.change(flag, value, record);
    if (super.holds() && firstRise == 0) {
      firstRise = record.position();
      mayHaveRisen = true;
    }
  }

  /** Returns whether that ends it. */
  boolean takeSplit(boolean isGap) {
    mayHaveRisen |= isGap;
    return !holds();
  }

  @Override
  boolean holds() {
    return wantsRise ? firstRise > 0 : !mayHaveRisen;
  }

  @Override
  long intervalNumber() {
    return 1;
  }

  @Override
  long startedAt() {
    return wantsRise ? firstRise : 0;
  }
}
