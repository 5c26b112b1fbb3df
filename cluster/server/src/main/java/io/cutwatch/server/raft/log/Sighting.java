package io.cutwatch.server.raft.log;

import com.fasterxml.jackson.annotation.JsonCreator;

/**
 * How far a disk has got. Any entry of a later {@linkplain Eras era} is further, since a restore
 * gives up those beyond it.
 */
public record Sighting(long era, long index) implements Comparable<Sighting> {
  public static final Sighting NONE = of(Position.NONE);

  public static Sighting of(Position entry) {
    return new Sighting(Eras.of(entry.term()), entry.index());
  }

  /** As releases up to 0.3.0 stored it. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Sighting inFirstEra(long index) {
    return new Sighting(0, index);
  }

  public boolean isBeyond(Position entry) {
    return compareTo(of(entry)) > 0;
  }

  @Override
  public int compareTo(Sighting other) {
    return era != other.era ? Long.compare(era, other.era) : Long.compare(index, other.index);
  }
}
