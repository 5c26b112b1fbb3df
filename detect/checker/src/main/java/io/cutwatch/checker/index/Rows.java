package io.cutwatch.checker.index;

/** Some pages, and where each history's receives and events lie in them. */
final class Rows {
  final PageRing ring = new PageRing();
  final RowLists receives = new RowLists(ring, RowLists.PLACE);
  final EventRows events = new EventRows(ring);

  /** It has the timelines from this one on, and numbers them from 0. */
  private final int first;

  Rows(int first) {
    this.first = first;
  }

  /** Call while no task runs. */
  void makeRoom(int timelines) {
    receives.makeRoom(timelines);
    events.lists.makeRoom(timelines);
  }

  /** Lists the rows of a page in its ring. Tasks may call this at once, for different timelines. */
  void list(Page page) {
    addReceives(page, receives, first);
    events.add(page, first);
  }

  static void addReceives(Page page, RowLists lists, int first) {
    int[] timelines = new int[RowLists.BATCH];
    for (int at = page.start(Page.RECEIVES), end = page.end(Page.RECEIVES); at < end; ) {
      int count = 0;
      for (int next = at; next < end && count < timelines.length; ) {
        var row = new ReceiveRow(page.words, next);
        timelines[count++] = row.timeline() - first;
        next = row.end();
      }
      lists.touch(timelines, count);
      for (int i = 0; i < count; i++) {
        var row = new ReceiveRow(page.words, at);
        lists.add(timelines[i], row.latestTime(), page.place(at, row.count()), 0, 0);
        at = row.end();
      }
    }
  }

  /** Notes that a history's rows start after this state. Call it before it has any. */
  void startAfter(int timeline, long lastReceive, long time, long position, long wall) {
    receives.add(timeline, lastReceive, PageRing.GONE, 0, 0);
    events.startAfter(timeline, time, position, wall);
  }
}
