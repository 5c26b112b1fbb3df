package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Vertices that are known to be strongly connected, and to have a ring. While all the arcs between
 * them last, no arc of their component closes its first ring, so a search can stop at them.
 */
final class Knot {
  private final LiveArcs live;
  private Set<Long> vertices = new HashSet<>();

  /** The arcs that connect them were all seen to hold until then. */
  private long seenWall;

  Knot(LiveArcs live) {
    this.live = live;
  }

  boolean has(long vertex) {
    return vertices.contains(vertex);
  }

  int size() {
    return vertices.size();
  }

  void untie() {
    vertices = new HashSet<>();
  }

  void untieIfLastSeenBefore(long wall) {
    if (seenWall < wall && !vertices.isEmpty()) {
      untie();
    }
  }

  void replaceBy(Component component, long closer) {
    vertices = new HashSet<>(component.vertices());
    seenWall = live.seenWall(closer);
    component.otherArcs().forEach(this::relyOn);
  }

  boolean isMetBy(Reach reach) {
    return reach.vertices.stream().anyMatch(this::has);
  }

  /** Takes in the ways that lead from its vertices to the closer, and from there back to them. */
  void extend(long closer, Reach one, Reach other) {
    List<Long> joined = Stream.of(one, other).flatMap(side -> waysTo(side).stream()).toList();
    vertices.addAll(joined);
    relyOn(closer);
    Stream.concat(one.arcs.stream(), other.arcs.stream())
        .filter(arc -> has(live.graph.end(arc, FORWARD)) && has(live.graph.end(arc, BACKWARD)))
        .forEach(this::relyOn);
  }

  /** Those of a search's vertices from which it came to the knot. */
  private Set<Long> waysTo(Reach side) {
    List<Long> met = side.vertices.stream().filter(this::has).toList();
    return Component.distancesFrom(live.graph, met, Graph.opposite(side.direction), side.arcs)
        .keySet();
  }

  private void relyOn(long arc) {
    seenWall = Math.min(seenWall, live.seenWall(arc));
  }
}
