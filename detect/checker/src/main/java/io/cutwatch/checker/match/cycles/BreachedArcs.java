package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In a breach, no arc is too short for a ring across hosts. So a watch has a gap if two hosts have
 * arcs, and a breach has not ended before the first of them.
 */
final class BreachedArcs {
  private final WatchContext watch;
  private final Clocks clocks;
  private final long fromMicros;
  private final long toMicros;
  private long firstWall = Clocks.FOREVER;

  /** A process with an arc, and then one of another host. */
  private final List<Timeline> raisers = new ArrayList<>(2);

  BreachedArcs(WatchContext watch) {
    this.watch = watch;
    clocks = watch.run().clocks();
    long forMicros = -watch.limits().slackMicros();
    Long since = watch.assignment().spec().sinceMicros();
    Long until = watch.assignment().arming().untilMicros();
    fromMicros = since == null ? -Clocks.FOREVER : since - forMicros;
    toMicros = until == null ? Clocks.FOREVER : until + forMicros + clocks.toleranceMicros();
  }

  void take(Change rise) {
    if (clocks.breaches().isEmpty() && clocks.uncompared().isEmpty()) {
      return;
    }
    Timeline process = rise.process();
    firstWall = Math.min(firstWall, rise.wall());
    Timeline other = onAnotherHost(process);
    if (raisers.isEmpty() || (raisers.size() == 1 && other != null)) {
      raisers.add(process);
    }
    if (other != null) {
      Clocks view = process.viewWith(other, clocks);
      long from = Math.max(firstWall, fromMicros) - clocks.toleranceMicros();
      for (Clocks.Breach breach : view.breachesIn(from, toMicros)) {
        long within = Math.max(from, breach.fromMicros());
        watch.wallGaps().leaveOpen(raisers.get(1), null, view, within, within);
      }
    }
  }

  private @Nullable Timeline onAnotherHost(Timeline process) {
    return raisers.stream()
        .filter(other -> other.distanceTo(process) != Distance.SAME_HOST)
        .findFirst()
        .orElse(null);
  }

  void save(Saver out) {
    out.put(firstWall).put(raisers.stream().mapToInt(Timeline::number).toArray(), raisers.size());
  }

  void load(Loader in) {
    firstWall = in.nextLong();
    Arrays.stream(in.nextInts()).mapToObj(watch.run()::numbered).forEach(raisers::add);
  }
}
