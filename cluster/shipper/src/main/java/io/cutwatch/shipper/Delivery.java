package io.cutwatch.shipper;

/** A stream on its way to one store. Each keeps its own place, so a slow one holds up no other. */
final class Delivery {
  private static final long NOTHING_AWAITED = Long.MAX_VALUE;

  final StoreLink link;

  /** It gets pages only once it has synced all that it was sent, so slow stores get little. */
  boolean onTrial;

  /** Until the store does, it is sent nothing. */
  boolean knowsRun;

  /** When the store was last one of the three that should have the stream. */
  long chosenAtMillis;

  /** The pages before this have been sent or passed over. */
  long sent;

  long held;

  /** The end of the last pages that were really sent. */
  long awaited;

  private long awaitingSinceMillis = NOTHING_AWAITED;

  Delivery(StoreLink link, long nowMillis) {
    this.link = link;
    chosenAtMillis = nowMillis;
  }

  boolean takesPages() {
    return knowsRun && (!onTrial || held >= awaited);
  }

  /** Some pages are due that the store does not hold. */
  void await(long nowMillis) {
    awaitingSinceMillis = Math.min(awaitingSinceMillis, nowMillis);
  }

  void progressed(long nowHeld, long nowMillis) {
    link.progressed(waitMillis(nowMillis), nowMillis);
    held = nowHeld;
    excuse();
  }

  /** Whatever holds up the stream, it is not this store. */
  void excuse() {
    awaitingSinceMillis = NOTHING_AWAITED;
  }

  /** For how long the store has owed pages. Syncing those of other streams is an excuse. */
  long waitMillis(long nowMillis) {
    if (awaitingSinceMillis == NOTHING_AWAITED) {
      return 0;
    }
    return nowMillis
        - (knowsRun ? Math.max(awaitingSinceMillis, link.progressAtMillis()) : awaitingSinceMillis);
  }
}
