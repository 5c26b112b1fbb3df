package io.cutwatch.checker.index;

/** Some pages, and where each history's receives and events lie in them. */
final class Rows {
  final PageRing ring = new PageRing();
  final RowLists receives = new RowLists(ring, RowLists.PLACE);
  final EventRows events = new EventRows(ring);

  /** Call while no task runs. */
  void makeRoom(int timelines) {
    receives.makeRoom(timelines);
    events.lists.makeRoom(timelines);
  }

  /** Notes that a history's rows start after this state. Call it before it has any. */
  void startAfter(int timeline, long lastReceive, long time, long position, long wall) {
    receives.add(timeline, lastReceive, PageRing.GONE, 0, 0);
    events.startAfter(timeline, time, position, wall);
  }
}
