package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Relation;
import io.cutwatch.watch.Term;
import java.util.List;

/** The last two values that would have made a comparison hold, had one not ended too soon. */
final class PairMiss {
  private final ValueTracks tracks;
  private final Term term;
  private long later = NULL;
  private long laterIndex;
  private long earlier = NULL;
  private long earlierIndex;

  PairMiss(ValueTracks tracks, Term term) {
    this.tracks = tracks;
    this.term = term;
  }

  /** The track's last value came too late for this one of its rival. */
  void note(long track, long rival, long index) {
    if (tracks.timeline(track) != tracks.timeline(rival)) {
      later = track;
      laterIndex = tracks.count(track) - 1;
      earlier = rival;
      earlierIndex = index;
    }
  }

  void forget(long track) {
    later = track == later || track == earlier ? NULL : later;
  }

  List<KeptInterval> intervals() {
    return later == NULL || laterIndex < tracks.first(later) || earlierIndex < tracks.first(earlier)
        ? List.of()
        : List.of(interval(earlier, earlierIndex), interval(later, laterIndex));
  }

  private KeptInterval interval(long track, long index) {
    Term side = term.sides().get(tracks.slot(track));
    Timeline process = tracks.process(track);
    var shown =
        new Term(
            false,
            side.flag(),
            side.key() == null ? null : new Name(tracks.key(track).text()),
            new Name(process.process()),
            new GaugeComparison(Relation.EQUAL, null, tracks.value(track, index)));
    long end = tracks.end(track, index);
    return new KeptInterval(
        process,
        List.of(shown.toString()),
        tracks.time(track, index),
        end == Breaks.NEVER ? KeptInterval.OPEN : end);
  }

  void save(Saver out) {
    out.put(later).put(laterIndex).put(earlier).put(earlierIndex);
  }

  void load(Loader in) {
    later = in.nextLong();
    laterIndex = in.nextLong();
    earlier = in.nextLong();
    earlierIndex = in.nextLong();
  }
}
