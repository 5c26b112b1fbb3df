package io.cutwatch.benchmarks.checker;

import java.util.HashMap;
import java.util.Map;

/** Advances one cut over every record: one for the watch over all, and one for each key. */
final class AdvancingCuts implements Way {
  private final Receives receives;
  private final Cut cut;
  private final Map<Integer, Cut> byKey = new HashMap<>();

  AdvancingCuts(Receives receives) {
    this.receives = receives;
    cut = new Cut(receives);
  }

  @Override
  public void read(int[] lengths) {
    receives.read(lengths);
  }

  @Override
  public boolean follows(int key, int process, int start, int target, int time) {
    // The key's earlier starts do no harm: none follows the end that is asked about.
    Cut starts = byKey.computeIfAbsent(key, any -> new Cut(receives));
    starts.add(process, start);
    return starts.reached(target) >= time;
  }

  @Override
  public void addToCut(int process, int start) {
    cut.add(process, start);
  }

  @Override
  public boolean cutFollows(int target, int time) {
    return cut.reached(target) >= time;
  }
}
