package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.OPEN_UNBORN;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESTART_UNBORN;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.RESUME_KEYS_MISSING;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.Clocks;
import io.cutwatch.verify.Parts.FlagId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life in a stored history, and when it last had any of some flags up. */
final class StoredLife {
  /** A stretch in which one of the flags was up, or may have been. */
  record Up(long fromPosition, WallTime from, WallTime seen, WallTime to) {}

  final long history;
  final HostClock clock;

  /** The position and the wall time at which it began. */
  final long birth;

  final long bornMicros;
  long seenMicros;
  long deadByMicros;
  boolean over;

  private final Set<FlagId> raised = new HashSet<>();
  private final GaugeState gauges;
  private boolean unknown;
  private @Nullable Long upSinceMicros;
  private long upSincePosition;
  private @Nullable Long lastFallMicros;

  private StoredLife(long history, HostClock clock, HistoryDecoder record, Set<FlagId> flags) {
    gauges = new GaugeState(flags.stream());
    this.history = history;
    this.clock = clock;
    birth = record.position();
    bornMicros = record.wall();
    seenMicros = bornMicros;
    deadByMicros = bornMicros;
  }

  /** All of the history's, oldest first. A life that inherits begins once it has. */
  static List<StoredLife> read(Moments history, Set<FlagId> flags, Consumer<Up> stretches) {
    List<StoredLife> lives = new ArrayList<>();
    var cursor = new HistoryCursor(history.tape, null);
    HistoryDecoder record = cursor.record;
    StoredLife life = null;
    for (boolean first = true; cursor.hasRecord(); cursor.next(), first = false) {
      int type = cursor.type();
      if (life != null) {
        life.take(cursor, flags);
        life.noteStretch(record.position(), type == RESTART, stretches);
      }
      boolean begins =
          first
              ? (record.argument() & OPEN_UNBORN) == 0
              : type == RESTART
                  ? record.argument() != RESTART_UNBORN
                  : life == null && type == RESUME;
      if (begins) {
        life = new StoredLife(history.tape.history, history.clock(), record, flags);
        lives.add(life);
      } else if (type == RESTART) {
        life = null;
      }
    }
    if (life != null) {
      life.noteStretch(record.position(), true, stretches);
    }
    return lives;
  }

  private void noteStretch(long position, boolean isAllRead, Consumer<Up> stretches) {
    if (upSinceMicros == null && mayBeUp()) {
      upSinceMicros = seenMicros;
      upSincePosition = position;
    }
    if (upSinceMicros != null && (isAllRead || !mayBeUp())) {
      long to = isAllRead && !over ? Clocks.FOREVER : deadByMicros;
      stretches.accept(
          new Up(
              upSincePosition,
              new WallTime(clock, upSinceMicros),
              new WallTime(clock, seenMicros),
              new WallTime(clock, to)));
      upSinceMicros = null;
    }
  }

  private boolean mayBeUp() {
    return unknown || !raised.isEmpty();
  }

  private void take(HistoryCursor cursor, Set<FlagId> flags) {
    HistoryDecoder record = cursor.record;
    int type = cursor.type();
    if (type == RESTART) {
      long found = over ? Math.min(deadByMicros, record.wall()) : record.wall();
      deadByMicros = clock.checked() ? found : seenMicros;
      over = true;
      return;
    }
    seenMicros = record.wall();
    over = type == MARK && record.argument() != MARK_ALIVE;
    deadByMicros = over ? record.deadBy() : seenMicros;
    if (type == GAP || type == RESUME) {
      boolean keyed = flags.stream().anyMatch(flag -> flag.key() != null);
      unknown = type == GAP || (keyed && record.argument() == RESUME_KEYS_MISSING);
      lastFallMicros = record.wall();
      if (type == GAP) {
        raised.clear();
        gauges.clear();
      }
    } else if (!flags.isEmpty() && (type == RAISE || type == LOWER)) {
      change(new FlagId(cursor.flag(), null), type == RAISE, record, flags);
    } else if (!flags.isEmpty() && (type == RAISE_KEY || type == LOWER_KEY)) {
      change(new FlagId(cursor.flag(), record.key()), type == RAISE_KEY, record, flags);
    }
  }

  private void change(FlagId flag, boolean value, HistoryDecoder record, Set<FlagId> flags) {
    change(flag, value, flags);
    gauges.change(flag, value, record, (tested, holds) -> change(tested, holds, flags));
  }

  private void change(FlagId flag, boolean value, Set<FlagId> flags) {
    if (value && flags.contains(flag)) {
      raised.add(flag);
    } else if (!value && raised.remove(flag)) {
      lastFallMicros = seenMicros;
    }
  }

  WallTime born() {
    return new WallTime(clock, bornMicros);
  }

  /** The last time at which one of the flags may have been up, or null if none ever was. */
  @Nullable WallTime lastUp() {
    if (mayBeUp()) {
      return new WallTime(clock, deadByMicros);
    }
    return lastFallMicros == null ? null : new WallTime(clock, lastFallMicros);
  }
}
