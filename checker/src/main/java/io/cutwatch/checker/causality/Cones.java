package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The cones of the last few points asked about. Proposing, deciding and proving a match all ask
 * about the same starts, and this way they share the searching.
 */
public final class Cones {
  public static final int KEPT = 6;
  public static final int PREPARED = 512;

  private final Supplier<Cone> maker;

  /** The last used first. */
  private final Cone[] cones = new Cone[KEPT];

  private final long[] points = new long[KEPT];

  /** The last used last. */
  private final Map<Long, Cone> prepared = new LinkedHashMap<>(16, 0.75f, true);

  public Cones(Supplier<Cone> maker) {
    this.maker = maker;
  }

  /** An empty cone, for the caller alone. */
  public Cone create() {
    return maker.get();
  }

  /** As {@link #of}, but it is kept until {@link #PREPARED} others have been prepared. */
  public Cone prepare(Timeline timeline, long time) {
    long point = Heard.of(timeline.number(), time);
    Cone cone = prepared.get(point);
    if (cone == null) {
      cone = create();
      cone.add(timeline, time);
      prepared.put(point, cone);
      if (prepared.size() > PREPARED) {
        prepared.remove(prepared.keySet().iterator().next());
      }
    }
    return cone;
  }

  /** Searches each cone above its floor, which may rise meanwhile, in the same round trips. */
  public static void searchSideBySide(Collection<Cone> cones, ToLongFunction<Cone> floor) {
    Collection<Cone> searching = cones;
    while (!searching.isEmpty()) {
      List<Cone> started = new ArrayList<>();
      for (Cone cone : searching) {
        if (cone.startSearch(floor.applyAsLong(cone))) {
          started.add(cone);
        }
      }
      started.forEach(Cone::endSearch);
      searching = started;
    }
  }

  /** Good until a few other points have been asked for. Add nothing to it. */
  public Cone of(Timeline timeline, long time) {
    long point = Heard.of(timeline.number(), time);
    if (!prepared.isEmpty() && prepared.containsKey(point)) {
      return prepared.get(point);
    }
    int at = 0;
    while (at < KEPT - 1 && cones[at] != null && points[at] != point) {
      at++;
    }
    Cone cone = cones[at] == null ? create() : cones[at];
    if (cones[at] == null || points[at] != point) {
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
