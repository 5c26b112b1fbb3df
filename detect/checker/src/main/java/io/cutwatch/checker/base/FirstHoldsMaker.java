package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.OPEN_UNBORN;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.TAINT;

import io.cutwatch.checker.base.FirstHolds.End;
import io.cutwatch.checker.base.FirstHolds.Hold;
import io.cutwatch.history.HistoryDecoder;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Carries one history's {@link FirstHolds} on from a base, through the records after its cut. */
final class FirstHoldsMaker {
  private final Map<FlagKind, Map<String, Hold>> byFlag = new LinkedHashMap<>();

  /** By {@link Replay#kind}, the flags whose further changes can add nothing. */
  private final BitSet over = new BitSet();

  private boolean known;
  private boolean heardNothing;
  private @Nullable String note;
  private long wallBefore;

  /** {@code opening} has just read the history's first record. */
  FirstHoldsMaker(@Nullable FirstHolds earlier, HistoryDecoder opening) {
    wallBefore = opening.wall();
    if (earlier != null) {
      known = true;
      heardNothing = earlier.heardNothing() && (opening.argument() & OPEN_UNBORN) == 0;
      earlier.byFlag().forEach((flag, byKey) -> byFlag.put(flag, new TreeMap<>(byKey)));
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
      case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> change(replay);
      case RESTART -> {
        var end = new End(record.position(), wallBefore, true);
        byFlag.values().forEach(byKey -> byKey.replaceAll((key, hold) -> hold.endedAt(end)));
      }
      // From here on, what held or what was heard is in doubt. A RESUME with no GAP is a birth.
      case GAP, DAMAGE, TAINT -> known = false;
      default -> {}
    }
    note = type == NOTE ? record.text() : type == HistoryDecoder.HEARD ? note : null;
    wallBefore = record.wall();
  }

  private void change(Replay replay) {
    if (!known || over.get(replay.kind())) {
      return;
    }
    HistoryDecoder record = replay.record;
    FlagKind flag = replay.flag();
    Map<String, Hold> byKey = byFlag.get(flag);
    if (byKey != null && byKey.isEmpty()) {
      over.set(replay.kind());
    } else if (replay.raises()) {
      byKey = byFlag.computeIfAbsent(flag, first -> new TreeMap<>());
      byKey.putIfAbsent(
          replay.key(), new Hold(record.position(), record.wall(), note, heardNothing, null));
      if (byKey.size() > FirstHolds.MAX_KEYS) {
        byKey.clear();
      }
    } else if (byKey != null) {
      var end = new End(record.position(), record.wall(), false);
      byKey.computeIfPresent(replay.key(), (same, hold) -> hold.endedAt(end));
      over.set(replay.kind(), !flag.keyed());
    }
  }

  /** Null if the records leave them in doubt. */
  @Nullable FirstHolds finish() {
    return known ? new FirstHolds(heardNothing, byFlag).packed() : null;
  }
}
