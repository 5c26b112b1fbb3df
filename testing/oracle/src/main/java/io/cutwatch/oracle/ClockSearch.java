package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Drops any first interval that precedes another, by full vector clocks, until none does. */
public record ClockSearch(Execution execution) implements Search {
  @Override
  public Optional<List<Interval>> earliest(List<List<Interval>> candidates, Watch watch) {
    int[] next = new int[candidates.size()];
    while (true) {
      List<Interval> heads = new ArrayList<>();
      for (int i = 0; i < next.length; i++) {
        if (next[i] == candidates.get(i).size()) {
          return Optional.empty();
        }
        heads.add(candidates.get(i).get(next[i]));
      }
      boolean dropped = false;
      for (int i = 0; i < next.length; i++) {
        Interval head = heads.get(i);
        if (head.endsTooSoonIn(heads, watch)
            || heads.stream().anyMatch(other -> execution.precedes(head, other, watch))) {
          next[i]++;
          dropped = true;
        }
      }
      if (!dropped) {
        return Optional.of(heads);
      }
    }
  }
}
