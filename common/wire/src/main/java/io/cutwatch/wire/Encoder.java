package io.cutwatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes the fields that {@link Decoder} reads. */
public final class Encoder {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer = new byte[256];
  private int size;

  /** An unsigned LEB128 varint. */
  public Encoder number(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** A zigzag varint. */
  public Encoder signed(long value) {
    return number(value << 1 ^ value >> 63);
  }

  public Encoder flag(boolean value) {
    return number(value ? 1 : 0);
  }

  public Encoder bytes(byte[] from) {
    return bytes(from, 0, from.length);
  }

  public Encoder bytes(byte[] from, int offset, int length) {
    return number(length).raw(from, offset, length);
  }

  /** Bytes without their length. */
  public Encoder raw(byte[] from, int offset, int length) {
    reserve(length);
    System.arraycopy(from, offset, buffer, size, length);
    size += length;
    return this;
  }

  public Encoder text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  public <T> Encoder list(Collection<T> items, Consumer<T> item) {
    number(items.size());
    items.forEach(item);
    return this;
  }

  public int size() {
    return size;
  }

  /** Holds the first {@link #size} bytes, until the next write. */
  public byte[] array() {
    return buffer;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  public void clear() {
    size = 0;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + bytes));
    }
  }
}
