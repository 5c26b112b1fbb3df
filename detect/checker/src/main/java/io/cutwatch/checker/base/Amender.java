package io.cutwatch.checker.base;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.TermCount;
import io.cutwatch.probe.internal.HistoryFormat;
import io.cutwatch.watch.Condition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds to one watch's findings what a checker that started at a base could not see. */
public final class Amender {
  /** A term of an instance. The key is empty for a flag without one. */
  public record Ground(boolean negated, String flag, boolean keyed, String key) {}

  private final Base base;
  private final Standing standing;
  private final Condition condition;

  public Amender(Base base, Standing standing, Condition condition) {
    this.base = base;
    this.standing = standing;
    this.condition = condition;
  }

  /** The count of the term with this index. */
  public TermCount amend(int term, TermCount count) {
    long more = base.uncounted(standing.watch(), standing.condition(), term);
    return more == 0 ? count : new TermCount(count.term(), count.held() + more, null);
  }

  /**
   * An entry of a cut, with its true number and a clock that is at least the true one.
   *
   * @param part its terms
   * @param joined the cut has only the join of its clocks
   */
  public CutEntry amend(
      CutEntry entry,
      Set<Ground> part,
      Map<String, String> bindings,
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
      bound |= raise(clock, cut.stream().filter(other -> !other.equals(entry)).toList());
    }
    return new CutEntry(
        entry.process(),
        entry.history(),
        entry.interval() + uncounted(cutoff, part, bindings),
        from,
        entry.until(),
        clock,
        bound || joined,
        entry.open(),
        entry.exited(),
        startMicros,
        entry.endMicros(),
        note,
        entry.unstamped());
  }

  /**
   * Raises each entry of a clock to the most that trimmed records could make it, which is still
   * below that interval's end. Returns whether any rose.
   */
  public boolean raise(Map<String, Long> clock, List<CutEntry> others) {
    boolean raised = false;
    for (CutEntry other : others) {
      Cutoff cutoff = cutoffOf(other);
      long most = base.hiddenThrough() > cutoff.time() ? other.until() - 1 : cutoff.position();
      if (clock.getOrDefault(other.process(), 0L) < most) {
        clock.put(other.process(), most);
        raised = true;
      }
    }
    return raised;
  }

  /** Preludes that were made before the watch was added need not have a keyed flag's last fall. */
  private boolean mayHaveStartedLater(CutEntry entry, Set<Ground> part) {
    Long blind = standing.blindMicros();
    Long start = entry.startMicros();
    return blind != null
        && (start == null || start <= blind)
        && part.stream().anyMatch(term -> term.negated() && term.keyed());
  }

  /** How many more intervals the part had before the cutoff than the prelude shows. */
  public long uncounted(Cutoff cutoff, Set<Ground> part, Map<String, String> bindings) {
    for (PartShape shape : PartShape.of(condition, cutoff.process())) {
      List<String> keys =
          shape.variables().stream().map(key -> Objects.requireNonNull(bindings.get(key))).toList();
      if (part.equals(ground(shape, keys))) {
        return base.uncounted(cutoff.history(), shape, keys);
      }
    }
    return 0;
  }

  private static Set<Ground> ground(PartShape shape, List<String> keys) {
    return shape.slots().stream()
        .map(s -> new Ground(s.negated(), s.flag().name(), s.flag().keyed(), s.keyIn(keys)))
        .collect(Collectors.toSet());
  }

  private Cutoff cutoffOf(CutEntry entry) {
    return base.cutoff(HistoryIds.parse(entry.history()));
  }
}
