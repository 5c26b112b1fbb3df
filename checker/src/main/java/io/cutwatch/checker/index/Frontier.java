package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;

/** For each history, how far it has been read and how far the others have heard from it. */
public final class Frontier {
  private long[] known = {};
  private long[] lastHeard = {};

  /** While a history is behind: no record before this time refers to its unread part. */
  private long[] firstDangling = {};

  void ensure(int timelines) {
    if (timelines > known.length) {
      known = Arrays.copyOf(known, 2 * timelines);
      lastHeard = Arrays.copyOf(lastHeard, known.length);
      firstDangling = Arrays.copyOf(firstDangling, known.length);
    }
  }

  void heard(int sender, long sentAt, long at) {
    if (sentAt > known[sender]) {
      firstDangling[sender] = isBehind(sender) ? Math.min(firstDangling[sender], at) : at;
    }
    if (sentAt > lastHeard[sender]) {
      lastHeard[sender] = sentAt;
    }
  }

  void readThrough(int timeline, long time) {
    known[timeline] = time;
    firstDangling[timeline] = Math.max(firstDangling[timeline], time + 1);
  }

  /** The latest time of this history that any record read so far refers to. */
  public long lastHeard(int timeline) {
    return lastHeard[timeline];
  }

  public boolean isBehind(int timeline) {
    return lastHeard[timeline] > known[timeline];
  }

  /** No point up to this time has an unread part of this history in its past. */
  long wholeThrough(int timeline) {
    return isBehind(timeline) ? firstDangling[timeline] - 1 : Long.MAX_VALUE;
  }

  void save(Saver out) {
    out.put(known, known.length).put(lastHeard, known.length).put(firstDangling, known.length);
  }

  void load(Loader in) {
    known = in.nextLongs();
    lastHeard = in.nextLongs();
    firstDangling = in.nextLongs();
  }
}
