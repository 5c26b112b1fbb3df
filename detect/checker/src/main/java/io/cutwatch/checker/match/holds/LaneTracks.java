package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.base.HoldCounts;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.quotas.Lanes;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.CutEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The holds of a term's crowded keys. Each lane of each key is a flag of its own, with a track for
 * each process.
 */
final class LaneTracks {
  private static final int LANE_BITS = 23;

  private final HoldTable table;
  private final KeyIndex index;
  private final Tracks tracks;
  private final FreeLanes free;
  private final int flag;

  LaneTracks(HoldTable table, KeyIndex index) {
    this.table = table;
    this.index = index;
    tracks = index.tracks();
    free = new FreeLanes(table.scratch);
    flag = table.atom.flag();
  }

  /** Begins a hold in a lane that is free from then on, and returns that. */
  int begin(long crowd, long start) {
    Timeline process = table.run.numbered(PackedPoint.timeline(start));
    long time = PackedPoint.time(start);
    int lane =
        free.find(crowd, process.number(), each -> isTaken(track(crowd, process, each), time));
    table.crowded.useLane(crowd, lane);
    index.addInterval(flag, Key.of(keyOf(crowd, lane)), start, 0, WallLimits.UNLIMITED);
    return lane;
  }

  /** The same for the index's newcomer. */
  int arrive(long crowd, long start) {
    int lane = begin(crowd, start);
    index.succession().advance(track(crowd, index.newcomer().process(), lane));
    return lane;
  }

  /** As {@link Lanes#areFewerThan}. */
  boolean areFewerThan(int count, long crowd, Newcomer start) {
    index.newcomer().arrive(start.process(), start.start(), start.wall());
    int lacking = count;
    for (int lane = 0; lane < table.crowded.lanes(crowd) && lacking > 0; lane++) {
      lacking -= index.countRivals(flag, keyOf(crowd, lane), any -> true, lacking);
    }
    return lacking > 0;
  }

  private boolean isTaken(long track, long time) {
    table.watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    return tracks.count(track) > 0 && (tracks.isUp(track) || tracks.lastTime(track) > time);
  }

  void end(long crowd, Timeline process, int lane, long time) {
    long track = track(crowd, process, lane);
    if (tracks.isUp(track)) {
      tracks.toggle(track, time, WallLimits.UNLIMITED);
    }
  }

  private long track(long crowd, Timeline process, int lane) {
    return index.track(process, flag, keyOf(crowd, lane));
  }

  private static String keyOf(long crowd, int lane) {
    return Long.toString(crowd << LANE_BITS | lane);
  }

  Map<Timeline, List<Lanes.Lane>> of(long crowd, String key) {
    Map<Timeline, List<Lanes.Lane>> all = new HashMap<>();
    IntStream.range(0, table.crowded.lanes(crowd))
        .forEach(
            lane ->
                index.forEachTrack(
                    flag,
                    keyOf(crowd, lane),
                    track -> {
                      Timeline process = tracks.timeline(track);
                      all.computeIfAbsent(process, first -> new ArrayList<>())
                          .add(
                              new Lanes.Lane(
                                  table.laneId(lane),
                                  through -> new Holds(crowd, process, lane, key, through)));
                    }));
    return all;
  }

  void save(Saver out) {
    free.save(out);
  }

  void load(Loader in) {
    free.load(in);
  }

  private final class Holds extends TrackedIntervals {
    private final long crowd;
    private final int lane;
    private final String key;

    Holds(long crowd, Timeline process, int lane, String key, long through) {
      super(List.of(new Literal(process, false, flag, "", keyOf(crowd, lane))), index, through);
      this.crowd = crowd;
      this.lane = lane;
      this.key = key;
    }

    @Override
    public int lane() {
      return table.laneId(lane);
    }

    @Override
    public List<Literal> literals() {
      return table.literalOn(timeline(), key);
    }

    @Override
    public CutEntry.Hold hold() {
      return new CutEntry.Hold(table.spell(timeline(), began(), key), false);
    }

    /** The time of the head's record. After a gap, it starts only at the RESUME. */
    private long began() {
      long track = track(crowd, timeline(), lane);
      return tracks.time(track, 2 * (begunBy(track, start()) - 1));
    }

    @Override
    public long number() {
      Origin origin = table.watch.origin();
      boolean counted = HoldCounts.hasCounted(origin.base(), timeline().history(), table.term);
      long floor = counted ? origin.floor(timeline()) : 0;
      long began = began();
      if (began <= floor) {
        return HoldCounts.numberOfOpen(origin.base(), timeline().history(), table.term, key, began);
      }
      long number = HoldCounts.begunInCut(origin.base(), timeline().history(), table.term, key);
      for (int each = 0; each < table.crowded.lanes(crowd); each++) {
        long track = track(crowd, timeline(), each);
        number += begunBy(track, began) - begunBy(track, floor);
      }
      return number;
    }

    @Override
    public boolean isNumberABound() {
      return HoldCounts.mayHaveForgotten(table.watch.origin().base(), table.term, key);
    }

    private long begunBy(long track, long latest) {
      return (tracks.countWhile(track, time -> time <= latest) + 1) / 2;
    }
  }
}
