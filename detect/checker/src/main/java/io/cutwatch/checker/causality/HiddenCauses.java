package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether an end could precede some starts by way of a stamp that could not be read.
 *
 * <p>Such a stamp may have come from anywhere, at any Lamport time. But no event precedes its own
 * past: an end that follows every damaged receive behind the starts cannot have caused one.
 */
public final class HiddenCauses {
  private record Damage(Timeline timeline, long time) {}

  private final Cone cone;
  private final List<Damage> damages = new ArrayList<>();
  private boolean tainted;
  private Answer unseen = Answer.NO;

  public HiddenCauses(Cones cones) {
    cone = cones.create();
  }

  public void clear() {
    cone.clear();
    damages.clear();
    tainted = false;
    unseen = Answer.NO;
  }

  public void addStart(Timeline timeline, long time) {
    if (timeline.breaks().isTainted(time)) {
      tainted = true;
      cone.add(timeline, time);
    }
  }

  /** Call after the last start has been added, and before the first question. */
  public void findDamage() {
    if (!tainted) {
      return;
    }
    for (Timeline timeline : cone.complete()) {
      long time = cone.reached(timeline);
      boolean unread = time > timeline.known();
      if (timeline.breaks().lastMissing(time) > 0 || (unread && timeline.isSpent())) {
        unseen = Answer.LOST;
      } else if (unread && unseen == Answer.NO) {
        unseen = Answer.LATE;
      }
      long damaged = timeline.breaks().lastDamage(time);
      if (damaged > 0) {
        damages.add(new Damage(timeline, damaged));
      }
    }
    if (unseen == Answer.NO && damages.isEmpty()) {
      unseen = Answer.LOST;
    }
  }

  /** Whether this point, or anything after it on its timeline, may be a hidden cause. Never YES. */
  public Answer mayInclude(Timeline timeline, long time) {
    if (!tainted || unseen != Answer.NO) {
      return unseen;
    }
    cone.clear();
    cone.add(timeline, time);
    for (Damage damage : damages) {
      Answer follows = cone.contains(damage.timeline, damage.time);
      if (follows != Answer.YES) {
        return follows == Answer.LATE ? Answer.LATE : Answer.LOST;
      }
    }
    return Answer.NO;
  }
}
