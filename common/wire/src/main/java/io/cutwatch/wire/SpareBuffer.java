package io.cutwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;

/**
 * One buffer that a thread's links take in turn. A frame is mostly done with before the next is
 * made, so this spares the pool's bookkeeping, and keeps the bytes in the same lines of the cache.
 */
final class SpareBuffer {
  private static final int BYTES = 256 << 10;

  private final ByteBuf spare = Unpooled.directBuffer(BYTES, BYTES);

  /** An empty buffer with at least this much room, which its taker must release. */
  ByteBuf take(int room, ByteBufAllocator pool) {
    return room <= BYTES && spare.refCnt() == 1 ? spare.clear().retain() : pool.ioBuffer(room);
  }

  void close() {
    spare.release();
  }
}
