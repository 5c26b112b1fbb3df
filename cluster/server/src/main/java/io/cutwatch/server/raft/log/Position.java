package io.cutwatch.server.raft.log;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** An entry of the Raft log. The order is Raft's "more up to date". */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position NONE = new Position(0, -1);

  public static Position of(@Nullable TermIndex entry) {
    return entry == null ? NONE : new Position(entry.getTerm(), entry.getIndex());
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
