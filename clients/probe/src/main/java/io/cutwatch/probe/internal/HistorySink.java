package io.cutwatch.probe.internal;

import java.util.function.BooleanSupplier;

/** Where a history's bytes go. It is called by one thread at a time. */
public interface HistorySink {
  /** Whether this many bytes can be written and still leave room for a GAP record. */
  boolean hasRoom(int bytes);

  /** While set, only a full disk refuses a record: a history's start and end must be written. */
  void overdraw(boolean allowed);

  void write(byte[] bytes, int length);

  /** Publishes what has been written and the state that goes with it, as one step. */
  void commit(WriterState state);

  /** Starts a short record with the low bytes of a little-endian word. */
  void writeShort(long word, int length);

  /**
   * Writes the last or only word of a short record, and commits it.
   *
   * @param onlyTime whether the rest of the state is as last committed
   */
  void commitShort(long word, int length, WriterState state, boolean onlyTime);

  /** Keeps one entry of the vector clock for a successor. Indexes are first used in order. */
  void saveEntry(int index, long history, long time);

  /** Has another thread call {@code resume} whenever there is room, until it returns true. */
  void whenRoomReturns(BooleanSupplier resume);

  /** Lets the next writer take its turn. */
  void close();
}
