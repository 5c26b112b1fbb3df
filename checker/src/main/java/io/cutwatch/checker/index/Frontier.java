package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;

/** For each history, how far it has been read and how far the others have heard from it. */
public final class Frontier {
  private static final int KNOWN = 0;
  private static final int LAST_HEARD = 1;
  private static final int LAST_HEARER = 2;

  /** While a history is behind: no record before this time refers to its unread part. */
  private static final int FIRST_DANGLING = 3;

  private static final int WORDS = 4;

  /** One array, since every receive that is read touches its sender's words. */
  private long[] words = {};

  void ensure(int timelines) {
    if (WORDS * timelines > words.length) {
      words = Arrays.copyOf(words, 2 * WORDS * timelines);
    }
  }

  void heard(int sender, long sentAt, int receiver, long at) {
    int row = WORDS * sender;
    if (sentAt > words[row + KNOWN]) {
      long first = isBehind(sender) ? words[row + FIRST_DANGLING] : at;
      words[row + FIRST_DANGLING] = Math.min(first, at);
    }
    if (sentAt > words[row + LAST_HEARD]) {
      words[row + LAST_HEARD] = sentAt;
      words[row + LAST_HEARER] = Heard.of(receiver, at);
    }
  }

  void readThrough(int timeline, long time) {
    int row = WORDS * timeline;
    words[row + KNOWN] = time;
    words[row + FIRST_DANGLING] = Math.max(words[row + FIRST_DANGLING], time + 1);
  }

  public long known(int timeline) {
    return words[WORDS * timeline + KNOWN];
  }

  /** The latest time of this history that any record read so far refers to. */
  public long lastHeard(int timeline) {
    return words[WORDS * timeline + LAST_HEARD];
  }

  /** A {@link Heard point} that has the {@link #lastHeard} time in its past. */
  public long lastHearer(int timeline) {
    return words[WORDS * timeline + LAST_HEARER];
  }

  public boolean isBehind(int timeline) {
    return lastHeard(timeline) > known(timeline);
  }

  /** No point up to this time has an unread part of this history in its past. */
  long wholeThrough(int timeline) {
    return isBehind(timeline) ? words[WORDS * timeline + FIRST_DANGLING] - 1 : Long.MAX_VALUE;
  }

  void save(Saver out) {
    out.put(words, words.length);
  }

  void load(Loader in) {
    words = in.nextLongs();
  }
}
