package io.cutwatch.oracle;

import java.util.List;
import java.util.Optional;

/** A way to find an instance's earliest match. */
public interface Search {
  /**
   * @param candidates for each process of the instance, the intervals that count, in order
   * @return one of each list, or nothing if there is no match
   */
  Optional<List<Interval>> earliest(List<List<Interval>> candidates, Watch watch);
}
