package io.cutwatch.checker.index;

import java.util.List;

/** Tells some of the senders who heard from them in one step. No two have the same sender. */
final class Scatterer implements Runnable {
  private static final int BATCH_RECEIVES = 64;

  /** Neighbouring senders go together, since their windows' fields share cache lines. */
  private static final int NEIGHBOUR_BITS = 5;

  private final Frontier frontier;
  private final int number;
  private final long[] batch = new long[2 * BATCH_RECEIVES];
  private List<Skimmer> skimmers = List.of();
  private int parts;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  Scatterer(Frontier frontier, int number) {
    this.frontier = frontier;
    this.number = number;
  }

  /** {@code count} scatterers, a power of two, are to share these skimmers' receives. */
  void assign(List<Skimmer> finished, int count) {
    skimmers = finished;
    parts = count;
  }

  @Override
  public void run() {
    for (Skimmer skimmer : skimmers) {
      if (parts == 1) {
        frontier.heard(skimmer.receives(), 2 * skimmer.receiveCount());
      } else {
        scatterOwn(skimmer.receives(), 2 * skimmer.receiveCount());
      }
    }
  }

  private void scatterOwn(long[] pairs, int words) {
    for (int next = 0; next < words; ) {
      int size = 0;
      for (; next < words && size < batch.length; next += 2) {
        batch[size] = pairs[next];
        batch[size + 1] = pairs[next + 1];
        // With no branch, which would be mispredicted at each receive that is this one's.
        int other = (Heard.timeline(pairs[next + 1]) >>> NEIGHBOUR_BITS ^ number) & (parts - 1);
        size += 2 & ((other - 1) >> (Integer.SIZE - 1));
      }
      // A run that is large enough to be divided has more windows than fit the cache.
      long sum = 0;
      for (int i = 1; i < size; i += 2) {
        sum += frontier.hearers(Heard.timeline(batch[i])).touch();
      }
      touched = sum;
      frontier.heard(batch, size);
    }
  }
}
