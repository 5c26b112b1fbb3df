package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.ShelfRemainder;
import io.cutwatch.checker.match.keys.Tracks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a search among too many tracks for the heap into searches that fit. It walks the shelves on
 * disk, chooses each track as the first of a set, and gathers the tracks that may overlap it. If
 * those are too many still, it chooses a second in the same way.
 *
 * <p>A shelf has the last lowered first. So as one choice walks down a shelf, the part of any other
 * shelf that follows it only grows, and the next choice skips that. Keys that never repeat thus
 * take linear time.
 */
final class TrackSets {
  /** The sets among these spans that have the first {@code chosen} tracks, by address. */
  record Search(List<Span> spans, int chosen) {}

  /** A walk of all shelves, for the tracks that may join those chosen so far. */
  private static final class Walk {
    /** By process. */
    final List<ShelfRemainder> lowered;

    /** The same for the next walk, as long as this one stays on its list. */
    @Nullable List<ShelfRemainder> loweredOfNext;

    /** Null if they are too many, so that it chooses each in turn. */
    @Nullable List<Span> gathered;

    /** Each process has two: the tracks that are up, and then the lowered ones. */
    int list = -1;

    /** The one that it has last looked at, or NULL if it is done with the list. */
    long track = NULL;

    Walk(List<ShelfRemainder> lowered, @Nullable List<Span> gathered) {
      this.lowered = lowered;
      this.gathered = gathered;
    }

    boolean isOnLowered() {
      return list % 2 == 1;
    }

    ShelfRemainder shelf() {
      return lowered.get(list / 2);
    }
  }

  private final OverlapCollector rivals;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final Handoffs handoffs;
  private final Effort effort;
  private final List<Timeline> processes;
  private final int size;
  private final boolean wholePart;
  private final boolean processesDiffer;
  private final BiPredicate<Span, Span> differ;
  private final List<Walk> walks = new ArrayList<>();

  /** One for each walk but the last. */
  private final List<Span> chosen = new ArrayList<>();

  /** For sets of this size, in which every two must {@code differ}. */
  TrackSets(
      Join.Context context,
      OverlapCollector rivals,
      int size,
      boolean wholePart,
      boolean processesDiffer,
      BiPredicate<Span, Span> differ) {
    this.rivals = rivals;
    tracks = context.index().tracks();
    newcomer = context.index().newcomer();
    handoffs = context.watch().handoffs();
    effort = context.watch().shard().effort();
    processes = rivals.processes();
    this.size = size;
    this.wholePart = wholePart;
    this.processesDiffer = processesDiffer;
    this.differ = differ;
    if (!processesDiffer || processes.size() >= size) {
      List<ShelfRemainder> whole =
          processes.stream()
              .map(
                  process -> new ShelfRemainder(tracks, tracks.lastLowered(process, rivals.flag())))
              .toList();
      walks.add(new Walk(whole, null));
    }
  }

  boolean isFinished() {
    return walks.isEmpty();
  }

  /** Takes one step, which may complete the next search. */
  @Nullable Search next() {
    effort.spend(Join.LOOKUP_EFFORT);
    Walk walk = walks.get(walks.size() - 1);
    chosen.subList(walks.size() - 1, chosen.size()).clear();
    if (walk.track != NULL) {
      walk.track = walk.isOnLowered() ? walk.shelf().next() : tracks.next(walk.track);
    } else if (++walk.list < 2 * processes.size()) {
      beginList(walk);
    } else {
      walks.remove(walks.size() - 1);
      return walk.gathered == null ? null : searchAmong(walk.gathered);
    }
    if (!newcomer.mayOverlap(walk.track)) {
      walk.track = NULL;
    }
    return walk.track == NULL ? null : visit(walk, walk.track);
  }

  private @Nullable Search visit(Walk walk, long track) {
    Span hull = rivals.hull(track);
    if (isOutOfReach(walk, hull) || !rivals.wants(track) || !joins(hull)) {
      return null;
    }
    if (walk.gathered == null) {
      return choose(walk, hull);
    }
    rivals.addSpans(track, wholePart, walk.gathered);
    if (rivals.areTooMany(walk.gathered.size())) {
      walks.set(walks.size() - 1, new Walk(walk.lowered, null));
    }
    return null;
  }

  private @Nullable Search choose(Walk walk, Span hull) {
    chosen.add(hull);
    if (chosen.size() == size) {
      return searchAmong(new ArrayList<>());
    }
    List<ShelfRemainder> lowered = walk.loweredOfNext;
    if (lowered == null) {
      effort.spend((long) Join.LOOKUP_EFFORT * processes.size());
      lowered = walk.lowered.stream().map(ShelfRemainder::copy).toList();
      walk.loweredOfNext = lowered;
    }
    walks.add(new Walk(lowered, new ArrayList<>()));
    return null;
  }

  private @Nullable Search searchAmong(List<Span> spans) {
    if (chosen.size() + spans.size() < size) {
      return null;
    }
    chosen.forEach(hull -> rivals.addSpans(hull.track, wholePart, spans));
    spans.sort(Span.BY_START);
    return new Search(spans, chosen.size());
  }

  private void beginList(Walk walk) {
    walk.loweredOfNext = null;
    Timeline process = processes.get(walk.list / 2);
    if (!processesDiffer || chosen.stream().noneMatch(hull -> hull.timeline == process)) {
      walk.track =
          walk.isOnLowered() ? walk.shelf().first() : tracks.firstUp(process, rivals.flag());
    }
  }

  /** Also shortens the list: at its end for this walk, and at its start for the later ones. */
  private boolean isOutOfReach(Walk walk, Span hull) {
    if (chosen.stream().anyMatch(other -> hull.precedes(other, handoffs))) {
      walk.track = NULL;
      return true;
    }
    boolean later = !chosen.isEmpty() && chosen.get(chosen.size() - 1).precedes(hull, handoffs);
    if (later && walk.isOnLowered()) {
      walk.shelf().drop(hull.track);
    }
    return later;
  }

  /** The order of their addresses gives each set once. */
  private boolean joins(Span hull) {
    return chosen.stream()
        .allMatch(
            other ->
                other.track < hull.track
                    && differ.test(other, hull)
                    && other.mayOverlap(hull, handoffs));
  }
}
