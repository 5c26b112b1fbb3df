package io.cutwatch.probe.internal;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Where a history's bytes go. It is called by one thread at a time, but for {@link #doChores}. */
public interface HistorySink {
  /** Whether this many bytes can be written and still leave room for a GAP record. */
  boolean hasRoom(int bytes);

  /** While set, only a full disk refuses a record: a history's start and end must be written. */
  void overdraw(boolean allowed);

  void write(byte[] bytes, int length);

  /** Writes the low bytes of a little-endian word. */
  void writeWord(long word, int length);

  /** Publishes what has been written and the state that goes with it, as one step. */
  void commit(WriterState state);

  /** Where short records may go without this sink, as long as the tail has room. */
  Tail tail();

  /** Keeps one entry of the vector clock for a successor. Indexes are first used in order. */
  void saveEntry(int index, long history, long time);

  /** Has another thread call {@code resume} whenever there is room, until it returns true. */
  void whenRoomReturns(BooleanSupplier resume);

  /** Whether the thread that wrote last should call {@link #doChores}, once it has unlocked. */
  boolean hasChores();

  /** Makes the system calls that keep room ahead of the writer. Any threads may do so at once. */
  void doChores();

  /** Lets threads write these at once from now on. Returns null if this sink cannot. */
  @Nullable SharedSink shared(AtomicReferenceArray<Proposal> proposals);

  /** Lets the next writer take its turn. */
  void close();
}
