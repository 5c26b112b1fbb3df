package io.cutwatch.checker.index;

/**
 * Writes rows of one kind into a {@link PageRing}, a <em>page</em> at a time. It notes the entry
 * that each row is to get in its {@link RowLists}, so listing them reads no page again.
 */
final class PageWriter {
  /** A page is ended once it has this much, so that it is still in the cache. */
  private static final int FULL_WORDS = 2 << 10;

  /** The rows of the page that is being written. */
  final Draft draft = new Draft();

  /** For each row that is not listed yet, its timeline and then its entry. */
  private final Draft entries = new Draft();

  private final int stride;

  /** The places in the entries from here on are offsets in the draft. */
  private int placed;

  /** Its entries have the words up to this one. */
  PageWriter(int lastWord) {
    stride = lastWord + 2;
  }

  /** Notes a row of so many receives at this offset of the draft. Returns where its entry lies. */
  int noteRow(int timeline, long time, int offset, int count) {
    int at = entries.extend(stride) + 1;
    long[] words = entries.words;
    words[at - 1] = timeline;
    words[at + RowLists.TIME] = time;
    words[at + RowLists.PLACE] = PageRing.place(0, offset, count);
    return at;
  }

  /** The same for a row of events. */
  void noteRow(int timeline, long time, int offset, long position, long wall) {
    int at = noteRow(timeline, time, offset, 0);
    entries.words[at + RowLists.POSITION] = position;
    entries.words[at + RowLists.WALL] = wall;
  }

  boolean isFull() {
    return draft.size > FULL_WORDS;
  }

  /** Copies the draft to the ring, unless it is empty, and returns the place of its first word. */
  long seal(PageRing ring) {
    long origin = draft.size == 0 ? PageRing.GONE : ring.append(draft.words, 0, draft.size);
    for (; placed < entries.size; placed += stride) {
      entries.words[placed + 1 + RowLists.PLACE] += origin;
    }
    draft.size = 0;
    return origin;
  }

  /** Lists the rows that it has sealed. The lists number the timelines from {@code first}. */
  void listIn(RowLists lists, int first) {
    lists.addAll(entries.words, entries.size, first);
    entries.clear();
    placed = 0;
  }
}
