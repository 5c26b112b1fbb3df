package io.cutwatch.checker.base;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Allows, in one watch's detections, for the history that has been trimmed up to a base. */
public final class DetectionAdjuster {
  private final Base base;
  private final WatchCoverage coverage;

  public DetectionAdjuster(Base base, WatchCoverage coverage) {
    this.base = base;
    this.coverage = coverage;
  }

  /**
   * An entry of a cut, with its true number and a clock that is at least the true one.
   *
   * @param part its terms
   * @param number of its interval
   * @param mayBeForgotten the base may have forgotten intervals that the number should count
   * @param joined the cut has only the join of its clocks
   */
  public CutEntry amend(
      CutEntry entry,
      Set<GroundTerm> part,
      long number,
      boolean mayBeForgotten,
      List<CutEntry> cut,
      boolean joined) {
    Cutoff cutoff = cutoffOf(entry);
    long from = entry.from();
    Long startMicros = entry.startMicros();
    String note = entry.note();
    if (from < cutoff.position() && mayHaveStartedLater(entry, part)) {
      from = cutoff.position();
      startMicros = cutoff.wall() == HistoryFormat.NO_WALL ? null : cutoff.wall();
      note = null;
    }
    Map<String, Long> clock = new LinkedHashMap<>(entry.clock());
    boolean bound = entry.clockIsBound();
    if (from > 0 && !joined) {
      clock.put(entry.process(), from);
      bound |=
          raise(
              clock,
              cut.stream().filter(other -> !other.history().equals(entry.history())).toList());
    }
    return new CutEntry(
        entry.process(),
        entry.history(),
        Math.max(1, number), // A bound may have counted not even a forked child's birth.
        (mayBeForgotten && cutoff.position() > 0) || mayBeNumberedTooLow(entry, part),
        from,
        entry.until(),
        clock,
        bound || (joined && !base.isEmpty()),
        entry.open(),
        entry.exited(),
        startMicros,
        entry.endMicros(),
        note,
        entry.unstamped(),
        entry.values(),
        entry.hold());
  }

  /**
   * Raises each entry of a clock to the most that trimmed records could make it, which is still
   * below that interval's end. Returns whether any rose.
   */
  public boolean raise(Map<String, Long> clock, List<CutEntry> others) {
    boolean raised = false;
    Map<String, Long> untils =
        others.stream().collect(Collectors.toMap(CutEntry::history, CutEntry::until, Math::min));
    for (CutEntry other : others) {
      Cutoff cutoff = cutoffOf(other);
      long most =
          base.hiddenThrough() > cutoff.time()
              ? requireNonNull(untils.get(other.history())) - 1
              : cutoff.position();
      if (clock.getOrDefault(other.process(), 0L) < most) {
        clock.put(other.process(), most);
        raised = true;
      }
    }
    return raised;
  }

  private boolean mayBeNumberedTooLow(CutEntry entry, Set<GroundTerm> part) {
    return coverage.blindMicros() != null
        && cutoffOf(entry).position() > 0
        && (part.isEmpty()
            || !PreludeIntervals.isExact(
                base, HistoryIds.parse(entry.history()), PartShape.of(part)));
  }

  /**
   * Preludes that were made before the watch was added need not have a keyed flag's last fall, or
   * the last change of a comparison.
   */
  private boolean mayHaveStartedLater(CutEntry entry, Set<GroundTerm> part) {
    Long blind = coverage.blindMicros();
    Long start = entry.startMicros();
    return blind != null
        && (start == null || start <= blind)
        && part.stream()
            .anyMatch(term -> (term.negated() && term.keyed()) || LocalTest.isNamed(term.flag()));
  }

  private Cutoff cutoffOf(CutEntry entry) {
    return base.cutoff(HistoryIds.parse(entry.history()));
  }
}
