package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Pager;

/** Counts work, in units of about one record scanned, so that watches take turns with no clock. */
public final class Effort {
  private static final int PAGE_MISS = 300;

  private final Pager pager;
  private long spent;
  private long matches;
  private long limit;

  public Effort(Pager pager) {
    this.pager = pager;
  }

  public void spend(long units) {
    spent += units;
  }

  /** A match has been reported, or left to another checker. */
  public void countMatch() {
    matches++;
  }

  public long matches() {
    return matches;
  }

  public long total() {
    return spent + PAGE_MISS * pager.misses();
  }

  public void allow(long units) {
    limit = total() + units;
  }

  /** For work that the index counts, as bytes read again. */
  void shortenTurn(long units) {
    limit -= units;
  }

  public boolean exhausted() {
    return total() >= limit;
  }
}
