package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.function.LongConsumer;

/**
 * The arcs under FOR that may yet be in a ring. Nearly all fall too soon, and are forgotten at
 * once. The others are in a graph from their sweep until they are too old for a ring, and are then
 * kept a little longer in case the sweep goes back.
 */
final class LiveArcs {
  /** The time of its ending event, or {@link #OPEN}. */
  private static final int END = Arcs.COMMON_WORDS;

  // Once it has ended: until when it was seen to hold, and until when it may have.
  private static final int SEEN_WALL = END + 1;
  private static final int MOST_WALL = END + 2;
  private static final int NEXT_ENDED = END + 3;

  /** The arc before it in its vertex's list, for each direction. */
  private static final int BEFORE_AT_END = END + 4;

  static final int WORDS = BEFORE_AT_END + 2;
  static final long OPEN = 0;

  final Graph graph;
  private final Arcs arcs;
  private final ArcLists lists;
  private final Lasting lasting;
  private final HashIndex open;

  // The arcs that have ended, in the order in which that was read.
  private long firstEnded = NULL;
  private long lastEnded = NULL;

  /** Those before this one have left the graph. */
  private long firstInGraph = NULL;

  LiveArcs(Scratch scratch, Arcs arcs, ArcLists lists, Lasting lasting) {
    this.arcs = arcs;
    this.lists = lists;
    this.lasting = lasting;
    graph = new Graph(scratch, arcs, Graph.COMMON_WORDS);
    open = new HashIndex(scratch);
  }

  /** The process's open arc of this key, or NULL. */
  long find(int timeline, Key key) {
    return open.find(
        key.hash(timeline), arc -> arcs.timeline(arc) == timeline && arcs.hasKey(arc, key));
  }

  void raise(Change rise, long number) {
    long arc = arcs.create(rise.timeline(), rise.time(), rise.wall(), number, rise.key());
    arcs.set(arc, END, OPEN);
    lists.append(rise.timeline(), arc);
    open.add(rise.key().hash(rise.timeline()), arc);
  }

  void lower(Change fall) {
    long arc = find(fall.timeline(), fall.key());
    if (arc != NULL) {
      end(arc, fall.key(), fall, fall.wall(), fall.wall());
    }
  }

  /** For a restart or a gap. It looks at no arc that an earlier one has ended. */
  void lowerAll(Change split) {
    Timeline process = split.process();
    for (long arc = lists.last(split.timeline()); arc != NULL; ) {
      long earlier = arcs.get(arc, Arcs.EARLIER);
      if (endTime(arc) == OPEN) {
        long seen = process.lastAliveBefore(split.time());
        end(arc, arcs.key(arc), split, seen, process.endsBy(split.time()));
      } else if (process.breaks().lastSplit(endTime(arc)) == endTime(arc)) {
        return;
      }
      arc = earlier;
    }
  }

  private void end(long arc, Key key, Change change, long seenWall, long mostWall) {
    open.remove(key.hash(change.timeline()), arc);
    if (!graph.has(arc) && !lasting.mayBeLongEnough(arcs.wall(arc), mostWall)) {
      lists.remove(change.timeline(), arc);
      arcs.free(arc);
      return;
    }
    arcs.set(arc, END, change.time());
    arcs.set(arc, SEEN_WALL, seenWall);
    arcs.set(arc, MOST_WALL, mostWall);
    arcs.set(arc, NEXT_ENDED, NULL);
    if (firstEnded == NULL) {
      firstEnded = arc;
    } else {
      arcs.set(lastEnded, NEXT_ENDED, arc);
    }
    lastEnded = arc;
    firstInGraph = firstInGraph == NULL ? arc : firstInGraph;
  }

  long endTime(long arc) {
    return arcs.get(arc, END);
  }

  /** Like the next, it needs that all changes of the arc's process have been taken. */
  long seenWall(long arc) {
    return endTime(arc) == OPEN ? arcs.process(arc).lastAliveWall() : arcs.get(arc, SEEN_WALL);
  }

  /** A process dies at some moment after it was last seen. */
  long mostWall(long arc) {
    Timeline process = arcs.process(arc);
    if (endTime(arc) != OPEN) {
      return arcs.get(arc, MOST_WALL);
    }
    return process.hasEnded()
        ? process.lifeAfter(process.known()).deadByMicros()
        : process.lastAliveWall();
  }

  void enterGraph(long arc, Key[] names) {
    if (!graph.has(arc)) {
      attach(arc, FORWARD, names[0]);
      attach(arc, BACKWARD, names[1]);
    }
  }

  void leaveGraph(long arc) {
    if (graph.has(arc)) {
      Key[] names = arcs.key(arc).parts();
      detach(arc, FORWARD, names[0]);
      detach(arc, BACKWARD, names[1]);
      graph.setEnd(arc, FORWARD, NULL);
    }
  }

  /** Takes out arcs that had surely ended before this time, though perhaps not all. */
  void leaveGraphIfEndedBefore(long wall) {
    for (;
        firstInGraph != NULL && arcs.get(firstInGraph, MOST_WALL) < wall;
        firstInGraph = arcs.get(firstInGraph, NEXT_ENDED)) {
      leaveGraph(firstInGraph);
    }
  }

  /** For a sweep that goes back. A search passes over the arcs that are yet to be swept. */
  void enterAll() {
    firstInGraph = firstEnded;
    for (int timeline = 0; timeline < lists.timelines(); timeline++) {
      for (long arc = lists.last(timeline); arc != NULL; arc = arcs.get(arc, Arcs.EARLIER)) {
        enterGraph(arc, arcs.key(arc).parts());
      }
    }
  }

  private void attach(long arc, int direction, Key name) {
    long vertex = graph.find(name);
    graph.attach(arc, direction, vertex == NULL ? graph.add(name) : vertex);
    setBefore(arc, direction, NULL);
    setBefore(graph.next(arc, direction), direction, arc);
  }

  private void detach(long arc, int direction, Key name) {
    long vertex = graph.end(arc, Graph.opposite(direction));
    long before = arcs.get(arc, BEFORE_AT_END + direction);
    long next = graph.next(arc, direction);
    if (before == NULL) {
      graph.setFirst(vertex, direction, next);
    } else {
      graph.setNext(before, direction, next);
    }
    setBefore(next, direction, before);
    graph.removeIfBare(name, vertex);
  }

  private void setBefore(long arc, int direction, long before) {
    if (arc != NULL) {
      arcs.set(arc, BEFORE_AT_END + direction, before);
    }
  }

  /** Forgets arcs that had surely ended before this time, though perhaps not all. */
  void forgetEndedBefore(long wall) {
    while (firstEnded != NULL && arcs.get(firstEnded, MOST_WALL) < wall) {
      long arc = firstEnded;
      firstEnded = arcs.get(arc, NEXT_ENDED);
      firstInGraph = firstInGraph == arc ? firstEnded : firstInGraph;
      leaveGraph(arc);
      lists.remove(arcs.timeline(arc), arc);
      arcs.free(arc);
    }
  }

  void forEachEnded(LongConsumer action) {
    for (long arc = firstEnded; arc != NULL; arc = arcs.get(arc, NEXT_ENDED)) {
      action.accept(arc);
    }
  }

  void save(Saver out) {
    graph.save(out.put(firstEnded).put(lastEnded).put(firstInGraph));
    open.save(out);
  }

  void load(Loader in) {
    firstEnded = in.nextLong();
    lastEnded = in.nextLong();
    firstInGraph = in.nextLong();
    graph.load(in);
    open.load(in);
  }
}
