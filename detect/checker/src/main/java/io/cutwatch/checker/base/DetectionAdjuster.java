package io.cutwatch.checker.base;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.watch.Condition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Allows, in one watch's detections, for the history that has been trimmed up to a base. */
public final class DetectionAdjuster {
  private final Base base;
  private final @Nullable Blindness blindness;

  /** {@code origin} is the watch's own base, which may be a later one. */
  public DetectionAdjuster(Base base, Base origin, Condition condition) {
    this.base = base;
    blindness = origin.blindness(condition).orElse(null);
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
    Map<String, Long> values = entry.values();
    Blindness.Sight sight = sightAfterStart(entry, part);
    if (sight != null) {
      from = sight.position();
      startMicros = sight.wall() == HistoryFormat.NO_WALL ? null : sight.wall();
      note = null;
      values = mayHaveOtherValues(entry, sight) ? Map.of() : values;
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
    return entry
        .copy()
        // A bound may have counted not even a forked child's birth.
        .interval(
            Math.max(1, number),
            (mayBeForgotten && cutoff.position() > 0) || mayBeNumberedTooLow(entry, part))
        .start(from, startMicros, values)
        .clock(clock, bound || (joined && !base.isEmpty()))
        .note(note)
        .make();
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
    return blindness != null
        && cutoffOf(entry).position() > 0
        && (part.isEmpty()
            || !PreludeIntervals.isExact(
                base, HistoryIds.parse(entry.history()), PartShape.of(part)));
  }

  /** From where the part is known to have held, if it may have begun later than it seems. */
  private Blindness.@Nullable Sight sightAfterStart(CutEntry entry, Set<GroundTerm> part) {
    if (blindness == null
        || part.stream()
            .noneMatch(t -> (t.negated() && t.keyed()) || LocalTest.isNamed(t.flag()))) {
      return null;
    }
    Blindness.Sight sight = blindness.firstSights().get(HistoryIds.parse(entry.history()));
    Long start = entry.startMicros();
    boolean unseen =
        sight != null
            && entry.from() < sight.position()
            && (start == null || start <= blindness.untilMicros());
    return unseen ? sight : null;
  }

  /** Whether its values may be those of an earlier interval, whose end was left out. */
  private boolean mayHaveOtherValues(CutEntry entry, Blindness.Sight sight) {
    Abridgement prelude = base.abridgement(HistoryIds.parse(entry.history()));
    return entry.values().keySet().stream()
        .anyMatch(gauge -> prelude.lacksValues(gauge, entry.from(), sight.position()));
  }

  private Cutoff cutoffOf(CutEntry entry) {
    return base.cutoff(HistoryIds.parse(entry.history()));
  }
}
