package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;

/** For each history, how far it has been read and how far the others have heard from it. */
public final class Frontier {
  private static final int KNOWN = 0;
  private static final int LAST_HEARD = 1;
  private static final int LAST_HEARER = 2;

  /**
   * No record before some time refers to a history's unread part. This is how far that time is from
   * {@link Long#MAX_VALUE}, so it is 0 unless the history is behind.
   */
  private static final int DANGLING = 3;

  private static final int WORDS = 4;

  /** One array, since every receive that is read touches its sender's words. */
  private long[] words = {};

  void ensure(int timelines) {
    if (WORDS * timelines > words.length) {
      words = Arrays.copyOf(words, 2 * WORDS * timelines);
    }
  }

  /** Takes in a block's receives, from this one on. */
  void heard(Block block, int from, int receiver) {
    for (int i = from; i < block.heardCount(); i++) {
      heard(Heard.timeline(block.heard(i)), Heard.time(block.heard(i)), receiver, block.heardAt(i));
    }
  }

  /** With masks for branches, since either comparison goes both ways at random. */
  void heard(int sender, long sentAt, int receiver, long at) {
    int row = WORDS * sender;
    long dangling = (Long.MAX_VALUE - at) & exceeds(sentAt, words[row + KNOWN]);
    replace(row + DANGLING, dangling, exceeds(dangling, words[row + DANGLING]));
    long isLatest = exceeds(sentAt, words[row + LAST_HEARD]);
    replace(row + LAST_HEARD, sentAt, isLatest);
    replace(row + LAST_HEARER, Heard.of(receiver, at), isLatest);
  }

  private static long exceeds(long one, long other) {
    return (other - one) >> (Long.SIZE - 1);
  }

  private void replace(int index, long value, long mask) {
    words[index] ^= (words[index] ^ value) & mask;
  }

  void readThrough(int timeline, long time) {
    int row = WORDS * timeline;
    words[row + KNOWN] = time;
    words[row + DANGLING] =
        isBehind(timeline) ? Math.min(words[row + DANGLING], Long.MAX_VALUE - time - 1) : 0;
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
    return isBehind(timeline)
        ? Long.MAX_VALUE - words[WORDS * timeline + DANGLING] - 1
        : Long.MAX_VALUE;
  }

  void save(Saver out) {
    out.put(words, words.length);
  }

  void load(Loader in) {
    words = in.nextLongs();
  }
}
