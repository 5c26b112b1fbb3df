package io.cutwatch.checker.base;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.NOTE;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN_FORKED;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;
import static io.cutwatch.probe.internal.HistoryFormat.TAINT;

import io.cutwatch.checker.base.FirstHolds.End;
import io.cutwatch.checker.base.FirstHolds.Hold;
import io.cutwatch.history.HistoryDecoder;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Carries one history's {@link FirstHolds} on from a base, through the records after its cut. */
final class FirstHoldsMaker {
  private final Map<String, Hold> byFlag = new TreeMap<>();

  /** By the history's number, the flags whose first interval is over. */
  private final BitSet over = new BitSet();

  private boolean known;
  private boolean heardNothing;
  private @Nullable String note;
  private long wallBefore;

  /** {@code opening} has just read the history's first record. */
  FirstHoldsMaker(@Nullable FirstHolds earlier, HistoryDecoder opening) {
    wallBefore = opening.wall();
    if (earlier != null && (opening.argument() & OPEN_FORKED) == 0) {
      known = true;
      heardNothing = earlier.heardNothing();
      byFlag.putAll(earlier.byFlag());
    }
  }

  /** Whether the next receive must not be passed over. */
  boolean wantsReceive() {
    return known && heardNothing;
  }

  /** Takes the record that the replay has just read. One of the earlier prelude is no news. */
  void take(int type, Replay replay, boolean inPrelude) {
    HistoryDecoder record = replay.record;
    switch (inPrelude ? HistoryDecoder.INCOMPLETE : type) {
      case HistoryDecoder.HEARD -> heardNothing = false;
      case RAISE, LOWER -> change(replay);
      case RESTART -> {
        var end = new End(record.position(), wallBefore, true);
        byFlag.replaceAll((flag, hold) -> hold.endedAt(end));
      }
      // From here on, what held or what was heard is in doubt.
      case GAP, RESUME, DAMAGE, TAINT -> known = false;
      default -> {}
    }
    note = type == NOTE ? record.text() : type == HistoryDecoder.HEARD ? note : null;
    wallBefore = record.wall();
  }

  private void change(Replay replay) {
    HistoryDecoder record = replay.record;
    int number = (int) record.argument();
    if (over.get(number)) {
      return;
    }
    String flag = replay.flag().name();
    if (replay.raises()) {
      byFlag.putIfAbsent(
          flag, new Hold(record.position(), record.wall(), note, heardNothing, null));
    } else if (byFlag.containsKey(flag)) {
      var end = new End(record.position(), record.wall(), false);
      byFlag.computeIfPresent(flag, (same, hold) -> hold.endedAt(end));
      over.set(number);
    }
  }

  /** Null if the records leave them in doubt. */
  @Nullable FirstHolds finish() {
    return known ? new FirstHolds(heardNothing, byFlag) : null;
  }
}
