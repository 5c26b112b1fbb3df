package io.cutwatch.probe.internal;

/** The hashes of a run's name by which its stamps, of either kind, are told from other runs'. */
record RunKeys(long vector, long direct) {
  static RunKeys of(String run) {
    return new RunKeys(Hash.of(1, run), Hash.of(2, run));
  }

  /** Whether this is a sound stamp of another run, of either kind, that needs no channel. */
  boolean isOfAnotherRun(byte[] stamp, int length) {
    if (length != DirectStamp.BYTES) {
      return VectorCodec.isWholeOfAnotherRun(vector, stamp, length);
    }
    long first = LittleEndian.word(stamp, 0);
    long second = LittleEndian.word(stamp, Long.BYTES);
    return DirectStamp.clock(direct, first, second) == DirectStamp.OTHER_RUN;
  }
}
