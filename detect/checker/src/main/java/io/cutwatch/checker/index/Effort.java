package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Scratch;

/** Counts work, in units of about one record scanned, so that watches take turns with no clock. */
public final class Effort {
  private static final int PAGE_MISS = 300;

  private final Scratch scratch;
  private long spent;
  private long limit;

  public Effort(Scratch scratch) {
    this.scratch = scratch;
  }

  public void spend(long units) {
    spent += units;
  }

  public long total() {
    return spent + PAGE_MISS * scratch.misses();
  }

  public void allow(long units) {
    limit = total() + units;
  }

  public boolean exhausted() {
    return total() >= limit;
  }
}
