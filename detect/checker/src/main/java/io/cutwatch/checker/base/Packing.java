package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes numbers and texts as a history has them. */
final class Packing extends ByteArrayOutputStream {
  /** Without the lock, which cost more than the rest. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Only one thread has it.
  public void write(int b) {
    if (count == buf.length) {
      buf = Arrays.copyOf(buf, 2 * count);
    }
    buf[count++] = (byte) b;
  }

  Packing number(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      write((int) rest | 0x80);
    }
    write((int) rest);
    return this;
  }

  Packing signed(long value) {
    return number(zigzag(value));
  }

  static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  /** Writes a number into an array, and returns the index after it. */
  static int number(long value, byte[] into, int at) {
    int next = at;
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      into[next++] = (byte) (rest | 0x80);
    }
    into[next++] = (byte) rest;
    return next;
  }

  Packing flag(boolean value) {
    return number(value ? 1 : 0);
  }

  Packing optional(@Nullable Long value) {
    return value == null ? flag(false) : flag(true).signed(value);
  }

  /** Little-endian. */
  Packing fixed(long value, int bytes) {
    for (int i = 0; i < bytes; i++) {
      write((int) (value >>> (Byte.SIZE * i)));
    }
    return this;
  }

  Packing text(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    number(bytes.length).writeBytes(bytes);
    return this;
  }
}
