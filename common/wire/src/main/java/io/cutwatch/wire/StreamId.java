package io.cutwatch.wire;

import org.jspecify.annotations.Nullable;

/**
 * Names a stream: the pages that one shipper writes for one group of a run's histories.
 *
 * @param number drawn at random, since no two streams may share a name
 */
public record StreamId(String run, int group, long number) {
  // A record's own methods go through method handles, which only the optimising compiler removes.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamId id
        && number == id.number
        && group == id.group
        && run.equals(id.run);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(number) + group;
  }

  void write(Encoder out) {
    out.text(run).number(group).number(number);
  }

  static StreamId read(Decoder in) {
    return new StreamId(in.text(), in.upTo(Placement.GROUPS - 1), in.number());
  }
}
