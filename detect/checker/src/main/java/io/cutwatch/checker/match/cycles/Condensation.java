package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A graph that only grows. Each strongly connected component is merged into one vertex, and the
 * vertices are kept in a topological order. An arc that agrees with the order needs no search, and
 * any other looks only between its two ends.
 */
final class Condensation {
  /** The vertex that it was merged into, or NULL, or {@link #HAS_RING}. */
  private static final int MERGED = Graph.COMMON_WORDS;

  /** At least how many arcs it has. The heaviest vertex of a component takes the others' arcs. */
  private static final int WEIGHT = MERGED + 1;

  private static final int ORDER = WEIGHT + 1;

  private static final long HAS_RING = -1;

  /** A repeated arc is sought among so many at each of its ends, and then by its hash. */
  private static final int FEW_ARCS = 4;

  final Graph graph;
  private final Scratch scratch;
  private final Effort effort;
  private final Arcs arcs;

  private final VertexOrder order;

  /** The arcs that came when both their ends had many. */
  private final HashIndex crowded;

  private final int fewArcs;

  /** The heaviest vertex that has a ring, or NULL. Searches stop there, if they can. */
  private long hub = NULL;

  Condensation(Shard shard, Arcs arcs) {
    scratch = shard.scratch();
    effort = shard.effort();
    this.arcs = arcs;
    graph = new Graph(scratch, arcs, ORDER + VertexOrder.WORDS);
    order = new VertexOrder(shard, ORDER);
    crowded = new HashIndex(scratch);
    fewArcs = shard.run().thresholds().cap(FEW_ARCS);
  }

  /** Takes the arc over. Returns a shortest ring if it closes the first of its component. */
  long[] add(long arc, Key[] names) {
    long tail = vertexOf(names[0], BACKWARD);
    long head = vertexOf(names[1], FORWARD);
    if (tail == head && !hasRing(tail)) {
      scratch.set(tail + MERGED, HAS_RING);
      return new long[] {arc};
    }
    if (tail == head || !isNew(arc, tail, head)) {
      arcs.free(arc);
      return RingFinder.NO_RING;
    }
    graph.setEnd(arc, BACKWARD, tail);
    graph.setEnd(arc, FORWARD, head);
    if (order.label(tail) > order.label(head)) {
      Reach reach = searchBetween(tail, head, hub);
      if (hub != tail && hub != head && reach.has(hub)) {
        if (mergesWithHub(arc, reach.direction)) {
          return add(arc, names);
        }
        reach = searchBetween(tail, head, NULL);
      }
      if (reach.has(tail) && reach.has(head)) {
        return close(arc, reach);
      }
      moveBeyond(graph.end(arc, Graph.opposite(reach.direction)), reach.vertices, reach.direction);
    }
    attach(arc, FORWARD, tail);
    attach(arc, BACKWARD, head);
    return RingFinder.NO_RING;
  }

  /** A new one goes to the end of the order at which this arc agrees with it. */
  private long vertexOf(Key name, int direction) {
    long vertex = graph.find(name);
    if (vertex == NULL) {
      vertex = graph.add(name);
      order.addOutermost(vertex, direction);
    }
    while (scratch.get(vertex + MERGED) > NULL) {
      vertex = scratch.get(vertex + MERGED);
    }
    return vertex;
  }

  private boolean hasRing(long vertex) {
    return scratch.get(vertex + MERGED) == HAS_RING;
  }

  /** It takes a repeat for new at most once, which does no harm. */
  private boolean isNew(long arc, long tail, long head) {
    long out = graph.first(tail, FORWARD);
    long in = graph.first(head, BACKWARD);
    for (int left = fewArcs; out != NULL && in != NULL; left--) {
      if (graph.end(out, FORWARD) == head || graph.end(in, BACKWARD) == tail) {
        return false;
      }
      if (left == 1) {
        return isNewInACrowd(arc, tail, head);
      }
      out = graph.next(out, FORWARD);
      in = graph.next(in, BACKWARD);
    }
    return true;
  }

