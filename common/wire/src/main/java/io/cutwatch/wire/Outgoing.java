package io.cutwatch.wire;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Writes to a socket that does not block, and keeps what that has no room for. */
final class Outgoing {
  private static final int FULL_BYTES = 256 << 10;

  private final WritableByteChannel socket;
  private final Queue<ByteBuffer> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean full;

  Outgoing(WritableByteChannel socket) {
    this.socket = socket;
  }

  /** Takes all remaining bytes. */
  void write(ByteBuffer bytes) throws IOException {
    if (!queue.isEmpty() || !writeSome(bytes)) {
      queuedBytes += bytes.remaining();
      queue.add(Buffers.copyOf(bytes));
      full |= queuedBytes > FULL_BYTES;
    }
  }

  /** Call when the socket has room again. */
  void resume() throws IOException {
    for (boolean room = true; room && !queue.isEmpty(); ) {
      ByteBuffer first = queue.element();
      queuedBytes -= first.remaining();
      room = writeSome(first);
      queuedBytes += first.remaining();
      if (room) {
        queue.remove();
      }
    }
    full &= queuedBytes >= FULL_BYTES / 2;
  }

  /** Returns whether that was all. The JDK copies all that it is offered, so it gets parts. */
  private boolean writeSome(ByteBuffer bytes) throws IOException {
    int end = bytes.limit();
    do {
      socket.write(bytes.limit(Math.min(end, bytes.position() + Buffers.SOCKET_BYTES)));
    } while (!bytes.hasRemaining() && bytes.position() < end);
    return !bytes.limit(end).hasRemaining();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** From when much is queued until half of that has gone. */
  boolean isFull() {
    return full;
  }
}
