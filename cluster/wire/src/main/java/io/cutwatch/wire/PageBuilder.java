package io.cutwatch.wire;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Writes one {@link Page} after another. */
public final class PageBuilder {
  private final Encoder front = new Encoder();
  private final Encoder headers = new Encoder();
  private byte[] data = new byte[256];
  private int dataBytes;
  private int count;
  private long lastHistory;
  private long lastAliveMicros;

  /** The array into which the next piece's bytes go, at {@link #position}. */
  public byte[] room(int length) {
    if (data.length - dataBytes < length) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, dataBytes + length));
    }
    return data;
  }

  public int position() {
    return dataBytes;
  }

  /** Adds the piece whose bytes were put into the {@link #room}. Ids must not fall. */
  public void add(long history, long offset, int length, long aliveMicros) {
    headers.number(history - lastHistory).number(offset).number(length);
    headers.signed(aliveMicros - lastAliveMicros);
    lastHistory = history;
    lastAliveMicros = aliveMicros;
    dataBytes += length;
    count++;
  }

  /** Adds a copy of some bytes. */
  public PageBuilder add(long history, long offset, byte[] bytes, long aliveMicros) {
    System.arraycopy(bytes, 0, room(bytes.length), dataBytes, bytes.length);
    add(history, offset, bytes.length, aliveMicros);
    return this;
  }

  /** About the size of the page so far, and 0 only if it has no piece. */
  public int size() {
    return headers.size() + dataBytes;
  }

  public Page build() {
    return build(byte[]::new);
  }

  /** Ends the page, in an array of at least the length asked for, and starts the next. */
  public Page build(IntFunction<byte[]> arrays) {
    front.clear();
    front.number(count).number(headers.size());
    int length = front.size() + size();
    byte[] bytes = arrays.apply(length);
    System.arraycopy(front.array(), 0, bytes, 0, front.size());
    System.arraycopy(headers.array(), 0, bytes, front.size(), headers.size());
    System.arraycopy(data, 0, bytes, length - dataBytes, dataBytes);
    headers.clear();
    dataBytes = 0;
    count = 0;
    lastHistory = 0;
    lastAliveMicros = 0;
    return new Page(bytes, length);
  }
}
