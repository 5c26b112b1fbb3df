package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Symmetry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives interchangeable roles each set of tracks once, and only a set that could overlap.
 *
 * <p>The search takes tracks in one order, and goes on from a partial set only if the later tracks
 * that may overlap it have a large enough {@link Antichain}. So where no set overlaps, one such
 * search is all the work. With no roles to bind, it only says whether there is a set.
 */
final class HolderSets implements Choice {
  /** The spans that may join the tracks chosen so far. */
  private final class Level {
    final List<Span> spans;
    final int needed;
    final Deque<List<Span>> untried = new ArrayDeque<>();
    @Nullable Antichain bound;
    long chosen;

    Level(List<Span> spans, int needed) {
      this.spans = spans;
      this.needed = needed;
      shard.effort().spend((long) Join.LOOKUP_EFFORT * spans.size());
      if (spans.stream().mapToLong(HolderSets.this::processOf).distinct().count() >= needed
          && spans.stream().mapToLong(HolderSets.this::keyOf).distinct().count() >= needed
          && Span.mostAtOnce(spans) >= needed) {
        Map<Long, List<Span>> byTrack = new TreeMap<>();
        spans.forEach(
            span -> byTrack.computeIfAbsent(span.track, first -> new ArrayList<>()).add(span));
        untried.addAll(byTrack.values());
        bound = new Antichain(spans, needed, shard);
      }
    }
  }

  private final Join.Context context;
  private final Shard shard;
  private final KeyIndex index;
  private final Binding binding;
  private final OverlapCollector rivals;
  private final List<Symmetry.Role> roles;
  private final int size;
  private final boolean wholePart;
  private final boolean processesDiffer;
  private final boolean keysDiffer;
  private final List<Level> levels = new ArrayList<>();
  private boolean begun;
  private @Nullable TrackSets onDisk;

  /** So many of the first levels try only their first track, which {@link #onDisk} chose. */
  private int fixedLevels;

  /** There are {@code size} roles, or none. */
  HolderSets(
      Join.Context context,
      Binding binding,
      OverlapCollector rivals,
      List<Symmetry.Role> roles,
      int size,
      boolean wholePart) {
    this.context = context;
    shard = context.watch().shard();
    index = context.index();
    this.binding = binding;
    this.rivals = rivals;
    this.roles = roles;
    this.size = size;
    this.wholePart = wholePart;
    processesDiffer = roles.isEmpty() || roles.get(0).process() != NO_VARIABLE;
    keysDiffer = haveDifferentKeys(roles, context.pattern());
  }

  /** Whether no track could serve two of these peers. */
  static boolean needOwnTracks(List<Symmetry.Role> roles, Pattern pattern) {
    return roles.size() > 1
        && (roles.get(0).process() != NO_VARIABLE || haveDifferentKeys(roles, pattern));
  }

  private static boolean haveDifferentKeys(List<Symmetry.Role> roles, Pattern pattern) {
    return roles.size() > 1
        && roles.get(0).key() != NO_VARIABLE
        && pattern.constraints().differ(roles.get(0).key(), roles.get(1).key());
  }

  /** This and the next are equal for spans that cannot serve two roles. */
  private long processOf(Span span) {
    return processesDiffer ? span.timeline.number() : span.track;
  }

  private long keyOf(Span span) {
    return keysDiffer ? index.tracks().group(span.track) : span.track;
  }

  @Override
  public Step next() {
    if (!begun) {
      begun = rivals.advance();
      if (begun && rivals.foundTooMany()) {
        onDisk = new TrackSets(context, rivals, size, wholePart, processesDiffer, this::differ);
      } else if (begun && rivals.holders() >= size) {
        levels.add(new Level(rivals.spans(wholePart), size));
      }
      return Step.BUSY;
    }
    if (levels.isEmpty()) {
      return onDisk == null || onDisk.isFinished() ? Step.FINISHED : take(onDisk.next());
    }
    Level level = levels.get(levels.size() - 1);
    if (level.bound != null && !level.bound.advance()) {
      return Step.BUSY;
    }
    if (level.bound == null || !level.bound.exists() || level.untried.size() < level.needed) {
      levels.remove(levels.size() - 1);
      return Step.BUSY;
    }
    if (roles.isEmpty()) {
      levels.clear();
      return Step.CHOSEN;
    }
    return choose(level);
  }

  private Step take(TrackSets.@Nullable Search search) {
    if (search != null) {
      fixedLevels = search.chosen();
      levels.add(new Level(search.spans(), size));
    }
    return Step.BUSY;
  }

  private Step choose(Level level) {
    List<Span> own = level.untried.remove();
    if (levels.size() <= fixedLevels) {
      level.untried.clear();
    }
    Span first = own.get(0);
    level.chosen = first.track;
    if (level.needed == 1) {
      return bindAll() ? Step.CHOSEN : Step.BUSY;
    }
    List<Span> later =
        level.spans.stream()
            .filter(span -> span.track > first.track)
            .filter(span -> differ(span, first))
            .filter(span -> own.stream().anyMatch(o -> o.mayOverlap(span, shard.handoffs())))
            .toList();
    shard.effort().spend(level.spans.size());
    levels.add(new Level(later, level.needed - 1));
    return Step.BUSY;
  }

  private boolean differ(Span one, Span other) {
    return processOf(one) != processOf(other) && keyOf(one) != keyOf(other);
  }

  private boolean bindAll() {
    for (int i = 0; i < roles.size(); i++) {
      long track = levels.get(i).chosen;
      if (!binding.bind(roles.get(i), index.tracks().timeline(track), () -> index.keyOf(track))) {
        return false;
      }
    }
    return true;
  }
}
