package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shows with no search that a recent point follows an old one: a {@link Landmark} lies between
 * them. Keys that rest between holders are the commonest case, and their ends are out of every
 * cache. It keeps the newest landmark, and the one before for those that have yet to hear of that.
 * For readers that are behind it keeps earlier ones too, about as far back as its pages can reach.
 */
public final class Landmarks {
  /**
   * A landmark costs a few hundred nanoseconds for each live process, once in this many records.
   */
  private static final int RECORDS_PER_PROCESS = 256;

  /** That is about what so many questions cost. Until it has missed those, the next is put off. */
  private static final int MISSES_PER_PROCESS = 2;

  private static final int MOST_SPACINGS = 4;

  /** Spreads the search of a landmark's past over several steps. */
  private static final int RECORDS_PER_SEARCHED_PROCESS = 64;

  /** The records between two landmarks take at least this much of the log for each process. */
  private static final int LOG_BYTES_PER_PROCESS = 10 * RECORDS_PER_PROCESS;

  private static final int MOST_EARLIER = 128;

  private final Supplier<Landmark> blank;
  private final RunIndex run;
  private final Frontier frontier;

  /** Those before the two, the oldest first. */
  private final List<Landmark> earlier = new ArrayList<>();

  private long logBytes;
  private Landmark newest;
  private Landmark older;
  private long recordsSinceReview;
  private long recordsOfLastPass;
  private long missesSinceReview;

  // As of the last review.
  private int followers;
  private int followersOfOlder;

  Landmarks(RunIndex run, PageLog log) {
    this.run = run;
    frontier = log.frontier;
    var receives = new Receives(run);
    blank = () -> new Landmark(log, receives);
    newest = blank.get();
    older = blank.get();
  }

  /** The log may take so much. */
  void resize(long bytes) {
    logBytes = bytes;
  }

  /** The fewest records between two landmarks, with so many live processes. */
  static long spacing(int live) {
    return (long) RECORDS_PER_PROCESS * live;
  }

  /** True only if the point follows the target's time, which must be above 0. */
  public boolean show(int from, long time, int target, long least) {
    return newest.isBetween(target, least, from, time)
        || older.isBetween(target, least, from, time)
        || (time <= newest.time() && earlierShow(from, time, target, least));
  }

  /** The target's latest time that one of the last two shows to precede the point, or 0. */
  public long lastBefore(int from, long time, int target) {
    return Math.max(newest.lastBefore(target, from, time), older.lastBefore(target, from, time));
  }

  /** The time of the last one before this time, or 0. */
  long lastTimeBefore(long time) {
    return Stream.concat(earlier.stream(), Stream.of(older))
        .mapToLong(Landmark::time)
        .filter(each -> each < time)
        .max()
        .orElse(0);
  }

  /** So many more questions had to be searched. Shards may race here, since the count is rough. */
  public void noteMisses(int count) {
    missesSinceReview += count;
  }

  /** It asks the last two before the time. Their times mostly rise, and need not. */
  private boolean earlierShow(int from, long time, int target, long least) {
    int before = 0;
    for (int step = Integer.highestOneBit(earlier.size()); step > 0; step /= 2) {
      if (before + step <= earlier.size() && earlier.get(before + step - 1).time() < time) {
        before += step;
      }
    }
    return (before > 0 && earlier.get(before - 1).isBetween(target, least, from, time))
        || (before > 1 && earlier.get(before - 2).isBetween(target, least, from, time));
  }

  /**
   * As {@link ReceiveEncoder.Listener#heard}. Tasks may call this at once, and beside the shards.
   */
  void heard(int timeline, long[] messages, int from, int to) {
    if (newest.mayGainFollower(timeline) && frontier.isDirect(timeline)) {
      newest.extendFuture(timeline, messages, from, to);
    }
  }

  /** A task that goes on with the newest one's past, unless that is done. It only reads the log. */
  List<Runnable> searches() {
    return newest.hasPastToSearch()
        ? List.of(() -> newest.extendPast(1 + recordsOfLastPass / RECORDS_PER_SEARCHED_PROCESS))
        : List.of();
  }

  /**
   * Call once a pass of so many records has been listed.
   *
   * @param sample gives a {@link PackedPoint} word of a recent receive, as a place for the next
   *     landmark; or 0
   */
  void update(long records, LongSupplier sample, int live, int timelines) {
    recordsOfLastPass = records;
    recordsSinceReview += records;
    int spacings = missesSinceReview >= (long) MISSES_PER_PROCESS * live ? 1 : MOST_SPACINGS;
    long heard = recordsSinceReview >= spacings * spacing(live) ? sample.getAsLong() : 0;
    int sender = PackedPoint.timeline(heard);
    long time = heard == 0 ? 0 : Math.min(PackedPoint.time(heard), frontier.known(sender));
    // One in the backlog of a late host would be of no use to those who keep up.
    long least = run.watermark().hasLate() ? newest.time() : 0;
    if (time > least && frontier.isDirect(sender)) {
      recordsSinceReview = 0;
      missesSinceReview = 0;
      int before = followers;
      followers = newest.countFollowers();
      boolean isSpreading = followers > before + before / 8 + 1 && followers < live - live / 8;
      if (!isSpreading) {
        retireNewest(timelines);
        newest.moveTo(sender, time, timelines);
      }
    }
  }

  /** One that few have heard of is worth less than its predecessor. */
  private void retireNewest(int timelines) {
    if (2 * followers >= followersOfOlder) {
      earlier.add(older);
      older = newest;
      long most = Math.min(MOST_EARLIER, logBytes / LOG_BYTES_PER_PROCESS / timelines);
      newest = blank.get();
      while (earlier.size() > most) {
        newest = earlier.remove(0);
      }
      followersOfOlder = followers;
    } else {
      // Otherwise a run that has shrunk would keep its last landmark for ever.
      followersOfOlder /= 2;
    }
    followers = 0;
  }
}
