package io.cutwatch.wire;

/**
 * Names a stream: the pages that one shipper writes for one group of a run's histories.
 *
 * @param number drawn at random, since no two streams may share a name
 */
public record StreamId(String run, int group, long number) {
  void write(Encoder out) {
    out.text(run).number(group).number(number);
  }

  static StreamId read(Decoder in) {
    return new StreamId(in.text(), in.upTo(Placement.GROUPS - 1), in.number());
  }
}
