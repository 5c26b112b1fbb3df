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
  private final ByteBuffer direct;
  private final Queue<ByteBuffer> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean full;

  Outgoing(WritableByteChannel socket, Buffers buffers) {
    this.socket = socket;
    direct = buffers.direct;
  }

  /** Takes all remaining bytes of an array's buffer. */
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

  /** Returns whether that was all. */
  private boolean writeSome(ByteBuffer bytes) throws IOException {
    for (int at = bytes.position(); at < bytes.limit(); ) {
      int count = Math.min(bytes.limit() - at, Buffers.SOCKET_BYTES);
      direct.limit(count).position(0).put(0, bytes.array(), bytes.arrayOffset() + at, count);
      at += socket.write(direct);
      bytes.position(at);
      if (direct.hasRemaining()) {
        return false;
      }
    }
    return true;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** From when much is queued until half of that has gone. */
  boolean isFull() {
    return full;
  }
}
