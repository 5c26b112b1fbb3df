package io.cutwatch.checker.index;

/**
 * Shows with no search that a recent point follows an old one: a {@link Landmark} lies between
 * them. Keys that rest between holders are the commonest case, and their ends are out of every
 * cache. It keeps the newest landmark, and the one before for those that have yet to hear of that.
 */
public final class Landmarks {
  /**
   * A landmark costs a few hundred nanoseconds for each live process, once in this many records.
   */
  private static final int RECORDS_PER_PROCESS = 256;

  /** Spreads the search of a landmark's past over several steps. */
  private static final int RECORDS_PER_SEARCHED_PROCESS = 64;

  private final Frontier frontier;
  private Landmark newest;
  private Landmark older;
  private long recordsSinceReview;

  // As of the last review.
  private int followers;
  private int followersOfOlder;

  Landmarks(RunIndex run, Slabs slabs) {
    frontier = slabs.frontier;
    newest = new Landmark(run, slabs);
    older = new Landmark(run, slabs);
  }

  /** The fewest records between two landmarks, with so many live processes. */
  static long spacing(int live) {
    return (long) RECORDS_PER_PROCESS * live;
  }

  /** True only if the point follows the target's time, which must be above 0. */
  public boolean show(int from, long time, int target, long least) {
    return newest.isBetween(target, least, from, time)
        || older.isBetween(target, least, from, time);
  }

  /** Takes one run of a {@link ReceiveBatch}. Thread-safe. */
  void heard(long[] pairs, int from, int to) {
    int timeline = PackedPoint.timeline(pairs[2 * from]);
    if (frontier.isDirect(timeline)) {
      newest.extendFuture(timeline, pairs, from, to);
    }
  }

  /**
   * Call while no decode task runs, once they have read so many records.
   *
   * @param heard a {@link PackedPoint} word of a recent receive, as a place for the next landmark;
   *     or 0
   */
  void update(long records, long heard, int live, int timelines) {
    newest.extendPast(1 + records / RECORDS_PER_SEARCHED_PROCESS);
    recordsSinceReview += records;
    int sender = PackedPoint.timeline(heard);
    long time = heard == 0 ? 0 : Math.min(PackedPoint.time(heard), frontier.known(sender));
    if (recordsSinceReview >= spacing(live) && time > 0 && frontier.isDirect(sender)) {
      recordsSinceReview = 0;
      int before = followers;
      followers = newest.countFollowers();
      boolean isSpreading = followers > before + before / 8 + 1 && followers < live - live / 8;
      if (!isSpreading) {
        retireNewest();
        newest.moveTo(sender, time, timelines);
      }
    }
  }

  /** One that few have heard of is worth less than its predecessor. */
  private void retireNewest() {
    if (2 * followers >= followersOfOlder) {
      Landmark spare = older;
      older = newest;
      newest = spare;
      followersOfOlder = followers;
    } else {
      // Otherwise a run that has shrunk would keep its last landmark for ever.
      followersOfOlder /= 2;
    }
    followers = 0;
  }
}
