package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The pieces of one pass's pages, in a list for each timeline. Decoding them in that order writes
 * the directories as a stream, gives each history few rows, and meets each timeline once.
 */
final class PiecesByTimeline {
  /** What follows the last piece of a timeline. */
  static final int END = -1;

  private final BitSet timelines = new BitSet();
  private List<QueuedPage> pages = List.of();
  private int[] firstOfTimeline = {};

  /** For each piece: its page, its index there, and its timeline's next piece. */
  private int[] links = {};

  void sort(List<QueuedPage> taken, int timelineCount) {
    pages = taken;
    if (timelineCount > firstOfTimeline.length) {
      firstOfTimeline = new int[2 * timelineCount];
    }
    int end = 0;
    for (int page = taken.size() - 1; page >= 0; page--) {
      int[] numbers = taken.get(page).timelines();
      if (end + 3 * numbers.length > links.length) {
        links = Arrays.copyOf(links, 2 * end + 3 * numbers.length);
      }
      for (int index = numbers.length - 1; index >= 0; index--, end += 3) {
        int timeline = numbers[index];
        links[end] = page;
        links[end + 1] = index;
        links[end + 2] = timelines.get(timeline) ? firstOfTimeline[timeline] : END;
        firstOfTimeline[timeline] = end;
        timelines.set(timeline);
      }
    }
  }

  void clear() {
    pages = List.of();
    timelines.clear();
  }

  /** The first timeline from this one on that has a piece, or {@link #END}. */
  int nextTimeline(int from) {
    return timelines.nextSetBit(from);
  }

  int first(int timeline) {
    return firstOfTimeline[timeline];
  }

  int next(int piece) {
    return links[piece + 2];
  }

  QueuedPage page(int piece) {
    return pages.get(links[piece]);
  }

  int indexInPage(int piece) {
    return links[piece + 1];
  }
}
