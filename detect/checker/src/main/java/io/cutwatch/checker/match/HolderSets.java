package io.cutwatch.checker.match;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives interchangeable variables each set of holders once, and only a set that could overlap.
 *
 * <p>It takes holders in one order, and goes on from a partial set only if the later holders that
 * may overlap it have a large enough {@link Antichain}. So where no set overlaps, one such search
 * is all the work. With no variables to bind, it only says whether there is a set.
 */
final class HolderSets implements Choice {
  /** The spans that may join the holders chosen so far. */
  private final class Level {
    final List<Span> spans;
    final int needed;
    final Deque<List<Span>> untried = new ArrayDeque<>();
    @Nullable Antichain bound;
    @Nullable Timeline chosen;

    Level(List<Span> spans, int needed) {
      this.spans = spans;
      this.needed = needed;
      Map<Integer, List<Span>> byHolder = new TreeMap<>();
      for (Span span : spans) {
        byHolder.computeIfAbsent(span.timeline.number(), first -> new ArrayList<>()).add(span);
      }
      shard.effort().spend((long) Join.LOOKUP_EFFORT * spans.size());
      if (byHolder.size() >= needed && Span.mostAtOnce(spans) >= needed) {
        untried.addAll(byHolder.values());
        bound = new Antichain(spans, needed, shard);
      }
    }
  }

  private final Shard shard;
  private final Binding binding;
  private final Rivals rivals;
  private final long variables;
  private final int size;
  private final boolean wholePart;
  private final List<Level> levels = new ArrayList<>();
  private boolean begun;

  /** {@code variables} has a bit for each to bind: {@code size} of them, or none. */
  HolderSets(
      Shard shard, Binding binding, Rivals rivals, long variables, int size, boolean wholePart) {
    this.shard = shard;
    this.binding = binding;
    this.rivals = rivals;
    this.variables = variables;
    this.size = size;
    this.wholePart = wholePart;
  }

  @Override
  public Step next() {
    if (!begun) {
      begun = rivals.advance();
      if (begun && rivals.holders() >= size) {
        levels.add(new Level(rivals.spans(wholePart), size));
      }
      return Step.BUSY;
    }
    if (levels.isEmpty()) {
      return Step.FINISHED;
    }
    Level level = levels.get(levels.size() - 1);
    if (level.bound != null && !level.bound.advance()) {
      return Step.BUSY;
    }
    if (level.bound == null || !level.bound.exists() || level.untried.size() < level.needed) {
      levels.remove(levels.size() - 1);
      return Step.BUSY;
    }
    if (variables == 0) {
      levels.clear();
      return Step.CHOSEN;
    }
    return choose(level);
  }

  private Step choose(Level level) {
    List<Span> own = level.untried.remove();
    Timeline holder = own.get(0).timeline;
    level.chosen = holder;
    if (level.needed == 1) {
      return bindAll() ? Step.CHOSEN : Step.BUSY;
    }
    List<Span> later =
        level.spans.stream()
            .filter(span -> span.timeline.number() > holder.number())
            .filter(span -> own.stream().anyMatch(o -> o.mayOverlap(span, shard.handoffs())))
            .toList();
    shard.effort().spend(level.spans.size());
    levels.add(new Level(later, level.needed - 1));
    return Step.BUSY;
  }

  private boolean bindAll() {
    long left = variables;
    for (Level level : levels) {
      if (!binding.bindProcess(Long.numberOfTrailingZeros(left), requireNonNull(level.chosen))) {
        return false;
      }
      left &= left - 1;
    }
    return true;
  }
}
