package io.cutwatch.wire;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Cuts what comes on one link into messages. A frame is a four-byte length and a message, and an
 * empty frame is a pulse.
 */
final class Frames {
  private static final int HEADER_BYTES = Integer.BYTES;
  private static final byte[] NO_LENGTH = new byte[HEADER_BYTES];

  private final Consumer<Message> messages;

  /** The start of a frame whose rest has not come. It grows only with what has. */
  private ByteBuffer unfinished = ByteBuffer.allocate(0);

  Frames(Consumer<Message> messages) {
    this.messages = messages;
  }

  /** The frame lasts until the encoder is used again. */
  static ByteBuffer write(Message message, Encoder out) {
    out.clear();
    MessageWriter.write(message, out.raw(NO_LENGTH, 0, HEADER_BYTES));
    return ByteBuffer.wrap(out.array(), 0, out.size()).putInt(0, out.size() - HEADER_BYTES);
  }

  static ByteBuffer pulse() {
    return ByteBuffer.allocate(HEADER_BYTES);
  }

  /** Takes all remaining bytes of an array's buffer. Throws {@link MalformedException}. */
  void read(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int at = bytes.position();
      int size = unfinished.position() > 0 ? Integer.MAX_VALUE : sizeAt(bytes, at, bytes.limit());
      if (size <= bytes.remaining()) {
        bytes.position(at + size);
        deliver(bytes, at, size);
      } else {
        addToUnfinished(bytes);
      }
    }
  }

  private void addToUnfinished(ByteBuffer bytes) {
    int had = unfinished.position();
    int size = sizeAt(unfinished, 0, had);
    int count = Math.min(size - had, bytes.remaining());
    if (unfinished.remaining() < count) {
      int capacity = Math.min(size, Math.max(2 * (had + count), Buffers.SOCKET_BYTES));
      unfinished = ByteBuffer.allocate(capacity).put(unfinished.flip());
    }
    unfinished.put(had, bytes, bytes.position(), count).position(had + count);
    bytes.position(bytes.position() + count);
    if (had + count == sizeAt(unfinished, 0, had + count)) {
      ByteBuffer frame = unfinished;
      unfinished = ByteBuffer.allocate(0);
      deliver(frame, 0, had + count);
    }
  }

  /** That of the frame with its header, or of the header alone while that is not whole. */
  private static int sizeAt(ByteBuffer bytes, int from, int to) {
    int length = to - from < HEADER_BYTES ? 0 : bytes.getInt(from);
    return HEADER_BYTES
        + (int) Decoder.checkRange(length, Transport.MAX_FRAME_BYTES - HEADER_BYTES);
  }

  private void deliver(ByteBuffer bytes, int at, int size) {
    if (size > HEADER_BYTES) {
      int from = bytes.arrayOffset() + at;
      messages.accept(
          MessageReader.read(new Decoder(bytes.array(), from + HEADER_BYTES, from + size)));
    }
  }
}
