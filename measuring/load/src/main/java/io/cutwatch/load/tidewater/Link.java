package io.cutwatch.load.tidewater;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;

/**
 * One end of a TCP connection between two processes. It never blocks.
 *
 * <pre>
 * int frame bytes, int payload bytes, byte kind, int subject, filler | stamp
 * </pre>
 *
 * <p>All before the bar is the payload.
 */
final class Link {
  private static final int PAYLOAD_BYTES_AT = 4;
  private static final int KIND_AT = 8;
  private static final int SUBJECT_AT = 9;
  private static final int HEADER_BYTES = 13;
  private static final long LINGER_MICROS = 30_000;
  private static final int BATCH_BYTES = 4_096;
  private static final int SLICE_BYTES = 128 << 10;
  private static final long UNSET = Long.MAX_VALUE;
  private static final byte[] NOTHING = {};
  private static final Kind[] KINDS = Kind.values();

  /** Whoever acts on messages. */
  interface Receiver {
    void receive(int from, Kind kind, int subject);
  }

  private record Waiting(long dueMicros, byte[] bytes) {}

  private final int peer;
  private final SocketChannel socket;
  private final Instruments.Stamps stamps;
  private final Tally tally;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(1);
  private ByteBuffer unsent = ByteBuffer.allocate(0);
  private long writeByMicros = UNSET;
  private byte[] partialFrame = NOTHING;

  Link(int peer, SocketChannel socket, Instruments.Stamps stamps, Tally tally) {
    this.peer = peer;
    this.socket = socket;
    this.stamps = stamps;
    this.tally = tally;
  }

  int peer() {
    return peer;
  }

  int unsentBytes() {
    return unsent.position();
  }

  @SuppressWarnings("EnumOrdinal") // Both ends are the same build.
  void append(Kind kind, int subject, int payloadBytes, int maxStampBytes) {
    int start = unsent.position();
    int needed = start + payloadBytes + maxStampBytes;
    if (needed > unsent.capacity()) {
      unsent = ByteBuffer.allocate(needed + needed / 2).put(unsent.flip());
    }
    unsent.putInt(start + PAYLOAD_BYTES_AT, payloadBytes);
    unsent.put(start + KIND_AT, (byte) kind.ordinal());
    unsent.putInt(start + SUBJECT_AT, subject);
    stamps.stamp(unsent.position(start + payloadBytes));
    unsent.putInt(start, unsent.position() - start);
    if (!kind.bulk || unsent.position() >= BATCH_BYTES) {
      writeByMicros = 0;
    }
  }

  /**
   * Writes what the socket will take, unless all of it is a little bulk that can linger for more.
   * That saves system calls and not the debugger's work: each message was stamped as it was made.
   */
  void flushIfDue(long nowMicros) {
    writeByMicros = Math.min(writeByMicros, nowMicros + LINGER_MICROS);
    if (nowMicros < writeByMicros) {
      return;
    }
    try {
      write();
    } catch (IOException peerHasStopped) {
      unsent.clear();
    }
    writeByMicros = unsent.position() == 0 ? UNSET : 0;
  }

  /** In slices, since the JDK copies all that it is offered, however little the socket takes. */
  private void write() throws IOException {
    int end = unsent.position();
    unsent.position(0);
    do {
      socket.write(unsent.limit(Math.min(end, unsent.position() + SLICE_BYTES)));
      tally.add(Counter.SOCKET_WRITES, 1);
    } while (!unsent.hasRemaining() && unsent.position() < end);
    if (unsent.position() == 0) {
      unsent.clear().position(end);
    } else {
      unsent.limit(end).compact();
    }
  }

  /** Reads once and delivers the whole frames. Returns false once the peer has stopped. */
  boolean receive(ByteBuffer scratch, Receiver receiver) {
    boolean open = read(scratch.clear().put(partialFrame));
    deliver(scratch.flip(), receiver);
    return open;
  }

  /** As {@link #receive}, but keeps the bytes for {@link #consume}. */
  boolean receiveLater(ByteBuffer scratch, long dueMicros) {
    // Leaves room for the partial frame that will come before these bytes.
    boolean open = read(scratch.clear().limit(scratch.capacity() / 2));
    waiting.add(new Waiting(dueMicros, remainder(scratch.flip())));
    return open;
  }

  void consume(long nowMicros, ByteBuffer scratch, Receiver receiver) {
    while (!waiting.isEmpty() && waiting.element().dueMicros() <= nowMicros) {
      deliver(scratch.clear().put(partialFrame).put(waiting.remove().bytes()).flip(), receiver);
    }
  }

  void close() throws IOException {
    socket.close();
  }

  private boolean read(ByteBuffer into) {
    try {
      return socket.read(into) >= 0;
    } catch (IOException peerHasStopped) {
      return false;
    }
  }

  private void deliver(ByteBuffer bytes, Receiver receiver) {
    int start = 0;
    int end = bytes.limit();
    while (end - start >= HEADER_BYTES && end - start >= bytes.getInt(start)) {
      int frameBytes = bytes.getInt(start);
      int payloadBytes = bytes.getInt(start + PAYLOAD_BYTES_AT);
      stamps.accept(bytes.limit(start + frameBytes).position(start + payloadBytes));
      bytes.limit(end);
      tally.add(Counter.DELIVERED, 1);
      tally.add(Counter.PAYLOAD_BYTES, payloadBytes);
      tally.add(Counter.STAMP_BYTES, frameBytes - payloadBytes);
      receiver.receive(peer, KINDS[bytes.get(start + KIND_AT)], bytes.getInt(start + SUBJECT_AT));
      start += frameBytes;
    }
    partialFrame = remainder(bytes.position(start));
  }

  private static byte[] remainder(ByteBuffer bytes) {
    byte[] rest = bytes.hasRemaining() ? new byte[bytes.remaining()] : NOTHING;
    bytes.get(rest);
    return rest;
  }
}
