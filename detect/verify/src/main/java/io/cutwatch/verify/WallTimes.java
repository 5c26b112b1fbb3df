package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WallOverlap;
import io.cutwatch.watch.Condition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** How long the intervals of one cut lasted on the wall clock. */
final class WallTimes {
  private final LongFunction<Moments> histories;
  private final List<StoredInterval> cut;

  WallTimes(LongFunction<Moments> histories, List<StoredInterval> cut) {
    this.histories = histories;
    this.cut = cut;
  }

  /** For an interval at an entry of the cut, why it did not last long enough for the watch. */
  Function<StoredInterval, Optional<Objection>> judge(
      Condition condition, @Nullable Long sinceMicros) {
    StoredInterval last = Collections.max(cut, Comparator.comparingLong(WallTimes::startOf));
    long start = startOf(last);
    long opened = cut.stream().mapToLong(each -> each.start().openedWall()).min().orElseThrow();
    Long within = condition.withinMicros();
    Long lasting = condition.forMicros();
    return interval -> {
      String own = "the interval of " + interval.entry.process();
      String other = "the interval of " + last.entry.process();
      try {
        if (sinceMicros != null) {
          require(interval, sinceMicros, own + " ends before the watch applies");
        }
        if (within != null) {
          String end = " starts too long after the end at " + interval.entry.process();
          require(interval, start - within, other + end);
        }
        if (lasting != null) {
          require(interval, Math.max(start, opened) + lasting, own + " ends too soon for FOR");
        }
        if (condition.whileAlive() && !interval.end().byItself()) {
          String death = " starts after " + interval.entry.process() + " was last alive";
          require(interval, start, other + death);
        }
        StoredInterval.End killed = interval.killedTooSoon();
        if (killed != null) {
          require(
              interval,
              killed,
              start,
              other + " starts after " + interval.entry.process() + " was killed");
        }
        return Optional.empty();
      } catch (Objection objection) {
        return Optional.of(objection);
      }
    };
  }

  private static long startOf(StoredInterval interval) {
    Long start = interval.startMicros();
    return start == null ? NO_WALL : start;
  }

  private void require(StoredInterval interval, long wallMicros, String otherwise) {
    require(interval, interval.end(), wallMicros, otherwise);
  }

  private void require(
      StoredInterval interval, StoredInterval.End end, long wallMicros, String otherwise) {
    if (end.aliveMicros() >= wallMicros || aliveMicros(interval, end) >= wallMicros) {
      return;
    }
    Death death = end.death();
    throw death != null && death.deadByMicros() >= wallMicros
        ? Objection.unproven(otherwise + ", unless that process lived on unseen")
        : Objection.refuted(otherwise);
  }

  /** A process was alive at each event that it heard of, though not after it was found dead. */
  private long aliveMicros(StoredInterval interval, StoredInterval.End end) {
    Death death = end.death();
    if (death == null || death.deadByMicros() <= end.aliveMicros()) {
      return end.aliveMicros();
    }
    // With vector stamps, what a seal records was heard after the last event.
    var past = new Past(histories, Map.of(interval.history, end.time() + (end.open() ? 1 : 0)));
    past.readFor(cut.stream().map(member -> member.history).toList());
    long alive = end.aliveMicros();
    for (StoredInterval other : cut) {
      long heard = other.history == interval.history ? 0 : past.reached(other.history);
      if (heard > 0) {
        long wall = histories.apply(other.history).at(heard).wall;
        alive = Math.max(alive, Math.min(wall, death.deadByMicros()));
      }
    }
    return alive;
  }

  /** Gives its {@link WallOverlap#unsettled} entries their ends. Only those must have been read. */
  Detection settle(Detection detection) {
    List<CutEntry> unsettled = WallOverlap.unsettled(detection.cut());
    List<CutEntry> entries = new ArrayList<>();
    Map<String, Long> mayHaveLivedUntil = new HashMap<>();
    for (StoredInterval interval : cut) {
      boolean read = unsettled.contains(interval.entry);
      entries.add(read ? withEnd(interval) : interval.entry);
      Death death = read ? interval.end().death() : null;
      if (death != null && death.isUncertain()) {
        mayHaveLivedUntil.put(interval.entry.history(), death.deadByMicros());
      }
    }
    return new Detection(
        detection.watch(),
        detection.instance(),
        detection.bindings(),
        entries,
        detection.join(),
        WallOverlap.of(entries, e -> mayHaveLivedUntil.getOrDefault(e.history(), Long.MIN_VALUE)),
        detection.allAlive(),
        detection.afterGaps());
  }

  private CutEntry withEnd(StoredInterval interval) {
    CutEntry entry = interval.entry;
    StoredInterval.End end = interval.end();
    return new CutEntry(
        entry.process(),
        entry.history(),
        entry.interval(),
        entry.intervalIsBound(),
        entry.from(),
        end.until(),
        entry.clock(),
        entry.clockIsBound(),
        end.open(),
        end.death() != null,
        entry.startMicros(),
        aliveMicros(interval, end),
        entry.note(),
        entry.unstamped());
  }
}
