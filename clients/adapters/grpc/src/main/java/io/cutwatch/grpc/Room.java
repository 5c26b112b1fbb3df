package io.cutwatch.grpc;

import org.jspecify.annotations.Nullable;

/**
 * What is known of how large an attempt's requests may be. A notice of the size in question finds
 * out, since it meets the same limits. A proxy's may be lower than the one that the server has
 * told, so that serves only once no notice arrives. Not thread-safe.
 */
final class Room {
  private long fits;
  private long tooLarge = NoticeSender.MOST_BYTES - Notice.MOST_OVERHEAD;
  private long limit;
  private long promised;

  Room(@Nullable Integer clientsLimit) {
    limit = clientsLimit == null ? Long.MAX_VALUE : clientsLimit;
  }

  void serverTold(@Nullable Integer itsLimit) {
    if (itsLimit != null) {
      limit = Math.min(limit, itsLimit);
      promised = limit;
    }
  }

  boolean isOverALimit(long bytes) {
    return bytes > limit;
  }

  boolean isUnknownFor(long bytes) {
    return bytes > fits && bytes < tooLarge && bytes <= limit;
  }

  boolean holds(long bytes) {
    return bytes <= fits;
  }

  boolean isPromisedFor(long bytes) {
    return bytes <= promised;
  }

  void learn(long bytes, boolean arrived) {
    if (arrived) {
      fits = bytes;
    } else {
      tooLarge = bytes;
    }
  }

  /** Call this if small notices arrive, though none of this size has: a proxy may refuse it. */
  void doubt(long bytes) {
    promised = Math.min(promised, bytes - 1);
  }
}
