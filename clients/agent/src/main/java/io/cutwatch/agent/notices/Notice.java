package io.cutwatch.agent.notices;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Goes ahead of some signals of a connection, and has their stamp. Each signal has a position: the
 * opening is 0, the bytes follow, and far beyond them come the end of the stream and the close.
 *
 * @param sender random, and tells this connection from earlier ones with the same ends
 * @param sequence counts the connection's notices from 0, so that a loss shows
 * @param start the position of its first signal
 * @param end the position after the last that the program offered
 */
record Notice(long sender, long sequence, long start, long end, Tidings tidings) {
  /** The end of one that says that the connect has failed. */
  static final long WITHDRAWN = 0;

  static final long OPENED = 1;
  static final long END_OF_BYTES = 1L << 60;
  static final long SHUT_DOWN = END_OF_BYTES + 1;
  static final long CLOSED = SHUT_DOWN + 1;

  private static final int FIXED_BYTES = 5 * Long.BYTES + 1;
  private static final int UNLISTED = -1;

  int size() {
    return FIXED_BYTES + Long.BYTES * tidings.counts().length + tidings.stamp().length;
  }

  ByteBuffer write(ByteBuffer into) {
    into.putLong(sender).putLong(sequence).putLong(start).putLong(end).putLong(tidings.process());
    into.put((byte) (tidings.isListed() ? tidings.counts().length / 2 : UNLISTED));
    for (long word : tidings.counts()) {
      into.putLong(word);
    }
    return into.put(tidings.stamp());
  }

  /** Null if it is too short. */
  static @Nullable Notice read(ByteBuffer from) {
    try {
      return new Notice(
          from.getLong(), from.getLong(), from.getLong(), from.getLong(), readTidings(from));
    } catch (BufferUnderflowException e) {
      return null;
    }
  }

  private static Tidings readTidings(ByteBuffer from) {
    long process = from.getLong();
    int pairs = from.get();
    long[] counts = new long[2 * Math.max(0, pairs)];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = from.getLong();
    }
    byte[] stamp = new byte[from.remaining()];
    from.get(stamp);
    return new Tidings(process, counts, pairs >= 0, stamp);
  }
}
