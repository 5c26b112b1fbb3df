package io.cutwatch.shipper;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The arrays of pages that wait to be confirmed. They outlive a young collection, so new ones would
 * soon fill the old generation.
 */
final class PagePool implements IntFunction<byte[]> {
  /** The most that the pages of all streams may take. */
  final int windowBytes;

  private final List<Deque<byte[]>> freeBySize =
      IntStream.range(0, Integer.SIZE).<Deque<byte[]>>mapToObj(size -> new ArrayDeque<>()).toList();
  private long freeBytes;

  PagePool(int windowBytes) {
    this.windowBytes = windowBytes;
  }

  /** Takes an array of at least this length. */
  @Override
  public byte[] apply(int length) {
    int size = sizeOf(Math.max(length, windowBytes >> 17));
    byte[] array = freeBySize.get(size).poll();
    freeBytes -= array == null ? 0 : array.length;
    return array == null ? new byte[1 << size] : array;
  }

  void give(byte[] array) {
    if (freeBytes + array.length > windowBytes) {
      // Pages have changed in size, or a backlog has passed.
      freeBySize.forEach(Deque::clear);
      freeBytes = 0;
    }
    freeBySize.get(sizeOf(array.length)).push(array);
    freeBytes += array.length;
  }

  /** The exponent of the next power of two. */
  private static int sizeOf(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
  }
}
