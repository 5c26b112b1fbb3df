package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * The cones of the last few points asked about. Proposing, deciding and proving a match all ask
 * about the same starts, and this way they share the searching.
 */
public final class Cones {
  public static final int KEPT = 6;

  private final RunIndex run;
  private final Effort effort;
  private final Receives receives;
  private final Patience patience;
  private final ScannedPasts pasts;

  /** The last used first. */
  private final Cone[] cones = new Cone[KEPT];

  private final long[] points = new long[KEPT];

  Cones(RunIndex run, Effort effort, Patience patience, ScannedPasts pasts) {
    this.pasts = pasts;
    this.patience = patience;
    this.effort = effort;
    this.run = run;
    receives = new Receives(run);
  }

  /** An empty cone, for the caller alone. */
  public Cone create() {
    return new Cone(run, effort, receives, pasts, patience);
  }

  /** Good until a few other points have been asked for. Add nothing to it. */
  public Cone of(Timeline timeline, long time) {
    if (cones[0] != null) {
      cones[0].shareIfCostly(points[0]);
    }
    long point = PackedPoint.of(timeline.number(), time);
    int at = 0;
    while (at < KEPT - 1 && cones[at] != null && points[at] != point) {
      at++;
    }
    Cone cone = cones[at] == null ? create() : cones[at];
    if (cones[at] == null || points[at] != point) {
      cone.shareIfCostly(points[at]);
      cone.clear();
      cone.add(timeline, time);
    }
    for (; at > 0; at--) {
      cones[at] = cones[at - 1];
      points[at] = points[at - 1];
    }
    cones[0] = cone;
    points[0] = point;
    return cone;
  }
}
