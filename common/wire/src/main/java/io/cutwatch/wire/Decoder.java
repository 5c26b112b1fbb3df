package io.cutwatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads fields from untrusted bytes. Every failure is a {@link MalformedException}. */
public final class Decoder {
  public static final int MAX_TEXT_BYTES = 4096;

  static final long MAX_HISTORY_ID = (1L << 48) - 1;

  /** Far above any real length, and low enough that sums of lengths cannot overflow. */
  private static final long MAX_LENGTH = 1L << 56;

  private static final int MAX_LIST_ITEMS = 1 << 18;

  private final byte[] buffer;
  private final int size;
  private int position;

  public Decoder(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  /** Reads part of an array, of which it keeps nothing in what it returns. */
  public Decoder(byte[] buffer, int from, int to) {
    this.buffer = buffer;
    position = from;
    size = to;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < size; shift += 7) {
      byte next = buffer[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is cut short or too long");
  }

  public long signed() {
    long zigzag = number();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** An offset or length in a history. */
  public long length() {
    return checkLength(number());
  }

  public int upTo(int max) {
    return (int) checkRange(number(), max);
  }

  public boolean flag() {
    return upTo(1) == 1;
  }

  public byte[] bytes() {
    int length = skip();
    return Arrays.copyOfRange(buffer, position - length, position);
  }

  public String text() {
    return text(MAX_TEXT_BYTES);
  }

  public String text(int maxBytes) {
    int length = (int) checkRange(skip(), maxBytes);
    return new String(buffer, position - length, length, UTF_8);
  }

  /** Passes over bytes or a text, and returns how long that was. */
  public int skip() {
    int length = (int) checkRange(number(), size - position);
    position += length;
    return length;
  }

  public <T> List<T> list(Supplier<T> item) {
    return listOf(same -> item.get());
  }

  /** For the path of pages, since making a lambda that captures is slow in cold code. */
  <T> List<T> listOf(Function<Decoder, T> item) {
    int count = upTo(Math.min(MAX_LIST_ITEMS, size - position));
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(item.apply(this));
    }
    return items;
  }

  public int size() {
    return size;
  }

  public boolean hasMore() {
    return position < size;
  }

  static long checkLength(long value) {
    return checkRange(value, MAX_LENGTH);
  }

  static long checkRange(long value, long max) {
    if (value < 0 || value > max) {
      throw new MalformedException(value + " is not between 0 and " + max);
    }
    return value;
  }
}
