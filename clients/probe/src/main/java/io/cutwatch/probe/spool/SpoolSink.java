package io.cutwatch.probe.spool;

import io.cutwatch.probe.StampBoard;
import io.cutwatch.probe.internal.Backoff;
import io.cutwatch.probe.internal.HistorySink;
import io.cutwatch.probe.internal.LittleEndian;
import io.cutwatch.probe.internal.Proposal;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.SharedSink;
import io.cutwatch.probe.internal.Tail;
import io.cutwatch.probe.internal.Warnings;
import java.io.File;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A spool file as its writer sees it.
 *
 * <p>Each new block takes the lowest free slot, so a probe whose shipper keeps up goes round the
 * same few pages. When half the slots are taken, the {@link Housekeeper} spills them to overflow
 * files. If it has not done so by three quarters, each caller that starts a block spills a few,
 * once it has unlocked. Only if all are taken even so does a caller spill under the lock, since
 * that is better than a gap.
 */
final class SpoolSink extends SpoolFile implements HistorySink {
  private static final int GAP_BYTES = 16;

  /** Ordinary records leave room for a GAP and for the few that end or restart a history. */
  private static final int RESERVED_BYTES = 256;

  private static final int ALL_SLOTS = -1;
  private static final int BLOCKS_IN_A_CHORE = 4;

  private final SpoolEntry entry;
  private final Overflow overflow;
  private final WriterLock turn;
  private final long limitBytes;

  @SuppressWarnings("NullAway.Init")
  private Tail tail;

  private boolean overdrawing;
  private long overdrawnFrom;

  /** The bytes last overdrawn. True keys that exceed the limit would else cause gap after gap. */
  private long allowance;

  /** Up to here there is known to be room. */
  private long roomEnd;

  /** How many slots were taken at a block's start, if that calls for chores that are not begun. */
  private volatile int crowding;

  private @Nullable SharedSpool shared;
  private volatile boolean spillWanted;
  private final AtomicReference<@Nullable BooleanSupplier> resume = new AtomicReference<>();

  /** A gap may have another cause, such as a stack overflow. */
  private volatile boolean wasFull;

  private boolean warned;

  /** The file, if it is on a disk that {@link CopyOnWrite} is about. */
  private @Nullable File watched;

  private volatile boolean diskStalls;
  private @Nullable BlockReserve reserve;

  /** Commits wait for the close, as a shipper takes growth before a seal for a sign of life. */
  private boolean ending;

  private final File lostStampMark;
  private volatile @Nullable StampBoard board;
  private volatile boolean closed;

  SpoolSink(SpoolEntry entry, SpoolFile file, WriterLock turn, long limitBytes) {
    super(file);
    this.entry = entry;
    this.overflow = new Overflow(entry, file);
    this.turn = turn;
    this.limitBytes = limitBytes;
    this.lostStampMark = entry.lostStampMark().toFile();
  }

