package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Remembers the last near miss of a watch with variables: only where it was, since the tracks keep
 * its intervals.
 */
final class LastMiss {
  private static final int CHANGES_BACK = 6;
  private static final int INTERVALS_PER_PART = 5;

  private final RunIndex run;
  private final Groups groups;
  private final Tracks tracks;

  /** The newcomer's timeline and time. */
  private int riser;

  private long riseTime;

  /** What it missed: one track, or else the other parts of an instance. */
  private long track = NULL;

  private long trackEnd;
  private List<Literal> literals = List.of();

  LastMiss(RunIndex run, Groups groups, Tracks tracks) {
    this.run = run;
    this.groups = groups;
    this.tracks = tracks;
  }

  /** A rise came too late for a track. Of several tracks, the last to go down came closest. */
  void missed(Timeline process, long time, long missedTrack, long end) {
    if (end > trackEnd || time != riseTime || process.number() != riser) {
      riser = process.number();
      riseTime = time;
      track = missedTrack;
      trackEnd = end;
    }
  }

  /** An instance that a rise proposed ran out of intervals. */
  void starved(Instance instance, long time) {
    riseTime = time;
    track = NULL;
    literals = instance.literals();
  }

  /** A few intervals of each part around the miss. */
  List<Holding> intervals(ToLongFunction<Timeline> indexedThrough) {
    List<Holding> found = new ArrayList<>();
    for (List<Literal> part : Instance.partsOf(track == NULL ? literals : trackAndRise())) {
      Timeline process = part.get(0).process();
      var intervals = new TrackedIntervals(part, tracks, indexedThrough.applyAsLong(process));
      intervals.moveTo(part.stream().mapToLong(this::shortlyBefore).max().orElseThrow());
      for (int left = INTERVALS_PER_PART; left > 0 && intervals.findHead(); left--) {
        found.add(Holding.ofHead(intervals, Literal.spell(part)));
        if (intervals.isOpen()) {
          break;
        }
        intervals.drop();
      }
    }
    return found;
  }

  private List<Literal> trackAndRise() {
    Timeline process = run.numbered(riser);
    var rise = new EventCursor(process, process.positionAt(riseTime) - 1);
    long group = tracks.group(track);
    return List.of(
        literal(tracks.timeline(track), false, groups.flag(group), groups.key(group)),
        literal(process, false, rise.flag(), rise.key()));
  }

  private Literal literal(Timeline process, boolean negated, int flag, String key) {
    return new Literal(process, negated, flag, run.flagNames().name(flag), key);
  }

  private long shortlyBefore(Literal literal) {
    long own = tracks.find(literal.process(), literal.flag(), literal.key());
    long changes = tracks.countWhile(own, time -> time <= riseTime);
    return changes < CHANGES_BACK ? 0 : tracks.time(own, changes - CHANGES_BACK);
  }

  void save(Saver out) {
    out.put(riser).put(riseTime).put(track).put(trackEnd).put(literals.size());
    for (Literal literal : literals) {
      out.put(literal.process().number()).put(literal.negated());
      out.put(literal.flag()).put(literal.key());
    }
  }

  void load(Loader in) {
    riser = in.nextInt();
    riseTime = in.nextLong();
    track = in.nextLong();
    trackEnd = in.nextLong();
    literals = new ArrayList<>();
    for (int left = in.nextInt(); left > 0; left--) {
      literals.add(
          literal(run.numbered(in.nextInt()), in.nextBoolean(), in.nextInt(), in.nextText()));
    }
  }
}
