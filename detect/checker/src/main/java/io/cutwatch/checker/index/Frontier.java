package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** For each history, how far it has been read and how far the others have heard from it. */
public final class Frontier {
  private static final long NOT_BEHIND = 0;

  private long[] known = {};
  private boolean[] direct = {};
  private long[] lastHeard = {};
  private long[] lastHearer = {};
  private long[] lastOmitted = {};

  /** No record before this time refers to the history's unread part. */
  private long[] firstDangling = {};

  /** The timelines that others have heard more from than has been read. */
  private final IntArrayList behind = new IntArrayList();

  void add(int timeline) {
    if (timeline == known.length) {
      int length = 2 * timeline + 2;
      known = Arrays.copyOf(known, length);
      direct = Arrays.copyOf(direct, length);
      lastHeard = Arrays.copyOf(lastHeard, length);
      lastHearer = Arrays.copyOf(lastHearer, length);
      lastOmitted = Arrays.copyOf(lastOmitted, length);
      firstDangling = Arrays.copyOf(firstDangling, length);
    }
  }

  void readThrough(int timeline, long time) {
    known[timeline] = time;
  }

  void noteStamps(Timeline timeline) {
    direct[timeline.number()] = timeline.isDirect();
  }

  /** As {@link Timeline#isDirect}, with no cache miss on the timeline. */
  public boolean isDirect(int timeline) {
    return direct[timeline];
  }

  /**
   * Takes in a receive that may be the latest of its sender. Tasks may call this and the next at
   * once, for different senders.
   */
  void heard(int sender, long sentAt, int receiver, long receivedAt) {
    if (sentAt > lastHeard[sender]) {
      lastHeard[sender] = sentAt;
      lastHearer[sender] = PackedPoint.of(receiver, receivedAt);
    }
  }

  /** Call {@link #readThrough} first for all that was read with it, so that few seem to dangle. */
  void noteIfUnread(int sender, long sentAt, long receivedAt) {
    if (sentAt <= known[sender]) {
      return;
    }
    if (firstDangling[sender] == NOT_BEHIND) {
      addBehind(sender);
      firstDangling[sender] = receivedAt;
    }
    firstDangling[sender] = Math.min(firstDangling[sender], receivedAt);
  }

  private synchronized void addBehind(int sender) {
    behind.addInt(sender);
  }

  /** Forgets those that have caught up, and returns the least {@link #wholeThrough} of the rest. */
  long review() {
    long whole = Long.MAX_VALUE;
    for (int i = behind.size() - 1; i >= 0; i--) {
      int timeline = behind.getInt(i);
      if (isBehind(timeline)) {
        firstDangling[timeline] = Math.max(firstDangling[timeline], known[timeline] + 1);
        whole = Math.min(whole, wholeThrough(timeline));
      } else {
        firstDangling[timeline] = NOT_BEHIND;
        behind.fastUnorderedRemove(i);
      }
    }
    return whole;
  }

  public long known(int timeline) {
    return known[timeline];
  }

  /** Indexed by timeline, and maybe longer than there are timelines. Do not change it. */
  long[] allKnown() {
    return known;
  }

  /** Takes in a receive that the sender's rows leave out. */
  void omit(int sender, long sentAt, int receiver, long receivedAt) {
    lastOmitted[sender] = Math.max(lastOmitted[sender], sentAt);
    heard(sender, sentAt, receiver, receivedAt);
    noteIfUnread(sender, sentAt, receivedAt);
  }

  long lastOmitted(int sender) {
    return lastOmitted[sender];
  }

  /** The latest time of this history that any record read so far refers to. */
  public long lastHeard(int timeline) {
    return lastHeard[timeline];
  }

  /** A {@link PackedPoint point} that has the {@link #lastHeard} time in its past. */
  public long lastHearer(int timeline) {
    return lastHearer[timeline];
  }

  public boolean isBehind(int timeline) {
    return lastHeard(timeline) > known(timeline);
  }

  /**
   * Of the histories whose unread part was heard of after this time, how far all have been read.
   */
  public long leastKnownOfThoseHeardAfter(long time) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < behind.size(); i++) {
      int timeline = behind.getInt(i);
      least = known[timeline] < least && lastHeard(timeline) >= time ? known[timeline] : least;
    }
    return least;
  }

  IntArrayList behind() {
    return behind;
  }

  /** For one that is behind: no point up to this time has its unread part in its past. */
  long wholeThrough(int timeline) {
    return firstDangling[timeline] - 1;
  }

  void save(Saver out, int timeline) {
    out.put(lastHeard(timeline)).put(lastHearer(timeline)).put(firstDangling[timeline]);
  }

  void load(Loader in, int timeline) {
    lastHeard[timeline] = in.nextLong();
    lastHearer[timeline] = in.nextLong();
    long dangling = in.nextLong();
    if (dangling != NOT_BEHIND) {
      behind.addInt(timeline);
      firstDangling[timeline] = dangling;
    }
  }
}
