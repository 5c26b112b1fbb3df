package io.cutwatch.checker.index;

import org.agrona.collections.IntArrayList;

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
  private int followersAtReview;
  private int moves;

  Landmarks(Frontier frontier) {
    this.frontier = frontier;
    newest = new Landmark(frontier);
    older = new Landmark(frontier);
  }

  /** True only if the point follows the target's time, which must be above 0. */
  public boolean show(int from, long time, int target, long least) {
    return newest.isBetween(target, least, from, time)
        || older.isBetween(target, least, from, time);
  }

  /** Call when so many records have been read, of these timelines. */
  void update(IntArrayList grown, long records, int live, int timelines) {
    newest.extendPast(1 + records / RECORDS_PER_SEARCHED_PROCESS);
    for (int i = 0; i < grown.size(); i++) {
      newest.extendFuture(grown.getInt(i));
    }
    recordsSinceReview += records;
    if (recordsSinceReview >= (long) RECORDS_PER_PROCESS * live && !grown.isEmpty()) {
      recordsSinceReview = 0;
      int before = followersAtReview;
      followersAtReview = newest.followers();
      boolean isSpreading = followersAtReview > before + before / 8 + 1;
      if (!isSpreading || followersAtReview >= live - live / 8) {
        moveOn(
            frontier.receives(grown.getInt(Math.floorMod(Hashes.mix(moves++), grown.size()))),
            timelines);
      }
    }
  }

  /** Takes the sending of this window's last message, since busy senders spread word fastest. */
  private void moveOn(ReceiveWindow receives, int timelines) {
    long heard = receives.heard(receives.end() - 1);
    int sender = Heard.timeline(heard);
    long time = Math.min(Heard.time(heard), frontier.known(sender));
    if (receives.end() - 1 > receives.first() && time > 0 && frontier.isDirect(sender)) {
      // One that few have heard of is worth less than its predecessor.
      if (2 * newest.followers() >= older.followers()) {
        Landmark spare = older;
        older = newest;
        newest = spare;
      }
      newest.moveTo(sender, time, timelines);
      followersAtReview = 0;
    }
  }
}
