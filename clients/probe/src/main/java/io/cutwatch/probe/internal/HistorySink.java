package io.cutwatch.probe.internal;

import io.cutwatch.probe.StampBoard;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Where a history's bytes go. It is called by one thread at a time, but for {@link #doChores}. */
public interface HistorySink {
  /** The bytes that a {@link Tail} writes to. */
  ByteBuffer map();

  /** Puts the tail at the end of the history. It comes before any of the calls below. */
  void attach(Tail tail);

  /** Whether this many bytes can be written and still leave room for a GAP record. */
  boolean hasRoom(int bytes);

  /** While set, only a full disk refuses a record: a history's start and end must be written. */
  void overdraw(boolean allowed);

  /** Gives the history, whose last block is full at this length, another: {@link Tail#moveTo}. */
  void startBlock(long length);

  /** Publishes what has been written and the tail's state, as one step. */
  void commit();

  /** Puts the tail back at the last commit. */
  void rollBack();

  /** Keeps one entry of the vector clock for a successor. Indexes are first used in order. */
  void saveEntry(int index, long history, long time);

  /** Has another thread call {@code resume} whenever there is room, until it returns true. */
  void whenRoomReturns(BooleanSupplier resume);

  /** Makes the system calls that keep room ahead of the writer. Any threads may do so at once. */
  void doChores();

  /** Lets threads write these at once from now on. Returns null if this sink cannot. */
  @Nullable SharedSink shared(AtomicReferenceArray<Proposal> proposals);

  /** Returns whether a change has gone unrecorded, for which a GAP is due. */
  boolean beginEnding();

  /** Says whether one has. It may follow the close, and then needs {@link #doChores}. */
  void setUnrecorded(boolean unrecorded);

  /** Tells the history's next probe that the clock lacks a receive which came after the close. */
  void markHeardLate();

  /** Tells the processes of this spool that a message with no stamp may be one of theirs. */
  void markStampLost();

  /** Whether any has. Any thread may ask. */
  boolean wasStampLost();

  /** The board that the processes of this spool share. Any thread may ask. */
  default StampBoard board() {
    return StampBoard.NONE;
  }

  /** Lets the next writer take its turn. */
  void close();
}
