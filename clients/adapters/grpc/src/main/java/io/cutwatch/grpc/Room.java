package io.cutwatch.grpc;

import org.jspecify.annotations.Nullable;

/**
 * What is known of how large an attempt's requests may be. A server does not tell its limit, but
 * has the same one for a notice, so a notice of the size in question finds out. Not thread-safe.
 */
final class Room {
  private final long clientsLimit;
  private long fits;
  private long tooLarge = NoticeSender.MOST_BYTES - Notice.MOST_OVERHEAD;

  Room(@Nullable Integer clientsLimit) {
    this.clientsLimit = clientsLimit == null ? Long.MAX_VALUE : clientsLimit;
  }

  boolean isOverClientsLimit(long bytes) {
    return bytes > clientsLimit;
  }

  boolean isUnknownFor(long bytes) {
    return bytes > fits && bytes < tooLarge && !isOverClientsLimit(bytes);
  }

  boolean holds(long bytes) {
    return bytes <= fits;
  }

  void learn(long bytes, boolean arrived) {
    if (arrived) {
      fits = bytes;
    } else {
      tooLarge = bytes;
    }
  }
}
