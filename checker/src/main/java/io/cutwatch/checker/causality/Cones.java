package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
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
  /** At least this many are kept. */
  public static final int KEPT = 6;

  private final Supplier<Cone> maker;
  private final int capacity;

  /** The last used last. */
  private final Map<Long, Cone> byPoint = new LinkedHashMap<>(16, 0.75f, true);

  public Cones(Supplier<Cone> maker, int capacity) {
    this.maker = maker;
    this.capacity = capacity;
  }

  /** An empty cone, for the caller alone. */
  public Cone create() {
    return maker.get();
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

  /** Good until its capacity of other points has been asked for. Add nothing to it. */
  public Cone of(Timeline timeline, long time) {
    long point = Heard.of(timeline.number(), time);
    Cone cone = byPoint.get(point);
    if (cone == null) {
      cone = byPoint.size() < capacity ? create() : removeOldest();
      cone.add(timeline, time);
      byPoint.put(point, cone);
    }
    return cone;
  }

  private Cone removeOldest() {
    Iterator<Cone> oldestFirst = byPoint.values().iterator();
    Cone cone = oldestFirst.next();
    oldestFirst.remove();
    // A local cone's arrays are as long as the run is wide, so they are worth using again.
    if (cone.searchesInRounds()) {
      return create();
    }
    cone.clear();
    return cone;
  }
}
