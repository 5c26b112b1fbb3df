package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;

/** What the other end of a call is, as its headers show. */
enum Peer {
  /** A process of this run, with the adapter. */
  INSIDER,
  OUTSIDER;

  /** Accepts the headers' stamps, and removes them. */
  static Peer accept(Probe probe, Metadata headers) {
    Iterable<byte[]> stamps = headers.removeAll(Headers.STAMP);
    Peer peer = OUTSIDER;
    if (stamps != null) {
      for (byte[] stamp : stamps) {
        probe.accept(stamp);
        peer = probe.isOfAnotherRun(stamp) ? peer : INSIDER;
      }
    }
    return peer;
  }

  /**
   * Takes in a signal from this peer that had no stamp. An outsider's is counted. An insider's is a
   * doubt, unless its stamp is on the board.
   *
   * @param id null if the peer sent no tag
   */
  void acceptBare(Probe probe, @Nullable Long id) {
    if (this == OUTSIDER) {
      probe.accept((byte[]) null);
    } else if (id == null) {
      probe.acceptLost();
    } else {
      probe.board().accept(id, probe);
    }
  }
}
