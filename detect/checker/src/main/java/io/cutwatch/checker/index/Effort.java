package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Pager;
import java.util.function.LongSupplier;

/** Counts work, in units of about one record scanned, so that watches take turns with no clock. */
public final class Effort {
  private static final int PAGE_MISS = 300;

  /** Any allowance lasts for this part of a usual turn, so that a {@link Recall} starves nobody. */
  private static final int LOOKS_PER_TURN = 16;

  private final Pager pager;
  private final Recall recall;
  private final long betweenLooks;
  private final long pageMiss;
  private long spent;
  private long matches;
  private long limit;
  private long nextLook;
  private boolean heedsRecall;

  public Effort(Pager pager) {
    this(pager, Thresholds.USUAL, new Recall());
  }

  /** Even an idle turn may miss a few pages, so a short turn is charged less for them. */
  public Effort(Pager pager, Thresholds thresholds, Recall recall) {
    this.pager = pager;
    this.recall = recall;
    betweenLooks = 1 + thresholds.turnEffort() / LOOKS_PER_TURN;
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

  /** Whether a {@link Recall} cuts the following allowances short. */
  public void heedRecall(boolean heeds) {
    heedsRecall = heeds;
  }

  public void allow(long units) {
    limit = total() + units;
    nextLook = total() + betweenLooks;
  }

  /** Gives the work an allowance of its own, however little is left of the turn. */
  public long apart(long units, LongSupplier work) {
    long turnLimit = limit;
    long turnLook = nextLook;
    allow(units);
    nextLook = Long.MAX_VALUE;
    long result = work.getAsLong();
    limit = turnLimit;
    nextLook = turnLook;
    return result;
  }

  /** For work that the index counts, as bytes read again. */
  void shortenTurn(long units) {
    limit -= units;
  }

  /** It changes only as effort is spent, so a recall is like a smaller allowance. */
  public boolean exhausted() {
    long total = total();
    if (total >= nextLook) {
      nextLook = total + betweenLooks;
      limit = heedsRecall && recall.hasSounded() ? Math.min(limit, total) : limit;
    }
    return total >= limit;
  }
}
