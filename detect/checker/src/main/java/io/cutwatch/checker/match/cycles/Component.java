package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** The strongly connected component that a new arc, the <em>closer</em>, has among some others. */
final class Component {
  private final Graph graph;
  private final long closer;
  private final long tail;
  private final long head;

  /** For each of its vertices, how many arcs lead from there to the closer's tail. */
  private final Map<Long, Integer> distances;

  /** Without the closer. */
  private final List<Long> arcs;

  /** The graph must know the closer's ends. It has no vertex if the closer is in no ring. */
  Component(Graph graph, long closer, List<Long> others) {
    this.graph = graph;
    this.closer = closer;
    tail = graph.end(closer, BACKWARD);
    head = graph.end(closer, FORWARD);
    distances = distancesFrom(graph, List.of(tail), BACKWARD, others);
    distances.keySet().retainAll(distancesFrom(graph, List.of(head), FORWARD, others).keySet());
    arcs =
        others.stream()
            .filter(arc -> has(graph.end(arc, BACKWARD)) && has(graph.end(arc, FORWARD)))
            .toList();
  }

  private static Map<Long, List<Long>> byVertexLeft(Graph graph, List<Long> some, int direction) {
    return some.stream()
        .collect(Collectors.groupingBy(arc -> graph.end(arc, Graph.opposite(direction))));
  }

  static Map<Long, Integer> distancesFrom(
      Graph graph, List<Long> starts, int direction, List<Long> some) {
    Map<Long, List<Long>> leaving = byVertexLeft(graph, some, direction);
    Map<Long, Integer> found = new LinkedHashMap<>();
    starts.forEach(start -> found.put(start, 0));
    for (Queue<Long> due = new ArrayDeque<>(starts); !due.isEmpty(); ) {
      long vertex = due.remove();
      int distance = found.getOrDefault(vertex, 0) + 1;
      for (long arc : leaving.getOrDefault(vertex, List.of())) {
        if (found.putIfAbsent(graph.end(arc, direction), distance) == null) {
          due.add(graph.end(arc, direction));
        }
      }
    }
    return found;
  }

  boolean hasRing() {
    return !distances.isEmpty();
  }

  boolean has(long vertex) {
    return distances.containsKey(vertex);
  }

  Set<Long> vertices() {
    return distances.keySet();
  }

  List<Long> otherArcs() {
    return arcs;
  }

  /** The closer's component among those arcs that pass the test. */
  Component among(LongPredicate test) {
    return new Component(graph, closer, arcs.stream().filter(test::test).toList());
  }

  /** Whether those of its arcs that pass the test have a ring without the closer. */
  boolean hasOtherRing(LongPredicate test) {
    List<Long> some = arcs.stream().filter(test::test).toList();
    Map<Long, List<Long>> leaving = byVertexLeft(graph, some, FORWARD);
    Map<Long, Integer> entering = new HashMap<>();
    some.forEach(arc -> entering.merge(graph.end(arc, FORWARD), 1, Integer::sum));
    Queue<Long> free = new ArrayDeque<>(leaving.keySet());
    free.removeIf(entering::containsKey);
    int left = some.size();
    while (!free.isEmpty()) {
      for (long arc : leaving.getOrDefault(free.remove(), List.of())) {
        left--;
        if (entering.merge(graph.end(arc, FORWARD), -1, Integer::sum) == 0) {
          free.add(graph.end(arc, FORWARD));
        }
      }
    }
    return left > 0;
  }

  /** It ends with the closer. Wherever it has a choice, it takes the arc that started first. */
  long[] shortestRing(Arcs records) {
    Map<Long, List<Long>> leaving = byVertexLeft(graph, arcs, FORWARD);
    long[] ring = new long[distances.getOrDefault(head, 0) + 1];
    long vertex = head;
    for (int i = 0; vertex != tail; vertex = graph.end(ring[i++], FORWARD)) {
      int left = ring.length - 2 - i;
      ring[i] =
          leaving.getOrDefault(vertex, List.of()).stream()
              .filter(arc -> distances.getOrDefault(graph.end(arc, FORWARD), -1) == left)
              .min(Comparator.comparing(records::rank))
              .orElseThrow();
    }
    ring[ring.length - 1] = closer;
    return ring;
  }
}
