package io.cutwatch.checker.index;

/**
 * Some new records of some histories, encoded once and never changed. It names histories and flags
 * by the run's numbers, has nothing of a history that took no part, and refers to nothing outside
 * its own words, so those can be copied anywhere as they are. See journal/one-log.md.
 *
 * <pre>
 * header:    where each section ends, and how many receives and events it has
 * receives:  {@link ReceiveRow}s, each history's in their order
 * events:    {@link EventRow}s, likewise
 * changes:   the {@link ChangeList}: the same events, by flag and bucket of keys
 * rare:      {@link RareRecords}: all that concerns a history as a whole
 * progress:  the {@link Progress} of each history that was read
 * tally:     each change's flag by its history's own number, for the {@link DeclaredFlags}
 * blocks:    {@link BlockStarts}, some with a summary
 * </pre>
 *
 * The sections from the rare records on are its <em>news</em>, which the index takes only once.
 */
final class Page {
  static final int RECEIVES = 0;
  static final int EVENTS = 1;
  static final int CHANGES = 2;
  static final int RARE = 3;
  static final int PROGRESS = 4;
  static final int TALLY = 5;
  static final int BLOCKS = 6;
  static final int SECTIONS = 7;
  private static final int RECORDS = SECTIONS;
  static final int HEADER_WORDS = RECORDS + 1;

  /** One is ended once it has this much, so it is still in the cache when it is taken in. */
  static final int FULL_WORDS = 3 << 10;

  final long[] words;
  private final int start;

  /** The {@link PageRing place} of the array's first word, if it is in a ring. */
  private final long origin;

  Page(long[] words, int start, long origin) {
    this.words = words;
    this.start = start;
    this.origin = origin;
  }

  /** For a draft that began with room for the header. */
  static void endSection(Draft draft, int section) {
    draft.words[section] = draft.size;
  }

  /** The page is good until the draft changes. */
  static Page of(Draft draft, int records) {
    draft.words[RECORDS] = records;
    return new Page(draft.words, 0, PageRing.GONE);
  }

  /** The copy lacks the news. */
  Page copyTo(PageRing ring) {
    long place = ring.append(words, start, end(CHANGES) - start);
    int offset = PageRing.offset(place);
    return new Page(ring.frame(place), offset, PageRing.place(place, -offset, 0));
  }

  int start(int section) {
    return section == RECEIVES ? start + HEADER_WORDS : end(section - 1);
  }

  int end(int section) {
    return start + (int) words[start + section];
  }

  /** How many receives and events it has. */
  int records() {
    return (int) words[start + RECORDS];
  }

  /** Of what lies at this index of its words. */
  long place(int at, int count) {
    return PageRing.place(origin, at, count);
  }
}
