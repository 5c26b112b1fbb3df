package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Arcs.ENDS;
import static io.cutwatch.checker.match.cycles.Arcs.NEXT_AT_END;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;

/**
 * The vertices of some arcs in scratch, each with a list of the arcs that lead on in either way.
 */
final class Graph {
  // The two directions. An arc leads forwards to its head, and backwards to its tail.
  static final int FORWARD = 0;
  static final int BACKWARD = 1;

  private static final int PRINT_LOW = 0;

  /** One word for each direction. */
  private static final int FIRST_ARC = 1;

  /** The words that every vertex has. */
  static final int COMMON_WORDS = 3;

  private final Scratch scratch;
  private final Arcs arcs;
  private final HashIndex byPrint;
  private final FreeLists memory;
  private final Prefetch prefetch;
  private final int vertexWords;

  Graph(Scratch scratch, Arcs arcs, int vertexWords) {
    this.scratch = scratch;
    this.arcs = arcs;
    this.vertexWords = vertexWords;
    byPrint = new HashIndex(scratch);
    prefetch = new Prefetch(scratch);
    memory = new FreeLists(scratch, Scratch.Arena.GROUPS);
  }

  static int opposite(int direction) {
    return 1 - direction;
  }

  void prefetch(Key[][] pairs) {
    prefetch.clear();
    for (Key[] pair : pairs) {
      prefetch.add(KeyPrint.high(pair[0]));
      prefetch.add(KeyPrint.high(pair[1]));
    }
    prefetch.lookUpIn(byPrint);
    prefetch.load(vertexWords);
  }

  /** NULL if it has none of that name. */
  long find(Key name) {
    long low = KeyPrint.low(name);
    return byPrint.find(KeyPrint.high(name), vertex -> scratch.get(vertex + PRINT_LOW) == low);
  }

  long add(Key name) {
    long vertex = memory.allocate(vertexWords);
    scratch.set(vertex + PRINT_LOW, KeyPrint.low(name));
    byPrint.add(KeyPrint.high(name), vertex);
    return vertex;
  }

  void removeIfBare(Key name, long vertex) {
    if (first(vertex, FORWARD) == NULL && first(vertex, BACKWARD) == NULL) {
      byPrint.remove(KeyPrint.high(name), vertex);
      memory.free(vertex, vertexWords);
    }
  }

  boolean has(long arc) {
    return arcs.get(arc, ENDS) != NULL;
  }

  /** Where the arc leads in this direction. */
  long end(long arc, int direction) {
    return arcs.get(arc, ENDS + direction);
  }

  void setEnd(long arc, int direction, long vertex) {
    arcs.set(arc, ENDS + direction, vertex);
  }

  long first(long vertex, int direction) {
    return scratch.get(vertex + FIRST_ARC + direction);
  }

  void setFirst(long vertex, int direction, long arc) {
    scratch.set(vertex + FIRST_ARC + direction, arc);
  }

  /** The next arc that leads in this direction from the same vertex. */
  long next(long arc, int direction) {
    return arcs.get(arc, NEXT_AT_END + direction);
  }

  void setNext(long arc, int direction, long next) {
    arcs.set(arc, NEXT_AT_END + direction, next);
  }

  /** Makes the arc the first that leads from the vertex in this direction. */
  void attach(long arc, int direction, long vertex) {
    setEnd(arc, opposite(direction), vertex);
    setNext(arc, direction, first(vertex, direction));
    setFirst(vertex, direction, arc);
  }

  void save(Saver out) {
    byPrint.save(out);
    memory.save(out);
  }

  void load(Loader in) {
    byPrint.load(in);
    memory.load(in);
  }
}
