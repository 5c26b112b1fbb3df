package io.cutwatch.probe.spool;

import static io.cutwatch.probe.spool.SpoolFile.BLOCK_BYTES;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.Warnings;
import io.cutwatch.probe.spool.ExitDetector.Finding;
import io.cutwatch.probe.spool.Ownership.Owner;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * The shipper's view of one history. While the shipper keeps up, {@link #length}, {@link #read} and
 * {@link #release} touch only mapped memory. Not thread-safe, and a history must have one reader.
 */
public final class SpoolReader implements AutoCloseable {
  /** Who, if anyone, may still add to a history. */
  public enum State {
    /** Its process is running or paused. */
    ALIVE,

    /** A process is just opening or closing it, or is exiting. Ask again shortly. */
    CHANGING,

    /** This reader cannot see its process, which may be dead, exiting or only without its locks. */
    UNKNOWN,

    /** Its process died without closing it, or changed a flag afterwards. It should be sealed. */
    DEAD,

    /** It is closed or sealed. A restart may continue it until the run is marked finished. */
    ENDED,

    /** Its process died, or came too late, before writing anything. It is no history: skip it. */
    EMPTY,

    /** The host has rebooted since, so its bytes and its length cannot be trusted. */
    EARLIER_BOOT
  }

  /**
   * Later slots are read with system calls, so that those which only a backlog uses never count
   * toward the shipper's resident memory.
   */
  static final int MAPPED_SLOTS = 2;

  private final SpoolEntry entry;
  private final SpoolFile file;
  private final Overflow overflow;
  private final LifeMarks marks;
  private final WriterLock lock;
  private final ExitDetector exits;
  private final boolean fromThisBoot;
  private final @Nullable PageWindow window;
  private @Nullable RandomAccessFile unmapped;

  /** When its process was first found exiting, with the history at this commit. */
  private record Exit(long commit, long foundMicros) {}

  private @Nullable Exit exit;

  // Copies of what the header says, where each further field read would be a miss of the cache.
  private long released;
  private long knownLength;
  private long block = -1;
  private boolean blockIsMapped;
  private int blockAddress;

  // A copy of the last bytes before the known length, which a SpoolScan has made.
  private byte[] ahead = {};
  private int aheadEnd;
  private int aheadCount;

  SpoolReader(SpoolEntry entry, int mappedSlots, @Nullable PageWindow window) throws IOException {
    this.window = window;
    this.entry = entry;
    this.file = SpoolFile.openFront(entry, mappedSlots);
    this.released = file.released();
    this.overflow = new Overflow(entry, file);
    this.marks = new LifeMarks(entry, file);
    this.lock = new WriterLock(entry);
    this.exits = new ExitDetector(entry, file, lock);
    try {
      if (!file.isFromThisBoot() && lock.isHeldByProbe()) {
        file.markSeenInThisBoot();
      }
      this.fromThisBoot = file.isFromThisBoot();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  public String process() {
    return file.process();
  }

  public StampKind kind() {
    return file.kind();
  }

  /** When the spool was created, by the wall clock. */
  public long openedMillis() {
    return file.openedMillis();
  }

  /** Tells it from another history that drew the same id. It never changes. */
  public long fingerprint() {
    return Hash.of(0, file.openedMillis() + " " + file.bootStartMillis() + " " + process());
  }

  /** The wall clock less the monotonic one at that time. It is 0 if unknown, or of another boot. */
  public long bootStartMillis() {
    return fromThisBoot ? file.bootStartMillis() : 0;
  }

  /** How many bytes have been published. They are whole records, and never change. */
  public long length() {
    return file.length();
  }

  /** The offset that was last released, by this reader or an earlier one. */
  public long released() {
    return released;
  }

  /**
   * Copies bytes that lie between {@link #released} and {@link #length}.
   *
   * @throws java.nio.file.NoSuchFileException if a file that had them has been deleted
   * @throws java.io.EOFException if it has been truncated
   * @throws DamagedBacklogException if it has other bytes than were written
   */
  public void read(long offset, byte[] into, int at, int count) throws IOException {
    if (offset < released() || count < 0 || isPastEnd(offset + count)) {
      throw new IndexOutOfBoundsException(
          count + " bytes at " + offset + " are outside " + released() + " to " + length());
    }
    if (offset >= knownLength - aheadCount && offset + count <= knownLength) {
      System.arraycopy(ahead, aheadEnd - (int) (knownLength - offset), into, at, count);
      return;
    }
    for (int done = 0; done < count; ) {
      done += readSome(offset + done, into, at + done, count - done);
    }
  }

  /** Gives up the bytes below this offset, so that their space is reused. */
  public void release(long offset) throws IOException {
    if (isPastEnd(offset)) {
      throw new IndexOutOfBoundsException(offset + " is past the history's end, " + length());
    }
    long before = released();
    if (offset > before) {
      marks.confirmed(offset);
      released = offset;
      file.setReleased(offset);
      overflow.deleteBetween(before, offset);
    }
  }

  /** Notes that the ledger has listed the history with this length. */
  public void listed(long length) throws IOException {
    marks.listed(length);
  }

  /**
   * Finds the state, with two system calls if the process lives. Read the wall clock before this
   * call and the length after it: if the state is ALIVE, the process was alive at that time with a
   * history no longer than that.
   */
  public State state() throws IOException {
    if (!fromThisBoot) {
      return State.EARLIER_BOOT;
    }
    long commit = file.commitWord();
    boolean empty = length() == 0;
    boolean ended = file.state().ended();
    // Asked first, since an exit that has ended by then has also freed the lock.
    Finding found = ended ? Finding.NOT_EXITING : exits.look();
    Owner owner = lock.owner();
    if (owner == Owner.ALIVE) {
      exit = found == Finding.EXITING ? new Exit(commit, foundDeadMicros()) : null;
      if (empty || ended || found == Finding.EXITING) {
        return State.CHANGING;
      }
      return found == Finding.NOT_EXITING ? State.ALIVE : State.UNKNOWN;
    }
    exits.forgetOwner();
    if (commit != file.commitWord()) {
      return State.CHANGING;
    }
    if (empty) {
      return State.EMPTY;
    }
    if (ended && !file.hasUnrecorded()) {
      return State.ENDED;
    }
    return owner == Owner.NONE ? State.DEAD : State.UNKNOWN;
  }

  /**
   * Whether a record after this length may have an earlier time than the present. Its process may
   * be paused between reading the clock and publishing.
   */
  public boolean hasTimedBeyond(long length) {
    return file.hasTimedBeyond(length);
  }

  /**
   * The time of a history's last timed record.
   *
   * @param readAt rises whenever the wall clock is read for a record
   * @param isPending the record of the last such reading is not among the bytes
   */
  public record Timing(long length, long readAt, long wallMicros, boolean isPending) {}

  public Timing timing() {
    return file.timing();
  }

  /**
   * By how much the time of creation lies outside those that the kernel gave its files: before the
   * lock's, which is made first, or after the main file's. It is 0 between the two.
   */
  public long openedBeyondItsFilesMillis() throws IOException {
    long main =
        Files.readAttributes(entry.file(), BasicFileAttributes.class).creationTime().toMillis();
    long lock = Math.min(main, Files.getLastModifiedTime(entry.lockFile()).toMillis());
    return openedMillis() - Math.max(lock, Math.min(main, openedMillis()));
  }

  /** The latest time of its records and sightings. */
  public long lastAliveMicros() {
    return file.lastAliveMicros();
  }

  /** Tells a restart that the process, which has ended, may have outlived any earlier time. */
  public void mayHaveLivedUntil(long wallMicros) {
    if (wallMicros > file.deadByMicros()) {
      file.setFoundDeadMicros(wallMicros);
    }
  }

  /** Notes that the process was alive at this wall time, for whoever seals the history. */
  public void sighted(long wallMicros) {
    if (wallMicros > file.lastSeenMicros()) {
      file.setLastSeenMicros(wallMicros);
    }
  }

  /** Whether the history was closed or sealed and all of it released, so that no reboot hurts. */
  public boolean isEndedAndReleased() {
    return isEnded() && released() == length();
  }

  /** Whether a change went unrecorded, of which the history does not yet tell. */
  public boolean hasUnrecorded() {
    return file.hasUnrecorded();
  }

  /**
   * Ends the history of a dead process, which makes it whole. Returns whether it is now ended; it
   * is not if a successor has taken it, or if the disk is full and nothing has been released.
   */
  public boolean seal() throws IOException {
    try (WriterLock turn = new WriterLock(entry)) {
      if (!fromThisBoot || !turn.tryTakeTurn() || length() == 0) {
        return false;
      }
      if (!isEnded()) {
        long deadByMicros = foundDeadMicros();
        file.setFoundDeadMicros(deadByMicros);
        new SpoolSink(entry, SpoolFile.open(entry), turn, Long.MAX_VALUE)
            .recover(file::lastSeenMicros)
            .seal(deadByMicros);
      }
      return isEnded();
    }
  }

  /** Whether {@link #archive} may ever take it. */
  public boolean isArchivable() {
    return fromThisBoot && file.isArchivable();
  }

  /**
   * Takes an ended and released history out of its run's directory, and returns whether it has.
   * Then only {@link #close} may follow. The history comes back if its process restarts.
   */
  public boolean archive() throws IOException {
    try (WriterLock turn = new WriterLock(entry)) {
      if (!isArchivable() || !turn.tryTakeTurn() || !isEndedAndReleased()) {
        return false;
      }
      Archive.put(entry, kind());
      if (file.hasUnrecorded()) { // A probe that marks it any later finds it in the archive.
        Archive.restore(entry, kind());
        return false;
      }
      marks.removeAll();
      entry.deleteRest(length());
      return true;
    }
  }

  /** As {@link SpoolEntry#delete}, but without listing the directory if all is released. */
  public void delete() throws IOException {
    if (fromThisBoot && released == length()) {
      marks.removeAll();
      Files.deleteIfExists(entry.file());
      entry.deleteRest(length());
    } else {
      UnshippedMarks.around(entry).removeAllOf(entry);
      entry.delete();
    }
  }

  @Override
  public void close() {
    lock.close();
    if (window != null) {
      window.close();
    }
    try {
      if (unmapped != null) {
        unmapped.close();
      }
    } catch (IOException e) {
      Warnings.warn("cannot close " + entry.file() + ": " + e);
    }
  }

  ByteBuffer map() {
    return file.map();
  }

  long knownLength() {
    return knownLength;
  }

  /** Where in the map some bytes are, if all are in the block that it read last. Otherwise -1. */
  int mappedAddress(long from, long to) {
    long start = block * BLOCK_BYTES;
    return from >= start && to <= start + BLOCK_BYTES && blockIsMapped
        ? blockAddress + (int) (from - start)
        : -1;
  }

  /** Takes a length, and a copy of so many bytes before it, which is good until the next call. */
  void readAhead(long length, byte[] bytes, int at, int count) {
    knownLength = length;
    aheadEnd = at + count;
    aheadCount = count;
    if (ahead != bytes) { // Storing a reference would mark a card for the collector.
      ahead = bytes;
    }
  }

  /** A slow exit must not pass for a long time in which the process may have lived. */
  private long foundDeadMicros() {
    return exit != null && exit.commit == file.commitWord()
        ? exit.foundMicros
        : WallClock.SYSTEM.getAsLong();
  }

  private boolean isEnded() {
    return file.state().ended() && !file.hasUnrecorded();
  }

  private boolean isPastEnd(long offset) {
    return offset > knownLength && offset > length();
  }

  private int readSome(long offset, byte[] into, int at, int most) throws IOException {
    if (offset >= file.spilled()) {
      int count = (int) Math.min(most, BLOCK_BYTES - offset % BLOCK_BYTES);
      if (block != offset / BLOCK_BYTES) {
        block = offset / BLOCK_BYTES;
        blockAddress = file.addressOf(block * BLOCK_BYTES);
        blockIsMapped = file.isMapped(blockAddress);
      }
      readSlot(blockAddress + (int) (offset % BLOCK_BYTES), into, at, count);
      VarHandle.acquireFence();
      if (offset >= file.spilled()) { // Otherwise the slot may have been reused during the copy.
        return count;
      }
    }
    return overflow.read(offset, into, at, (int) Math.min(most, file.spilled() - offset));
  }

  private void readSlot(int address, byte[] into, int at, int count) throws IOException {
    if (file.isMapped(address)) {
      file.get(address, into, at, count);
      return;
    }
    if (window != null && count < PageWindow.BYTES) {
      window.read(address, into, at, count);
      return;
    }
    if (unmapped == null) {
      unmapped = Overflow.openToRead(entry.file());
    }
    unmapped.seek(address);
    unmapped.readFully(into, at, count);
  }
}