  private boolean isNewInACrowd(long arc, long tail, long head) {
    long hash = Hashes.mix(Hashes.mix(tail) + head);
    LongPredicate isAlike =
        other -> graph.end(other, BACKWARD) == tail && graph.end(other, FORWARD) == head;
    if (crowded.find(hash, isAlike) != NULL) {
      return false;
    }
    crowded.add(hash, arc);
    return true;
  }

  private void attach(long arc, int direction, long vertex) {
    graph.attach(arc, direction, vertex);
    scratch.set(vertex + WEIGHT, weight(vertex) + 1);
  }

  /**
   * For an arc that leads to the hub in this direction. If it does in the other too, it closes a
   * ring through the hub. That other side is then merged, as if the arc had an end at the hub.
   */
  private boolean mergesWithHub(long arc, int direction) {
    long tail = direction == FORWARD ? graph.end(arc, BACKWARD) : hub;
    long head = direction == FORWARD ? hub : graph.end(arc, FORWARD);
    Reach reach = searchBetween(tail, head, NULL);
    boolean merges = reach.has(tail) && reach.has(head);
    if (merges) {
      graph.setEnd(arc, direction, hub);
      close(arc, reach);
    }
    return merges;
  }

  private Reach searchBetween(long tail, long head, long barrier) {
    long most = order.label(tail);
    long least = order.label(head);
    Reach.Filter isBetween =
        (arc, direction) -> {
          long label = order.label(graph.end(arc, direction));
          return least <= label && label <= most;
        };
    LongPredicate stops = vertex -> vertex == tail || vertex == head || vertex == barrier;
    return Reach.smaller(graph, tail, head, isBetween, stops, effort);
  }

  /** They keep their order among themselves. */
  private void moveBeyond(long anchor, List<Long> vertices, int direction) {
    Comparator<Long> byLabel = Comparator.comparingLong(order::label);
    List<Long> farthestFirst = new ArrayList<>(vertices);
    farthestFirst.sort(direction == FORWARD ? byLabel.reversed() : byLabel);
    for (long vertex : farthestFirst) {
      order.remove(vertex);
      order.addBeside(vertex, anchor, direction);
    }
  }

  private long[] close(long closer, Reach reach) {
    var component = new Component(graph, closer, reach.arcs);
    boolean isFirst = component.vertices().stream().noneMatch(this::hasRing);
    long[] ring = isFirst ? component.shortestRing(arcs) : RingFinder.NO_RING;
    long anchor = graph.end(closer, Graph.opposite(reach.direction));
    long heir = Collections.max(component.vertices(), Comparator.comparingLong(this::weight));
    moveBeyond(
        anchor, reach.vertices.stream().filter(v -> !component.has(v)).toList(), reach.direction);
    moveBeyond(anchor, heir == anchor ? List.of() : List.of(heir), reach.direction);
    for (long vertex : component.vertices()) {
      scratch.set(vertex + MERGED, vertex == heir ? HAS_RING : heir);
      if (vertex != heir) {
        order.remove(vertex);
        bequeath(vertex, heir, FORWARD);
        bequeath(vertex, heir, BACKWARD);
      }
    }
    hub = hub == NULL || component.has(hub) || weight(heir) > weight(hub) ? heir : hub;
    return ring;
  }

  private long weight(long vertex) {
    return scratch.get(vertex + WEIGHT);
  }

  /** Those within the component become loops, which no search follows anywhere. */
  private void bequeath(long vertex, long heir, int direction) {
    for (long arc = graph.first(vertex, direction); arc != NULL; ) {
      long next = graph.next(arc, direction);
      attach(arc, direction, heir);
      arc = next;
    }
  }

  void save(Saver out) {
    graph.save(out.put(hub));
    order.save(out);
    crowded.save(out);
  }

  void load(Loader in) {
    hub = in.nextLong();
    graph.load(in);
    order.load(in);
    crowded.load(in);
  }
}
