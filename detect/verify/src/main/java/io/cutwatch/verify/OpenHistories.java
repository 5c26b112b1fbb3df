package io.cutwatch.verify;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;

/** The histories that one call of the {@link Verifier} has open, within a limit on their heap. */
final class OpenHistories implements LongFunction<Moments> {
  private final Map<Long, Moments> opened = new HashMap<>();
  private final StoredRun run;
  private final long maxHeapBytes;
  private int nextWeighing;

  OpenHistories(StoredRun run, long maxHeapBytes) {
    this.run = run;
    this.maxHeapBytes = maxHeapBytes;
  }

  @Override
  public Moments apply(long history) {
    if (!opened.containsKey(history) && opened.size() >= nextWeighing) {
      if (opened.values().stream().mapToLong(Moments::heapBytes).sum() > maxHeapBytes) {
        throw Objection.unproven(
            "rechecking it takes over " + (maxHeapBytes >> 20) + " MiB of heap");
      }
      nextWeighing = opened.size() + opened.size() / 8 + 1;
    }
    return opened.computeIfAbsent(
        history, id -> new Moments(new HistoryBytes(run, id), run.lengths().size()));
  }
}
