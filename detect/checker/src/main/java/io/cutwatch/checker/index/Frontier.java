package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** For each history, how far it has been read and how far the others have heard from it. */
public final class Frontier {
  private static final long NOT_BEHIND = 0;

  private final WindowBudget budget;
  private long[] known = {};
  private boolean[] direct = {};
  private ForwardEdges[] forwardEdges = {};
  private ReceiveWindow[] receives = {};

  /** No record before this time refers to the history's unread part. */
  private long[] firstDangling = {};

  /** The timelines that others have heard more from than has been read. */
  private final IntArrayList behind = new IntArrayList();

  Frontier(WindowBudget budget) {
    this.budget = budget;
  }

  void add(int timeline, ReceiveWindow window) {
    if (timeline == known.length) {
      int length = 2 * timeline + 2;
      known = Arrays.copyOf(known, length);
      direct = Arrays.copyOf(direct, length);
      forwardEdges = Arrays.copyOf(forwardEdges, length);
      receives = Arrays.copyOf(receives, length);
      firstDangling = Arrays.copyOf(firstDangling, length);
    }
    forwardEdges[timeline] = new ForwardEdges(budget);
    setReceives(timeline, window);
  }

  void setReceives(int timeline, ReceiveWindow window) {
    receives[timeline] = window;
  }

  /**
   * The timeline's latest receives, with no cache miss on the timeline. They may not reach far
   * back.
   */
  public ReceiveWindow receives(int timeline) {
    return receives[timeline];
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
   * Takes in receives: for each a {@link PackedPoint} word of its receiver, then one of its sender.
   * Call {@link #readThrough} first for all that was read with them, so that few seem to dangle.
   * Threads may call this at once, for different senders.
   */
  void heard(long[] pairs, int words) {
    for (int i = 0; i < words; i += 2) {
      int sender = PackedPoint.timeline(pairs[i + 1]);
      long sentAt = PackedPoint.time(pairs[i + 1]);
      forwardEdges[sender].add(sentAt, pairs[i]);
      if (sentAt > known[sender]
          && (firstDangling[sender] == NOT_BEHIND
              || PackedPoint.time(pairs[i]) < firstDangling[sender])) {
        dangle(sender, PackedPoint.time(pairs[i]));
      }
    }
  }

  private synchronized void dangle(int sender, long at) {
    if (firstDangling[sender] == NOT_BEHIND) {
      behind.addInt(sender);
      firstDangling[sender] = at;
    }
    firstDangling[sender] = Math.min(firstDangling[sender], at);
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

  public ForwardEdges forwardEdges(int timeline) {
    return forwardEdges[timeline];
  }

  /** The latest time of this history that any record read so far refers to. */
  public long lastHeard(int timeline) {
    return forwardEdges[timeline].lastHeard();
  }

  /** A {@link PackedPoint point} that has the {@link #lastHeard} time in its past. */
  public long lastHearer(int timeline) {
    return forwardEdges[timeline].lastHearer();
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
    forwardEdges[timeline].restore(in.nextLong(), in.nextLong());
    long dangling = in.nextLong();
    if (dangling != NOT_BEHIND) {
      dangle(timeline, dangling);
    }
  }
}
