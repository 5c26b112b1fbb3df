package io.cutwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * Turns messages into frames and back. The links of one thread share it, so that its buffers stay
 * in the processor's cache. A frame is a four-byte length and a message.
 */
final class FrameCodec {
  private final Encoder encoder = new Encoder();
  private final SpareBuffer spare = new SpareBuffer();
  private byte[] body = new byte[256];

  ByteBuf write(Message message, ByteBufAllocator buffers) {
    encoder.clear();
    MessageWriter.write(message, encoder);
    int length = encoder.size();
    return spare
        .take(Integer.BYTES + length, buffers)
        .writeInt(length)
        .writeBytes(encoder.array(), 0, length);
  }

  void close() {
    spare.close();
  }

  /** Takes a frame without its length. */
  Message read(ByteBuf frame) {
    int length = frame.readableBytes();
    if (body.length < length) {
      body = new byte[Math.max(length, 2 * body.length)];
    }
    frame.readBytes(body, 0, length);
    return MessageReader.read(body, length);
  }
}
