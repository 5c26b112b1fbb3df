package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Graph.BACKWARD;
import static io.cutwatch.checker.match.cycles.Graph.FORWARD;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;

/**
 * A list of vertices in which any two are compared by their labels. A vertex that finds no label
 * free spreads out a few that follow it, as in Dietz and Sleator's list.
 */
final class VertexOrder {
  static final int WORDS = 3;

  private static final int SPACING = 1 << 24;

  private final Scratch scratch;
  private final Effort effort;
  private final int spacing;
  private final int labelAt;

  /** One word for each direction. */
  private final int neighbourAt;

  /** By direction, the vertex that has no neighbour there. */
  private long[] outermost = {NULL, NULL};

  /** It uses {@link #WORDS} words of each vertex, from this one on. */
  VertexOrder(Shard shard, int firstWord) {
    scratch = shard.scratch();
    effort = shard.effort();
    spacing = shard.run().thresholds().cap(SPACING);
    labelAt = firstWord;
    neighbourAt = firstWord + 1;
  }

  long label(long vertex) {
    return scratch.get(vertex + labelAt);
  }

  private long neighbour(long vertex, int direction) {
    return scratch.get(vertex + neighbourAt + direction);
  }

  void addOutermost(long vertex, int direction) {
    addBeside(vertex, outermost[direction], direction);
  }

  /** Puts the vertex next after the anchor in this direction. */
  void addBeside(long vertex, long anchor, int direction) {
    long beyond = anchor == NULL ? NULL : neighbour(anchor, direction);
    long before = direction == FORWARD ? anchor : beyond;
    long after = direction == FORWARD ? beyond : anchor;
    join(before, vertex);
    join(vertex, after);
    if (before == NULL) {
      scratch.set(vertex + labelAt, after == NULL ? 0 : label(after) - spacing);
    } else {
      spreadAfter(before, vertex, after);
    }
  }

  private void spreadAfter(long before, long vertex, long after) {
    long least = label(before);
    long steps = 2;
    long bound = after;
    for (; bound != NULL && label(bound) - least < steps * steps; steps++) {
      bound = neighbour(bound, FORWARD);
    }
    effort.spend(steps);
    long step = bound == NULL ? spacing : (label(bound) - least) / steps;
    for (long next = vertex; next != bound; next = neighbour(next, FORWARD)) {
      least += step;
      scratch.set(next + labelAt, least);
    }
  }

  void remove(long vertex) {
    join(neighbour(vertex, BACKWARD), neighbour(vertex, FORWARD));
  }

  private void join(long before, long after) {
    link(before, FORWARD, after);
    link(after, BACKWARD, before);
  }

  private void link(long vertex, int direction, long neighbour) {
    if (vertex == NULL) {
      outermost[Graph.opposite(direction)] = neighbour;
    } else {
      scratch.set(vertex + neighbourAt + direction, neighbour);
    }
  }

  void save(Saver out) {
    out.put(outermost, outermost.length);
  }

  void load(Loader in) {
    outermost = in.nextLongs();
  }
}
