package io.cutwatch.checker.index;

import io.cutwatch.model.Pieces;
import java.nio.ByteBuffer;

/**
 * What decoding needs of some {@link Pieces}.
 *
 * @param length that of all pieces together
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record QueuedPage(
    int[] timelines, long[] offsets, int[] starts, int[] lengths, byte[] bytes, int length) {

  private static final int HEAP_PER_PAGE = 128;
  private static final int HEAP_PER_PIECE = 20;
  private static final int ROW_BYTES = 16;

  static QueuedPage of(Pieces pieces, int[] timelines) {
    int length = 0;
    for (int i = 0; i < timelines.length; i++) {
      length += pieces.lengths()[i];
    }
    return new QueuedPage(
        timelines, pieces.offsets(), pieces.starts(), pieces.lengths(), pieces.bytes(), length);
  }

  int count() {
    return timelines.length;
  }

  /** The offset in the store at which a piece ends. */
  long end(int piece) {
    return offsets[piece] + lengths[piece];
  }

  long heapBytes() {
    return HEAP_PER_PAGE + (long) HEAP_PER_PIECE * count() + bytes.length;
  }

  int encodedBytes() {
    return Integer.BYTES + ROW_BYTES * count() + length;
  }

  void encode(ByteBuffer out) {
    out.putInt(count());
    for (int i = 0; i < count(); i++) {
      out.putInt(timelines[i]).putLong(offsets[i]).putInt(lengths[i]);
    }
    for (int i = 0; i < count(); i++) {
      out.put(bytes, starts[i], lengths[i]);
    }
  }

  static QueuedPage decode(ByteBuffer in) {
    int count = in.getInt();
    int[] timelines = new int[count];
    long[] offsets = new long[count];
    int[] starts = new int[count];
    int[] lengths = new int[count];
    int length = 0;
    for (int i = 0; i < count; i++) {
      timelines[i] = in.getInt();
      offsets[i] = in.getLong();
      lengths[i] = in.getInt();
      starts[i] = length;
      length += lengths[i];
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return new QueuedPage(timelines, offsets, starts, lengths, bytes, length);
  }
}
