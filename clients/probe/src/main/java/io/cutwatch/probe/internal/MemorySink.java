package io.cutwatch.probe.internal;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Keeps a whole history on the heap. It never runs out of room, and has no successor to serve. */
final class MemorySink implements HistorySink {
  private byte[] bytes = new byte[64];
  private int length;

  int length() {
    return length;
  }

  void read(long offset, byte[] into, int at, int count) {
    Objects.checkFromIndexSize(offset, count, length);
    System.arraycopy(bytes, (int) offset, into, at, count);
  }

  @Override
  public boolean hasRoom(int count) {
    return true;
  }

  @Override
  public void write(byte[] record, int count) {
    reserve(count);
    System.arraycopy(record, 0, bytes, length, count);
    length += count;
  }

  @Override
  public void commitShort(long word, int count, WriterState state, boolean onlyTime) {
    writeShort(word, count);
  }

  @Override
  public void writeShort(long word, int count) {
    reserve(Long.BYTES);
    LittleEndian.putWord(bytes, length, word);
    length += count;
  }

  @Override
  public void overdraw(boolean allowed) {}

  @Override
  public void commit(WriterState state) {}

  @Override
  public void saveEntry(int index, long history, long time) {}

  @Override
  public void whenRoomReturns(BooleanSupplier resume) {}

  @Override
  public void close() {}

  private void reserve(int count) {
    int needed = Math.addExact(length, count);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
    }
  }
}
