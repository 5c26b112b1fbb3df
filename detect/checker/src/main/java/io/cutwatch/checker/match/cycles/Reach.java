package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import java.util.function.LongPredicate;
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
  private final Filter filter;
  private final LongPredicate isBarrier;
  private final Effort effort;

  private int expanded;
  private long nextArc = NULL;

  /** It goes on from no barrier, unless it starts at one. */
  Reach(
      Graph graph,
      long from,
      int direction,
      Filter filter,
      LongPredicate isBarrier,
      Effort effort) {
    this.graph = graph;
    this.direction = direction;
    this.filter = filter;
    this.isBarrier = isBarrier;
    this.effort = effort;
    seen.add(from);
    vertices.addLong(from);
  }

  /**
   * Searches from both ends by turns, and returns the side that is done first. So it costs what the
   * smaller side does, and either side has every path from the head to the tail that passes no
   * barrier.
   */
  static Reach smaller(
      Graph graph, long tail, long head, Filter filter, LongPredicate isBarrier, Effort effort) {
    var side = new Reach(graph, tail, BACKWARD, filter, isBarrier, effort);
    var other = new Reach(graph, head, FORWARD, filter, isBarrier, effort);
    while (side.advance()) {
      Reach waiting = other;
      other = side;
      side = waiting;
    }
    return side;
  }

  /** Returns whether so many steps were enough. */
  boolean finishWithin(long steps) {
    for (long left = steps; left >= 0; left--) {
      if (!advance()) {
        return true;
      }
    }
    return false;
  }

  boolean has(long vertex) {
    return seen.contains(vertex);
  }

  private boolean advance() {
    while (nextArc == NULL) {
      if (expanded == vertices.size()) {
        return false;
      }
      long vertex = vertices.getLong(expanded++);
      nextArc = expanded > 1 && isBarrier.test(vertex) ? NULL : graph.first(vertex, direction);
    }
    effort.spend(ARC_EFFORT);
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
