package io.cutwatch.properties;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Random;

/**
 * How and when a watch comes to be in force.
 *
 * @param lagMicros how far behind the shipped history is at that moment
 * @param first the watch as it is given at the start, if it is
 * @param last the watch as it is in force at the end
 */
record Entrance(Way way, long micros, long lagMicros, Watch first, Watch last) {
  enum Way {
    AT_THE_START,
    LATE,
    REARMED,
    ADDED_AGAIN
  }

  /** It comes next to one of these steps, and often to one that ends a life. */
  static Entrance draw(Watch watch, List<Step> steps, Random random) {
    List<Step> ends =
        steps.stream()
            .filter(step -> step.op() instanceof Step.Restart || step.op() instanceof Step.End)
            .toList();
    List<Step> near = ends.isEmpty() || random.nextInt(3) > 0 ? steps : ends;
    Way way = random.nextInt(3) == 0 ? Way.AT_THE_START : Way.values()[random.nextInt(4)];
    long micros = near.get(random.nextInt(near.size())).wallMicros() - 5L * random.nextInt(3);
    long lag = random.nextBoolean() ? 0 : random.nextLong(5L * steps.size());
    Watch fromNow =
        watch.withLimits(watch.withinMicros(), watch.forMicros(), watch.whileAlive(), micros);
    boolean hasSince = way == Way.REARMED || (way != Way.AT_THE_START && random.nextInt(4) > 0);
    return new Entrance(way, micros, lag, watch, hasSince ? fromNow : watch);
  }

  static WatchSpec spec(Watch watch) {
    return new WatchSpec(watch.name(), watch.condition(), watch.sinceMicros());
  }

  long shippedMicros() {
    return micros - lagMicros;
  }

  @Override
  public String toString() {
    return way + " at " + micros + "-" + lagMicros + ", since " + last.sinceMicros();
  }
}
