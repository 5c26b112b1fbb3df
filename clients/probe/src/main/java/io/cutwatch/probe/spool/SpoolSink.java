package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.HistorySink;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.Warnings;
import io.cutwatch.probe.internal.WriterState;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A spool file as its writer sees it. Being the file, and not pointing to it, saves a cache miss.
 *
 * <p>Each new block takes the lowest free slot, so a probe whose shipper keeps up goes round the
 * same few pages. When half the slots are taken, the {@link Housekeeper} spills them to overflow
 * files. If it has not done so by the time that all are taken, the caller does, since a write to
 * the page cache is better than a gap.
 */
final class SpoolSink extends SpoolFile implements HistorySink {
  private static final int GAP_BYTES = 16;

  /** Ordinary records leave room for a GAP and for the few that end or restart a history. */
  private static final int RESERVED_BYTES = 256;

  private final SpoolEntry entry;
  private final Overflow overflow;
  private final WriterLock turn;
  private final long limitBytes;

  private long length;
  private long commits;
  private boolean overdrawing;

  /** Whether the file's two states differ in more than their time. */
  private boolean copiesDiffer = true;

  /** Up to here there is known to be room. */
  private long roomEnd;

  /** Where the next byte goes, and the length at which its block is full. */
  private int address;

  private long blockEnd;

  private volatile boolean spillWanted;
  private final AtomicReference<@Nullable BooleanSupplier> resume = new AtomicReference<>();
  private boolean warned;

  // Guarded by this.
  private final byte[] spillBlock = new byte[BLOCK_BYTES];
  private boolean closed;

  SpoolSink(SpoolEntry entry, SpoolFile file, WriterLock turn, long limitBytes) {
    super(file);
    this.entry = entry;
    this.overflow = new Overflow(entry, file);
    this.turn = turn;
    this.limitBytes = limitBytes;
    commits = commitWord();
    length = length();
    blockEnd = length;
    if (length % BLOCK_BYTES != 0) {
      address = addressOf(length);
      blockEnd += BLOCK_BYTES - length % BLOCK_BYTES;
    }
  }

  /** Makes a probe that has the state and the clock which the last writer left. */
  RecordingProbe recover(LongSupplier wallMicros) {
    RecordingProbe probe =
        RecordingProbe.create(entry.run(), kind(), entry.id(), this, state(), wallMicros);
    bequeathEntries(probe);
    return probe;
  }

  @Override
  public boolean hasRoom(int bytes) {
    return length + bytes <= roomEnd || findRoom(length + bytes);
  }

  @Override
  public void overdraw(boolean allowed) {
    overdrawing = allowed;
    roomEnd = 0;
  }

  @Override
  public void write(byte[] bytes, int count) {
    for (int done = 0; done < count; ) {
      if (length == blockEnd) {
        startBlock();
      }
      int piece = (int) Math.min(count - done, blockEnd - length);
      put(address, bytes, done, piece);
      advance(piece);
      done += piece;
    }
  }

  @Override
  public void writeShort(long word, int count) {
    if (blockEnd - length < Long.BYTES) {
      writeNearBlockEnd(word, count);
    } else {
      putWord(address, word); // What this puts past the record is never published.
      advance(count);
    }
  }

  @Override
  public void commitShort(long word, int count, WriterState state, boolean onlyTime) {
    writeShort(word, count);
    long commitWord = nextCommitWord();
    if (copiesDiffer || !onlyTime) {
      putAllButTime(commitWord, state);
      copiesDiffer = !onlyTime;
    }
    commitTime(commitWord, state.time);
  }

  @Override
  public void commit(WriterState state) {
    long commitWord = nextCommitWord();
    putAllButTime(commitWord, state);
    copiesDiffer = true;
    commitTime(commitWord, state.time);
  }

  @Override
  public void whenRoomReturns(BooleanSupplier resumer) {
    resume.set(resumer);
    Housekeeper.wake();
  }

  @Override
  public synchronized void close() {
    closed = true;
    Housekeeper.dismiss(this);
    turn.close();
  }

  /** The housekeeper's work here. Returns whether it should come back without being woken. */
  boolean tend() {
    if (spillWanted) {
      spillWanted = false;
      spill();
    }
    BooleanSupplier resumer = resume.get();
    if (resumer == null) {
      return false;
    }
    if (!warned) {
      warned = true;
      Warnings.warn("the spool of " + process() + " is full, so its history has a gap");
    }
    // Waiting for half the space keeps a struggling shipper from causing a stream of short gaps.
    if (length() - released() <= limitBytes / 2 && (hasHalfTheSlots() || spill())) {
      resume.set(null);
      boolean resumed = false;
      try {
        resumed = resumer.getAsBoolean();
      } finally {
        if (!resumed) {
          resume.set(resumer);
        }
      }
    }
    return resume.get() != null;
  }

  private long nextCommitWord() {
    return 2 * length + (++commits & 1);
  }

  private boolean hasHalfTheSlots() {
    return length() / BLOCK_BYTES - firstKeptBlock() < SLOTS / 2;
  }

  private boolean findRoom(long end) {
    int reserved = overdrawing ? GAP_BYTES : RESERVED_BYTES;
    long released = released();
    if (!overdrawing && end - released > limitBytes) {
      return false;
    }
    if (end > slotsEnd() - reserved) {
      spill();
    }
    roomEnd = slotsEnd() - reserved;
    if (!overdrawing && roomEnd - released > limitBytes) {
      roomEnd = released + limitBytes;
    }
    return end <= roomEnd;
  }

  private long slotsEnd() {
    return (firstKeptBlock() + SLOTS) * BLOCK_BYTES;
  }

  private long firstKeptBlock() {
    return Math.max(released(), spilled()) / BLOCK_BYTES;
  }

  private void advance(int count) {
    length += count;
    address += count;
  }

  private void writeNearBlockEnd(long word, int count) {
    for (int done = 0; done < count; done++) {
      if (length == blockEnd) {
        startBlock();
      }
      putByte(address, (byte) (word >>> (done * Byte.SIZE)));
      advance(1);
    }
  }

  private void startBlock() {
    long block = length / BLOCK_BYTES;
    int taken = 0;
    for (long kept = firstKeptBlock(); kept < block; kept++) {
      taken |= 1 << slotOf(kept);
    }
    setSlot(block, Integer.numberOfTrailingZeros(~taken));
    address = addressOf(length);
    blockEnd = length + BLOCK_BYTES;
    if (Integer.bitCount(taken) >= SLOTS / 2 && !spillWanted) {
      spillWanted = true;
      Housekeeper.wake();
    }
  }

  /** Returns false if the disk refused. The slots then fill up, and the history gets a gap. */
  private synchronized boolean spill() {
    try {
      if (!closed) {
        overflow.spill(spillBlock);
      }
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
