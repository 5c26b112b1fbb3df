package io.cutwatch.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes numbers in groups of seven bits, lowest first, and bytes after their count. */
final class Packer {
  private static final int MAX_NUMBER_BYTES = 10;

  private byte[] buffer = new byte[256];
  private int size;

  Packer number(long value) {
    reserve(MAX_NUMBER_BYTES);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  Packer flag(boolean value) {
    return number(value ? 1 : 0);
  }

  Packer bytes(byte[] value) {
    number(value.length).reserve(value.length);
    System.arraycopy(value, 0, buffer, size, value.length);
    size += value.length;
    return this;
  }

  Packer text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  Packer optionalNumber(@Nullable Long value) {
    return value == null ? flag(false) : flag(true).number(value);
  }

  Packer optionalText(@Nullable String value) {
    return value == null ? flag(false) : flag(true).text(value);
  }

  /** Returns what has been written, and starts again. */
  byte[] take() {
    byte[] written = Arrays.copyOf(buffer, size);
    size = 0;
    return written;
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      buffer = Arrays.copyOf(buffer, Math.max(size + bytes, 2 * buffer.length));
    }
  }
}
