package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/** All that can be reached from one end of a new arc, going on in the direction that led there. */
final class Reach {
  private static final int ARC_EFFORT = 8;

  /** Which arcs a search may take. */
  interface Filter {
    boolean admits(long arc, int direction);
  }

  final int direction;
  final LongArrayList vertices = new LongArrayList();
  final LongArrayList arcs = new LongArrayList();
  private final Graph graph;
  private final LongHashSet seen = new LongHashSet();

  /** The search does not go on from this vertex. */
  private final long barrier;

  private int expanded;
  private long nextArc = NULL;

  private Reach(Graph graph, int direction, long from, long barrier) {
    this.graph = graph;
    this.direction = direction;
    this.barrier = barrier;
    seen.add(from);
    vertices.addLong(from);
  }

  /**
   * Searches from both ends by turns, and returns the side that is done first. So it costs what the
   * smaller side does, and either side has every path from the head to the tail.
   *
   * @param stopsAtEnds whether the filter admits no arc that leads on from the other end
   */
  static Reach smaller(
      Graph graph, long tail, long head, Filter filter, boolean stopsAtEnds, Effort effort) {
    var side = new Reach(graph, BACKWARD, tail, stopsAtEnds ? head : NULL);
    var other = new Reach(graph, FORWARD, head, stopsAtEnds ? tail : NULL);
    while (side.advance(filter)) {
      effort.spend(ARC_EFFORT);
      Reach waiting = other;
      other = side;
      side = waiting;
    }
    return side;
  }

  boolean has(long vertex) {
    return seen.contains(vertex);
  }

  private boolean advance(Filter filter) {
    while (nextArc == NULL) {
      if (expanded == vertices.size()) {
        return false;
      }
      long vertex = vertices.getLong(expanded++);
      nextArc = vertex == barrier ? NULL : graph.first(vertex, direction);
    }
    long arc = nextArc;
    nextArc = graph.next(arc, direction);
    if (filter.admits(arc, direction)) {
      arcs.addLong(arc);
      if (seen.add(graph.end(arc, direction))) {
        vertices.addLong(graph.end(arc, direction));
      }
    }
    return true;
  }
}
