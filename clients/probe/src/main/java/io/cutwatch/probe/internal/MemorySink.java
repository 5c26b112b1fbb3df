package io.cutwatch.probe.internal;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a whole history on the heap, after a header that only its {@link Tail} uses. It never runs
 * out of room, and has no successor to serve.
 */
final class MemorySink implements HistorySink {
  private ByteBuffer bytes = ByteBuffer.allocate(Tail.HEADER_BYTES + 64);
  private final Tail tail = new Tail(bytes);

  MemorySink() {
    tail.goOnFrom(0);
    tail.moveTo(Tail.HEADER_BYTES, Long.MAX_VALUE);
  }

  int length() {
    return (int) tail.length();
  }

  void read(long offset, byte[] into, int at, int count) {
    Objects.checkFromIndexSize(offset, count, length());
    bytes.get(Tail.HEADER_BYTES + (int) offset, into, at, count);
  }

  @Override
  public boolean hasRoom(int count) {
    return true;
  }

  @Override
  public void write(byte[] record, int count) {
    int needed = Math.addExact(tail.address(), count);
    if (needed > bytes.capacity()) {
      bytes = ByteBuffer.allocate(Math.max(needed, 2 * bytes.capacity())).put(0, bytes.array());
      tail.remap(bytes);
    }
    bytes.put(tail.address(), record, 0, count);
    tail.advance(count);
  }

  @Override
  public void writeWord(long word, int count) {
    tail.put(word, count);
  }

  @Override
  public void commit(WriterState state) {
    boolean isOpen = !state.dropping && !state.ended;
    tail.allowShortRecordsUpTo(isOpen ? bytes.capacity() - Tail.HEADER_BYTES : 0);
  }

  @Override
  public Tail tail() {
    return tail;
  }

  @Override
  public void overdraw(boolean allowed) {}

  @Override
  public void saveEntry(int index, long history, long time) {}

  @Override
  public void whenRoomReturns(BooleanSupplier resume) {}

  @Override
  public boolean hasChores() {
    return false;
  }

  @Override
  public void doChores() {}

  @Override
  public @Nullable SharedSink shared(AtomicReferenceArray<Proposal> proposals) {
    return null;
  }

  @Override
  public void close() {}
}
