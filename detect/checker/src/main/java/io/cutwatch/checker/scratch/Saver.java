package io.cutwatch.checker.scratch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Writes the heap's part of a snapshot, for a {@link Loader} to read in the same order. */
public final class Saver {
  /** Of all of a snapshot, its manifest too. It is a cache: one of another version is dropped. */
  static final int VERSION = 88;

  private static final int MAX_NUMBER_BYTES = 10;

  private ByteBuffer bytes = ByteBuffer.allocate(1 << 12).putInt(VERSION);

  public Saver put(long value) {
    ByteBuffer into = room(MAX_NUMBER_BYTES);
    long rest = (value << 1) ^ (value >> (Long.SIZE - 1));
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      into.put((byte) (rest | 0x80));
    }
    into.put((byte) rest);
    return this;
  }

  public Saver put(boolean value) {
    return put(value ? 1 : 0);
  }

  public Saver put(String text) {
    return put(text.chars().toArray(), text.length());
  }

  public Saver put(int[] values, int count) {
    put(count);
    for (int i = 0; i < count; i++) {
      put(values[i]);
    }
    return this;
  }

  public Saver put(long[] values, int count) {
    put(count);
    for (int i = 0; i < count; i++) {
      put(values[i]);
    }
    return this;
  }

  public byte[] finish() {
    int checksum = checksum(bytes.array(), bytes.position());
    room(Integer.BYTES).putInt(checksum);
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  /** Adds all that another has been given. */
  void append(Saver other) {
    int length = other.bytes.position() - Integer.BYTES;
    room(length).put(other.bytes.array(), Integer.BYTES, length);
  }

  static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  private ByteBuffer room(int needed) {
    if (bytes.remaining() < needed) {
      bytes = ByteBuffer.allocate(2 * bytes.capacity() + needed).put(bytes.flip());
    }
    return bytes;
  }
}
