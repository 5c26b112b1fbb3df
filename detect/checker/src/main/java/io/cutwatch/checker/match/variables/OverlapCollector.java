package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SettledHolders;
import io.cutwatch.checker.match.keys.TrackCursor;
import io.cutwatch.checker.match.keys.Tracks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;

/** Gathers the intervals in which holders of a flag may overlap the newcomer. */
final class OverlapCollector {
  /** A holder's older intervals count as one, so that a rise costs no more as they add up. */
  private static final int MAX_SPANS_PER_TRACK = 16;

  /** Of the tracks of any key, and beside a track's worth for each process: about 8 MiB. */
  private static final int MAX_SPANS = 65_536;

  /** The spans of so many tracks are not worth counting. */
  private static final int FEW_TRACKS = 1_024;

  private final WatchContext watch;
  private final KeyIndex index;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final ToLongFunction<Timeline> indexedThrough;
  private final LongArrayList unseen = new LongArrayList();
  private final LongArrayList holders = new LongArrayList();
  private final LongPredicate wanted;
  private final TrackCursor trackCursor;
  private final int flag;

  /** Those on whose shelves it has found a holder. */
  private final List<Timeline> processes = new ArrayList<>();

  private long spanCount;
  private boolean tooMany;

  private OverlapCollector(
      Join.Context context, int flag, List<Timeline> shelves, LongPredicate wanted) {
    this.flag = flag;
    watch = context.watch();
    index = context.index();
    indexedThrough = context.indexedThrough();
    tracks = index.tracks();
    newcomer = index.newcomer();
    this.wanted = wanted;
    trackCursor = new TrackCursor(index, flag, shelves);
  }

  /** Among the wanted tracks of one key. */
  static OverlapCollector ofKey(Join.Context context, int flag, String key, LongPredicate wanted) {
    var overlapCollector = new OverlapCollector(context, flag, List.of(), wanted);
    context.index().forEachRival(flag, key, new SettledHolders(), overlapCollector.unseen::addLong);
    return overlapCollector;
  }

  /** Among the wanted tracks of any key on these processes. */
  static OverlapCollector on(
      Join.Context context, int flag, List<Timeline> processes, LongPredicate wanted) {
    return new OverlapCollector(context, flag, processes, wanted);
  }

  /** Returns false if the effort ran out before all tracks were looked at. */
  boolean advance() {
    Effort effort = watch.shard().effort();
    while (!isDone() && !effort.exhausted()) {
      effort.spend(Join.LOOKUP_EFFORT);
      boolean shelved = unseen.isEmpty();
      long track = shelved ? trackCursor.next() : unseen.removeAt(unseen.size() - 1);
      if (track == NULL || !wanted.test(track)) {
        continue;
      }
      if (shelved) {
        addShelved(track);
      } else if (newcomer.mayOverlap(track)) {
        holders.addLong(track);
      } else {
        index.succession().visitedInVain(track);
      }
    }
    return isDone();
  }

  private void addShelved(long track) {
    Timeline holder = tracks.timeline(track);
    if (processes.isEmpty() || processes.get(processes.size() - 1) != holder) {
      processes.add(holder);
    }
    if (!tooMany) {
      holders.addLong(track);
      if (holders.size() > FEW_TRACKS) {
        long intervals = (tracks.count(track) - firstOpenTo(track) + 1) / 2;
        spanCount += Math.min(MAX_SPANS_PER_TRACK, intervals);
      }
      tooMany = areTooMany(spanCount);
    }
  }

  boolean areTooMany(long spans) {
    return spans > MAX_SPANS + (long) MAX_SPANS_PER_TRACK * processes.size();
  }

  /** If so, it has not kept all the holders, but only their {@link #processes}. */
  boolean foundTooMany() {
    return tooMany;
  }

  List<Timeline> processes() {
    return processes;
  }

  int flag() {
    return flag;
  }

  boolean wants(long track) {
    return wanted.test(track);
  }

  private boolean isDone() {
    return unseen.isEmpty() && !trackCursor.hasNext();
  }

  int holders() {
    return holders.size();
  }

  /**
   * In the order {@link Span#BY_START}.
   *
   * @param wholePart the flag is all that a match can ask of these holders
   */
  List<Span> spans(boolean wholePart) {
    List<Span> spans = new ArrayList<>();
    holders.forEachOrderedLong(track -> addSpans(track, wholePart, spans));
    spans.sort(Span.BY_START);
    watch.shard().effort().spend((long) Join.LOOKUP_EFFORT * spans.size());
    return spans;
  }

  /** One span that covers all of a holder's. */
  Span hull(long track) {
    Timeline holder = tracks.timeline(track);
    long start = tracks.time(track, Math.min(firstOpenTo(track), (tracks.count(track) - 1) & ~1L));
    long end = tracks.isUp(track) ? Span.OPEN : tracks.lastTime(track);
    WallLimits limits = watch.limits();
    long deadline = limits.deadline(holder, end, indexedThrough.applyAsLong(holder), false);
    return new Span(
        Span.UNNUMBERED, track, holder, start, end, limits.wallAt(holder, start), deadline);
  }

  /**
   * The place among the track's times of the first rise that may be in a match with the newcomer.
   */
  private long firstOpenTo(long track) {
    Timeline holder = tracks.timeline(track);
    return tracks.countWhile(track, time -> newcomer.excludes(holder, time)) & ~1L;
  }

  void addSpans(long track, boolean wholePart, List<Span> spans) {
    Timeline holder = tracks.timeline(track);
    long count = tracks.count(track);
    long first = firstOpenTo(track);
    long lastOfFirst = Math.max(first, ((count - 1) & ~1L) - 2 * MAX_SPANS_PER_TRACK);
    WallLimits limits = watch.limits();
    long through = indexedThrough.applyAsLong(holder);
    for (long from = first, to = lastOfFirst; from < count; to += 2, from = to) {
      long start = tracks.time(track, from);
      long end = to + 1 < count ? tracks.time(track, to + 1) : Span.OPEN;
      long wall = limits.wallAt(holder, start);
      long deadline = limits.deadline(holder, end, through, wholePart && from == to);
      if (deadline >= Math.max(wall, newcomer.wall())) {
        spans.add(new Span(spans.size(), track, holder, start, end, wall, deadline));
      }
    }
  }
}
