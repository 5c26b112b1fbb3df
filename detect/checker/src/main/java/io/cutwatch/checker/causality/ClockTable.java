package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;
import java.util.Arrays;
import java.util.List;

/**
 * The clocks of a cut's starts, as a {@link ClockSweep} fills them in. Member {@code i}'s start is
 * bit {@code i}, and is <em>open</em> while it lacks an entry.
 */
final class ClockTable {
  private final List<Timeline> members;
  private final int words;
  final long[] open;
  private int openCount;
  private final int[] lacking;

  /** For each member, the starts that have their entry for it. */
  private final long[] found;

  /** By member, then by start: the position, or its complement if the true one may be later. */
  private final long[][] entries;

  /** For each start: anything before this time may be in its past, by way of missing records. */
  private final long[] missingBefore;

  ClockTable(List<Timeline> members, int words) {
    this.members = members;
    this.words = words;
    int count = members.size();
    open = new long[words];
    lacking = new int[count];
    found = new long[count * words];
    entries = new long[count][count];
    missingBefore = new long[count];
    Arrays.fill(lacking, count - 1);
  }

  /** Asks for the entries of this start, all but its own. */
  void open(int start) {
    open[start / Long.SIZE] |= 1L << start;
    found[start * words + start / Long.SIZE] |= 1L << start;
    openCount++;
  }

  boolean hasOpen() {
    return openCount > 0;
  }

  boolean isComplete(int start) {
    return lacking[start] == 0;
  }

  /** Whether an open one of these starts has no entry for the member. */
  boolean lacks(int member, long[] starts) {
    long any = 0;
    for (int w = 0; w < words; w++) {
      any |= starts[w] & open[w] & ~found[member * words + w];
    }
    return any != 0;
  }

  /** For the starts of one word. */
  void noteMissing(int word, long starts, long time) {
    for (long bits = starts; bits != 0; bits &= bits - 1) {
      int start = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      missingBefore[start] = Math.max(missingBefore[start], time);
    }
  }

  void enter(int member, long time, long[] starts) {
    for (int w = 0; w < words; w++) {
      enter(member, time, w, starts[w]);
    }
  }

  /**
   * Those of these starts, of one word, that have no entry for the member follow it up to this
   * time. Missing records after that time must have been noted.
   */
  void enter(int member, long time, int word, long starts) {
    long bits = starts & open[word] & ~found[member * words + word];
    if (bits == 0) {
      return;
    }
    found[member * words + word] |= bits;
    Timeline timeline = members.get(member);
    long position = timeline.positionAt(time);
    boolean inGap = time > 0 && timeline.breaks().lastMissing(time) == time;
    long nextEvent = 0;
    for (; bits != 0; bits &= bits - 1) {
      int start = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      boolean unsure = inGap;
      if (missingBefore[start] > time + 1) {
        nextEvent = nextEvent == 0 ? timeline.timeAfter(position) : nextEvent;
        unsure |= missingBefore[start] > nextEvent;
      }
      entries[member][start] = unsure ? ~position : position;
      if (--lacking[start] == 0) {
        open[word] &= ~(1L << start);
        openCount--;
      }
    }
  }

  long position(int start, int member) {
    long entry = entries[member][start];
    return entry < 0 ? ~entry : entry;
  }

  boolean mayBeLater(int start, int member) {
    return entries[member][start] < 0;
  }
}
