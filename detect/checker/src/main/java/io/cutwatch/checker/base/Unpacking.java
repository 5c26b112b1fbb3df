package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Packing} wrote. */
final class Unpacking {
  private final ByteBuffer bytes;

  Unpacking(byte[] bytes) {
    this.bytes = ByteBuffer.wrap(bytes);
  }

  boolean hasMore() {
    return bytes.hasRemaining();
  }

  int position() {
    return bytes.position();
  }

  byte[] bytesSince(int position) {
    return Arrays.copyOfRange(bytes.array(), position, bytes.position());
  }

  Unpacking skipTo(int position) {
    bytes.position(position);
    return this;
  }

  long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = bytes.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int count() {
    return Math.toIntExact(number());
  }

  long signed() {
    long zigzag = number();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  boolean flag() {
    return number() != 0;
  }

  @Nullable Long optional() {
    return flag() ? signed() : null;
  }

  long fixed(int count) {
    long value = 0;
    for (int i = 0; i < count; i++) {
      value |= (bytes.get() & 0xffL) << (Byte.SIZE * i);
    }
    return value;
  }

  String text() {
    return text(count());
  }

  String text(int length) {
    byte[] text = new byte[length];
    bytes.get(text);
    return new String(text, UTF_8);
  }
}
