package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Whether an end precedes any of some starts, one for each process, which only move forward.
 *
 * <p>For a long elimination they share one growing cone, so that no record is scanned twice. For a
 * brief one each has its own from {@link Cones}, which has often been searched already.
 */
public final class Starts {
  private static final int MAX_SEPARATE = Cones.KEPT - 2;

  private final Cone joined;
  private final Cones cones;
  private final List<Timeline> timelines = new ArrayList<>();
  private final long[] times = new long[MAX_SEPARATE];
  private boolean separate;
  private @Nullable Timeline awaited;

  public Starts(Cones cones) {
    this.cones = cones;
    joined = cones.create();
  }

  public void clear(boolean brief, int processes) {
    separate = brief && processes <= MAX_SEPARATE;
    joined.clear();
    timelines.clear();
  }

  /** Whether clearing it and adding the latest starts again would free much memory. */
  public boolean isCluttered() {
    return joined.isCluttered();
  }

  public void add(Timeline timeline, long time) {
    if (!separate) {
      joined.add(timeline, time);
      return;
    }
    if (!timelines.contains(timeline)) {
      timelines.add(timeline);
    }
    times[timelines.indexOf(timeline)] = time;
  }

  /** As {@link Cone#reaches}. */
  public boolean follow(Timeline timeline, long end) {
    for (int i = 0; i < timelines.size(); i++) {
      if (times[i] > end && cones.of(timelines.get(i), times[i]).reaches(timeline, end)) {
        return true;
      }
    }
    return !separate && joined.reaches(timeline, end);
  }

  /** As {@link Cone#reached}, for a long elimination. */
  public long reached(Timeline timeline) {
    return joined.reached(timeline);
  }

  /** As {@link Cone#explore}, for a long elimination. */
  public boolean explore(LongConsumer found) {
    return joined.explore(found);
  }

  /** As {@link Cone#contains}. */
  public Answer mayFollow(Timeline timeline, long end) {
    Answer answer = separate ? Answer.NO : ask(joined, timeline, end);
    for (int i = 0; i < timelines.size() && (answer == Answer.NO || answer == Answer.LATE); i++) {
      if (times[i] > end) {
        Answer own = ask(cones.of(timelines.get(i), times[i]), timeline, end);
        answer = own == Answer.NO ? answer : own;
      }
    }
    return answer;
  }

  private Answer ask(Cone cone, Timeline timeline, long end) {
    Answer answer = cone.contains(timeline, end);
    awaited = answer == Answer.LATE ? cone.awaited() : awaited;
    return answer;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
