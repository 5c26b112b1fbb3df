package io.cutwatch.agent.tcp;

/**
 * Tells which writes must have a stamp whatever the budget: the first on each connection after a
 * flag has changed, here or up to {@link #HOPS} processes away. Stamps themselves cannot tell,
 * since two processes that answer each other raise each other's clocks for ever.
 */
public final class News {
  static final int HOPS = 8;

  /** For each number of hops still to go, the edition that last had such news. */
  private final long[] lastWithHops = new long[HOPS + 1];

  private volatile long edition;

  public void flagChanged() {
    add(HOPS);
  }

  void add(int hops) {
    if (hops > 0) {
      synchronized (this) {
        lastWithHops[hops] = edition + 1;
        edition = lastWithHops[hops];
      }
    }
  }

  long edition() {
    return edition;
  }

  /** How far the news that came after this edition has still to go. */
  synchronized int hopsSince(long told) {
    int hops = HOPS;
    while (hops > 0 && lastWithHops[hops] <= told) {
      hops--;
    }
    return hops;
  }
}
