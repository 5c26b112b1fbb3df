package io.cutwatch.checker.index;

/**
 * A page's events, sorted by flag and then by bucket of keys. Those that change no flag are under
 * {@link FlagNames#NONE}. A <em>run</em> has one flag and bucket, and each process's events in
 * their order.
 *
 * <pre>
 * run:    flag and bucket, the words of its keys' texts, how many entries; the latest time;
 *         then the entries
 * entry:  the timeline, a {@link #print} of the key, how far before the entry its event lies
 * </pre>
 */
final class ChangeList {
  private static final int LATEST_TIME = 1;
  private static final int HEADER_WORDS = 2;

  private final Page page;
  private int at;

  /** Starts at the page's first run. */
  ChangeList(Page page) {
    this.page = page;
    at = page.start(Page.CHANGES);
  }

  /** Adds the list to a draft that has the events from this offset on. */
  static void write(EventSection events, int eventsStart, RadixSort sort, Draft draft) {
    long[] keys = new long[events.count()];
    int[] routes = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      EventRow event = events.event(i);
      routes[i] = event.route();
      keys[i] = (long) event.flag() * ChangeLogs.BUCKETS + routes[i] % ChangeLogs.BUCKETS;
    }
    sort.reset(keys.length);
    sort.sortBy(keys);
    for (int next = 0; next < keys.length; ) {
      long key = keys[sort.indexAt(next)];
      int header = draft.extend(HEADER_WORDS);
      int first = next;
      int end = Math.min(keys.length, first + PageRing.MAX_COUNT);
      long latest = 0;
      long textWords = 0;
      for (; next < end && keys[sort.indexAt(next)] == key; next++) {
        int index = sort.indexAt(next);
        int distance = draft.size - eventsStart - events.offset(index);
        long print = print(routes[index]);
        draft.add(EventRow.header(events.timeline(index)) | print << Character.SIZE | distance);
        EventRow event = events.event(index);
        latest = Math.max(latest, event.time());
        textWords += event.textWords();
      }
      draft.words[header] = key << Integer.SIZE | textWords << Byte.SIZE | (next - first);
      draft.words[header + LATEST_TIME] = latest;
    }
  }

  /** The bits of a {@link Key#route} that best tell keys of one bucket apart. */
  static int print(int route) {
    return (char) (route / ChangeLogs.BUCKETS);
  }

  static int timelineAt(long[] words, int entry) {
    return EventRow.timeline(words[entry]);
  }

  /** Only its getters are of use. */
  static EventRow eventAt(long[] words, int entry) {
    return new EventRow(words, entry - (char) words[entry], entry);
  }

  boolean hasRun() {
    return at < page.end(Page.CHANGES);
  }

  void nextRun() {
    at = entry(count());
  }

  private int key() {
    return (int) (page.words[at] >>> Integer.SIZE);
  }

  int flag() {
    return key() / ChangeLogs.BUCKETS;
  }

  int bucket() {
    return key() % ChangeLogs.BUCKETS;
  }

  int count() {
    return (int) page.words[at] & PageRing.MAX_COUNT;
  }

  long latestTime() {
    return page.words[at + LATEST_TIME];
  }

  int textWords() {
    return (int) page.words[at] >>> Byte.SIZE;
  }

  private int entry(int index) {
    return at + HEADER_WORDS + index;
  }

  /** Of so many of the run's entries, from this one on. */
  long place(int index, int count) {
    return page.place(entry(index), count);
  }

  int timeline(int index) {
    return timelineAt(page.words, entry(index));
  }

  int printOf(int index) {
    return (int) page.words[entry(index)] >>> Character.SIZE;
  }

  EventRow event(int index) {
    return eventAt(page.words, entry(index));
  }
}
