package io.cutwatch.verify;

import java.util.function.LongFunction;
import org.agrona.collections.Long2ObjectHashMap;

/** The histories that one call of the {@link Verifier} has open, within a limit on their heap. */
final class OpenHistories implements LongFunction<Moments> {
  private final Long2ObjectHashMap<Moments> opened = new Long2ObjectHashMap<>();
  private final StoredRun run;
  private final long maxHeapBytes;
  private int nextWeighing;

  OpenHistories(StoredRun run, long maxHeapBytes) {
    this.run = run;
    this.maxHeapBytes = maxHeapBytes;
  }

  @Override
  public Moments apply(long history) {
    Moments open = opened.get(history);
    if (open != null) {
      return open;
    }
    if (opened.size() >= nextWeighing) {
      if (opened.values().stream().mapToLong(Moments::heapBytes).sum() > maxHeapBytes) {
        throw Objection.unproven(
            "rechecking it takes over " + (maxHeapBytes >> 20) + " MiB of heap");
      }
      nextWeighing = opened.size() + opened.size() / 8 + 1;
    }
    open = new Moments(new HistoryBytes(run, history), run.lengths().size());
    opened.put(history, open);
    return open;
  }
}
