package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Whether an end precedes any of some starts. Only the latest on each process matters.
 *
 * <p>Many starts share one growing cone, so that no record is scanned twice. A few are each asked
 * about as {@link Handoffs}, which costs far less than a cone that has to reach every process.
 */
public final class Starts {
  private static final int MAX_SEPARATE = Cones.KEPT - 2;

  private final Cone joined;
  private final Cones cones;
  private final Handoffs handoffs;
  private final List<Timeline> timelines = new ArrayList<>();
  private final long[] times = new long[MAX_SEPARATE];
  private BooleanSupplier mayWait = () -> false;
  private boolean separate;
  private @Nullable Timeline awaited;

  public Starts(Handoffs handoffs) {
    this.handoffs = handoffs;
    cones = handoffs.cones();
    joined = cones.create();
  }

  public void clear(int processes) {
    separate = processes <= MAX_SEPARATE;
    joined.clear();
    timelines.clear();
  }

  /**
   * While this holds, {@link #mayFollow} says LATE as soon as it meets late history. Telling that
   * from YES or LOST can take a search of the whole outage.
   */
  public void waitForLateHistoryWhile(BooleanSupplier condition) {
    mayWait = condition;
  }

  /** Call when no more will be asked. */
  public void release() {
    joined.release();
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
    int index = timelines.indexOf(timeline);
    if (index < 0) {
      times[timelines.size()] = time;
      timelines.add(timeline);
    } else {
      times[index] = Math.max(times[index], time);
    }
  }

  /** Whether there are so few that each question is a search of its own. */
  public boolean areFew() {
    return separate;
  }

  /** As {@link Handoffs#plainlyFollows}, for few starts. */
  public boolean plainlyFollow(Timeline timeline, long end) {
    for (int i = 0; i < timelines.size(); i++) {
      if (times[i] > end && handoffs.plainlyFollows(timelines.get(i), times[i], timeline, end)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link Cone#reaches}. */
  public boolean follow(Timeline timeline, long end) {
    for (int i = 0; i < timelines.size(); i++) {
      // One event can end a term and start another.
      if (timelines.get(i) == timeline
          ? times[i] >= end
          : times[i] > end && handoffs.follows(timelines.get(i), times[i], timeline, end)) {
        return true;
      }
    }
    return !separate && joined.reaches(timeline, end);
  }

  /** As {@link Cone#reached}, for many starts. */
  public long reached(Timeline timeline) {
    return joined.reached(timeline);
  }

  /** As {@link Cone#explore}, for many starts. */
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
    Answer answer =
        mayWait.getAsBoolean() && cone.hasLatePointAbove(end)
            ? Answer.LATE
            : cone.contains(timeline, end);
    awaited = answer == Answer.LATE ? cone.awaited() : awaited;
    return answer;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
