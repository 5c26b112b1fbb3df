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
public final class MemorySink implements HistorySink {
  private ByteBuffer bytes = ByteBuffer.allocate(Tail.HEADER_BYTES + 64);

  @SuppressWarnings("NullAway.Init")
  private Tail tail;

  private boolean unrecorded;

  @Override
  public ByteBuffer map() {
    return bytes;
  }

  @Override
  public void attach(Tail writer) {
    tail = writer;
    tail.goOnFrom(0);
    tail.moveTo(Tail.HEADER_BYTES, bytes.capacity() - Tail.HEADER_BYTES);
  }

  public int length() {
    return (int) tail.length();
  }

  public void read(long offset, byte[] into, int at, int count) {
    Objects.checkFromIndexSize(offset, count, length());
    bytes.get(Tail.HEADER_BYTES + (int) offset, into, at, count);
  }

  @Override
  public boolean hasRoom(int count) {
    return true;
  }

  @Override
  public void startBlock(long length) {
    int capacity = Math.multiplyExact(2, bytes.capacity());
    bytes = ByteBuffer.allocate(capacity).put(0, bytes.array());
    tail.remap(bytes);
    tail.moveTo(tail.address(), capacity - Tail.HEADER_BYTES);
  }

  @Override
  public void commit() {
    tail.allowShortRecordsUpTo(tail.isRecording() ? Long.MAX_VALUE : 0);
  }

  @Override
  public void overdraw(boolean allowed) {}

  @Override
  public void saveEntry(int index, long history, long time) {}

  @Override
  public void whenRoomReturns(BooleanSupplier resume) {}

  @Override
  public void doChores() {}

  @Override
  public @Nullable SharedSink shared(AtomicReferenceArray<Proposal> proposals) {
    return null;
  }

  @Override
  public boolean beginEnding() {
    return unrecorded;
  }

  @Override
  public void rollBack() {}

  @Override
  public void setUnrecorded(boolean now) {
    unrecorded = now;
  }

  @Override
  public void markHeardLate() {}

  @Override
  public void markStampLost() {}

  @Override
  public boolean wasStampLost() {
    return false;
  }

  @Override
  public void close() {}
}
