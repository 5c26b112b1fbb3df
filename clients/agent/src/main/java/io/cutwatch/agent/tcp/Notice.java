package io.cutwatch.agent.tcp;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A datagram that goes ahead of some bytes of a connection, and has their stamp.
 *
 * @param sender random, and tells this connection from earlier ones with the same ends
 * @param hops how much further its {@link News} must go
 * @param start the offset in the stream of the first byte
 * @param end the offset after the last byte that the program offered
 */
record Notice(Kind kind, Flow flow, long sender, int hops, long start, long end, byte[] stamp) {
  static final int MAX_BYTES = 65_000;
  static final Notice GREETING = new Notice(Kind.GREETING, Flow.NONE, 0, 0, 0, 0, new byte[0]);

  /** Another layout must have another version, which makes each end a stranger to the other. */
  private static final byte VERSION = 1;

  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    /** The sender is about to connect, and does not yet know from which port. */
    GREETING,
    BYTES,
    SHUTDOWN,
    CLOSE,
    /** To begin {@link Frames} at the start. The stamp's place has their token. */
    OFFER,
    /** Of the other direction's offer, with its token. */
    ACCEPTANCE
  }

  @SuppressWarnings("EnumOrdinal")
  void write(long run, ByteBuffer datagram) {
    datagram.putLong(run).put(VERSION).put((byte) kind.ordinal());
    flow.write(datagram);
    datagram.putLong(sender).put((byte) hops).putLong(start).putLong(end).put(stamp);
  }

  /** Null for any datagram that is not a notice of this run. */
  static @Nullable Notice read(long run, ByteBuffer datagram) {
    try {
      if (datagram.getLong() != run || datagram.get() != VERSION) {
        return null;
      }
      int kind = Byte.toUnsignedInt(datagram.get());
      Flow flow = Flow.read(datagram);
      long sender = datagram.getLong();
      int hops = Byte.toUnsignedInt(datagram.get());
      long start = datagram.getLong();
      long end = datagram.getLong();
      byte[] stamp = new byte[datagram.remaining()];
      datagram.get(stamp);
      return kind < KINDS.length && hops < News.HOPS
          ? new Notice(KINDS[kind], flow, sender, hops, start, end, stamp)
          : null;
    } catch (BufferUnderflowException e) {
      return null;
    }
  }
}
