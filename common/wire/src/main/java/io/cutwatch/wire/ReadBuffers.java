package io.cutwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;

/**
 * Has the links of one thread read into its {@link SpareBuffer}, unless a link still holds that.
 */
@SuppressWarnings("deprecation") // Netty's own allocators return a Handle too.
final class ReadBuffers extends AdaptiveRecvByteBufAllocator {
  private final SpareBuffer spare = new SpareBuffer();

  ReadBuffers() {
    super(1024, 4096, 1 << 18);
  }

  @Override
  public Handle newHandle() {
    return new DelegatingHandle(super.newHandle()) {
      @Override
      public ByteBuf allocate(ByteBufAllocator pool) {
        return spare.take(guess(), pool);
      }
    };
  }

  void close() {
    spare.close();
  }
}