  @Override
  public void attach(Tail writer) {
    tail = writer;
    tail.goOnFrom(commitWord());
    long blockEnd = (length() + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    tail.moveTo(addressOf(length()), blockEnd);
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
    long end = tail.length() + bytes;
    if ((!diskStalls || overdrawing) && (end <= roomEnd || findRoom(end))) {
      return true;
    }
    wasFull = true;
    return false;
  }

  @Override
  public void overdraw(boolean allowed) {
    if (allowed) {
      overdrawnFrom = tail.length();
    } else if (overdrawing) {
      allowance = Math.max(0, tail.length() - overdrawnFrom);
    }
    overdrawing = allowed;
    roomEnd = 0;
    tail.refuseShortRecords();
  }

  /** One method, since each that runs this seldom is first interpreted and then compiled alone. */
  @Override
  public void startBlock(long length) {
    long block = length / BLOCK_BYTES;
    int taken;
    long kept;
    for (int failures = 0; ; failures++) {
      taken = shared == null ? 0 : shared.pinnedSlots();
      long left = Math.max(LittleEndian.word(map, RELEASED_AT), LittleEndian.word(map, SPILLED_AT));
      VarHandle.acquireFence(); // Those bytes were read before their slots are used again.
      kept = block - left / BLOCK_BYTES;
      for (long earlier = block - kept; earlier < block; earlier++) {
        taken |= 1 << LittleEndian.word(map, SLOT_TABLE_AT + (int) (earlier % SLOTS));
      }
      if (taken != ALL_SLOTS) {
        break;
      }
      Backoff.pause(failures); // There is room, but descheduled threads have pinned all of it.
    }
    int slot = 0;
    while ((taken >>> slot & 1) != 0) {
      slot++;
    }
    int entryAt = SLOT_TABLE_AT + (int) (block % SLOTS);
    LittleEndian.putWord(map, entryAt, (LittleEndian.word(map, entryAt) & ~0xffL) | slot);
    tail.moveTo(SLOTS_AT + slot * BLOCK_BYTES, length + BLOCK_BYTES);
    if (kept >= SLOTS / 2) {
      crowding = (int) kept;
      tail.askForChores();
    }
  }

  @Override
  public void commit() {
    if (!ending) {
      tail.commit();
      tail.allowShortRecordsUpTo(knownRoomEnd());
    }
  }

  @Override
  public boolean beginEnding() {
    ending = true;
    return super.beginEnding();
  }

  @Override
  public void setUnrecorded(boolean unrecorded) {
    if (!unrecorded) {
      tail.commit(); // The GAP must be there first.
    }
    super.setUnrecorded(unrecorded);
  }

  @Override
  public void rollBack() {
    tail.adopt(state());
    attach(tail);
  }

  @Override
  public void markStampLost() {
    try {
      PrivateFiles.create(entry.lostStampMark());
    } catch (IOException e) {
      Warnings.warn("cannot tell other processes that a stamp was lost: " + e);
    }
  }

  @Override
  public boolean wasStampLost() {
    return lostStampMark.exists();
  }

  /** Threads that race here each map the same file. */
  @Override
  public StampBoard board() {
    StampBoard opened = board;
    if (opened == null) {
      opened = BoardFile.openOrCreate(entry.file().resolveSibling(BoardFile.NAME));
      board = opened;
    }
    return opened;
  }

  Tail tail() {
    return tail;
  }

  @Override
  public void whenRoomReturns(BooleanSupplier resumer) {
    resume.set(resumer);
    Housekeeper.wake();
  }

  @Override
  public void doChores() {
    int taken = crowding;
    crowding = 0;
    if (closed) {
      leaveArchive();
    } else if (taken >= SLOTS - SLOTS / 4) {
      spill(BLOCKS_IN_A_CHORE);
    } else if (taken != 0 && !spillWanted) {
      spillWanted = true;
      Housekeeper.wake();
    }
  }

  @Override
  public SharedSink shared(AtomicReferenceArray<Proposal> proposals) {
    shared = new SharedSpool(this, proposals);
    return shared;
  }

  @Override
  public synchronized void close() {
    tail.commit();
    closed = true;
    for (int failures = 0; shared != null && shared.pinnedSlots() != 0; failures++) {
      Backoff.pause(failures); // A successor would not know of the pins.
    }
    Housekeeper.dismiss(this);
    if (reserve != null) {
      reserve.close();
    }
    turn.close();
  }

  /** Whether the file may be a successor's. */
  boolean isClosed() {
    return closed;
  }

  /** The length up to which records need neither a new block nor a search for room. */
  long writableEnd() {
    return Math.min(tail.blockEnd(), knownRoomEnd());
  }

  /** It comes before the housekeeper adopts this sink. */
  void watchDiskIfNeeded(RecordingProbe probe) {
    if (CopyOnWrite.isOn("xfs", entry.file())) {
      reserve = new BlockReserve(entry.file(), probe::whileNoCallWrites);
      reserve.tend();
    }
    watched = CopyOnWrite.isOnBtrfs(entry.file()) ? entry.file().toFile() : null;
  }

  boolean diskStalls() {
    return diskStalls;
  }

  /** The housekeeper's work here. Returns whether it should come back without being woken. */
  boolean tend() {
    if (reserve != null) {
      reserve.tend();
    }
    if (watched != null) {
      diskStalls = CopyOnWrite.isNearlyFull(watched);
      if (diskStalls) {
        tail.refuseShortRecords(); // Should a commit undo this just now, the next turn repeats it.
        return true;
      }
    }
    return spillAndResume() || watched != null || reserve != null;
  }

  private boolean spillAndResume() {
    if (spillWanted) {
      spillWanted = false;
      spillAll();
    }
    BooleanSupplier resumer = resume.get();
    if (resumer == null) {
      return false;
    }
    if (wasFull && !warned) {
      warned = true;
      Warnings.warn("the spool of " + process() + " is full, so its history has a gap");
    }
    // Waiting for half the space keeps a struggling shipper from causing a stream of short gaps.
    if (length() - released() <= limitBytes / 2 && (hasHalfTheSlots() || spillAll())) {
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

  /** No shipper would see the mark of an unrecorded change there. */
  private void leaveArchive() {
    if (!hasUnrecorded() || !Files.exists(Archive.fileOf(entry))) {
      return;
    }
    boolean interrupted = Thread.interrupted(); // It would fail a channel.
    try (WriterLock lock = Acquisition.of(entry, false).lock()) {
      if (lock != null) {
        Archive.restore(entry, kind());
      }
    } catch (IOException e) {
      Warnings.warn("cannot record that a flag of " + process() + " changed after its close: " + e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private long knownRoomEnd() {
    return tail.isRecording() && !closed && !diskStalls ? roomEnd : 0;
  }

  private boolean hasHalfTheSlots() {
    return length() / BLOCK_BYTES - firstKeptBlock() < SLOTS / 2;
  }

  private boolean findRoom(long end) {
    int reserved = overdrawing ? GAP_BYTES : RESERVED_BYTES;
    long released = released() + allowance;
    if (!overdrawing && end - released > limitBytes) {
      return false;
    }
    if (end > slotsEnd() - reserved) {
      spill(SLOTS);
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

  /** The housekeeper's spill. A close waits for it, so that it leaves no file behind. */
  private synchronized boolean spillAll() {
    return closed || spill(SLOTS);
  }

  /** Returns false if the disk refused. The slots then fill up, and the history gets a gap. */
  private boolean spill(int mostBlocks) {
    try {
      overflow.spill(mostBlocks);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
