package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Pager;
import java.util.function.LongSupplier;

/** Counts work, in units of about one record scanned, so that watches take turns with no clock. */
public final class Effort {
  private static final int PAGE_MISS = 300;

  private final Pager pager;
  private final long pageMiss;
  private long spent;
  private long matches;
  private long limit;

  public Effort(Pager pager) {
    this(pager, Thresholds.USUAL);
  }

  /** Even an idle turn may miss a few pages, so a short turn is charged less for them. */
  public Effort(Pager pager, Thresholds thresholds) {
    this.pager = pager;
    pageMiss = PAGE_MISS * thresholds.turnEffort() / Thresholds.USUAL.turnEffort();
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
    return spent + pageMiss * pager.misses();
  }

  public void allow(long units) {
    limit = total() + units;
  }

  /** Gives the work an allowance of its own, however little is left of the turn. */
  public long apart(long units, LongSupplier work) {
    long turnLimit = limit;
    allow(units);
    long result = work.getAsLong();
    limit = turnLimit;
    return result;
  }

  /** For work that the index counts, as bytes read again. */
  void shortenTurn(long units) {
    limit -= units;
  }

  public boolean exhausted() {
    return total() >= limit;
  }
}
