package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether an end could precede some starts by way of a stamp that could not be read.
 *
 * <p>Such a stamp may have come from anywhere, at any Lamport time. But no event precedes its own
 * past. Every damaged receive behind the starts is at or behind a <em>suspect</em>: a damaged
 * receive that the records show, or the latest point of some missing records. An end that follows
 * every suspect cannot have caused a start. Missing records are no suspect if an untainted point
 * has heard of them, since their damage would have tainted it. Nor are they, with vector stamps, if
 * their SKIP says that they held no damage.
 */
public final class HiddenCauses {
  private record Suspect(Timeline timeline, long time, boolean missing) {}

  private final RunIndex run;
  private final Cone cone;
  private final List<Suspect> suspects = new ArrayList<>();
  private boolean tainted;

  /** The taint may come from a place that no record shows. */
  private boolean untraceable;

  /** The latest point behind the starts whose records are yet to arrive. */
  private @Nullable Suspect late;

  private @Nullable Timeline awaited;

  public HiddenCauses(RunIndex run, Cones cones) {
    this.run = run;
    cone = cones.create();
  }

  public void clear() {
    cone.clear();
    suspects.clear();
    tainted = false;
    untraceable = false;
    late = null;
  }

  public void addStart(Timeline timeline, long time) {
    if (timeline.breaks().isTainted(time)) {
      tainted = true;
      cone.add(timeline, time);
    }
  }

  /** Call after the last start has been added, and before the first question. */
  public void findSuspects() {
    if (!tainted) {
      return;
    }
    if (run.base().hasUnnamedLosses()) {
      untraceable = true;
      return;
    }
    run.base().untraced().forEach((history, time) -> cone.add(run.timeline(history), time));
    List<Timeline> past = cone.complete();
    long[] reached = past.stream().mapToLong(cone::reached).toArray();
    cone.clear();
    for (int i = 0; i < reached.length; i++) {
      Timeline timeline = past.get(i);
      long read = Math.min(reached[i], timeline.known());
      addSuspects(timeline, read, reached[i]);
      cone.add(timeline, timeline.breaks().lastUntainted(read));
    }
    suspects.removeIf(suspect -> suspect.missing && cone.reaches(suspect.timeline, suspect.time));
    untraceable = suspects.isEmpty();
  }

  private void addSuspects(Timeline timeline, long read, long reached) {
    long damaged = timeline.breaks().lastDamage(read);
    if (damaged > 0) {
      suspects.add(new Suspect(timeline, damaged, false));
    }
    long dropped = timeline.breaks().lastMissingDamage(read);
    if (dropped > damaged) {
      suspects.add(new Suspect(timeline, dropped, true));
    }
    if (reached > read) {
      Suspect unread = new Suspect(timeline, reached, true);
      suspects.add(unread);
      if (!timeline.isSpent() && (late == null || reached > late.time)) {
        late = unread;
      }
    }
  }

  /**
   * Whether this point, or anything after it on its timeline, may be a hidden cause. Never YES, and
   * LOST only if no history that is yet to arrive could change that.
   */
  public Answer mayInclude(Timeline timeline, long time) {
    if (!tainted || untraceable) {
      return tainted ? Answer.LOST : Answer.NO;
    }
    cone.clear();
    cone.add(timeline, time);
    Answer answer = Answer.NO;
    for (Suspect suspect : suspects) {
      Answer follows = cone.shows(suspect.timeline, suspect.time);
      if (follows == Answer.LATE) {
        awaited = cone.awaited();
        answer = Answer.LATE;
      } else if (follows == Answer.NO) {
        // Late records may clear missing ones: by being them, or by having heard them untainted.
        if (!suspect.missing || late == null || late.time < suspect.time) {
          return Answer.LOST;
        }
        awaited = late.timeline;
        answer = Answer.LATE;
      }
    }
    return answer;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
