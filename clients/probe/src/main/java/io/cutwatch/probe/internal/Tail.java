package io.cutwatch.probe.internal;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The writing end of a history: the numbers that a reader will derive, where the next byte goes,
 * and the header's commit word and two copies of the state. A commit completes the spare copy, and
 * then makes it current and publishes the length with one store. So a kill at any instruction
 * leaves a length and a state that agree. Between commits the copies differ only in their time, so
 * a receive needs three stores. Not thread-safe.
 *
 * <p>A mostly idle process calls with cold caches, and pays for each object that it touches. So a
 * probe is one object, built up in layers from this class, whose inherited word is the lock of a
 * {@link LockedWriter}. See journal/probe-cost.md.
 *
 * <pre>
 *  64  length * 2 + which state is current
 *  80  timing: 1 + the length at which the wall clock was last read for a record
 * 128  state 0: time, position, wall, counts          160  state 1
 * counts: peers * 2^32 + flags * 8 + DROPPING, TAINTED and ENDED
 * </pre>
 */
@SuppressWarnings("serial")
public class Tail extends AtomicInteger {
  public static final int COMMIT_AT = 64;
  public static final int TIMING_AT = 80;
  public static final int POSITION = 8;
  public static final int WALL = 16;
  public static final int COUNTS = 24;
  public static final int DROPPING = 1;
  public static final int TAINTED = 2;
  public static final int ENDED = 4;
  public static final int FLAGS_SHIFT = 3;

  private static final int STATES_AT = 128;
  private static final int STATE_SHIFT = 5;
  private static final int STATE_BYTES = 1 << STATE_SHIFT;

  static final int HEADER_BYTES = STATES_AT + 2 * STATE_BYTES;

  /** A short record is put as one or two words. What lies past its end is never published. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  /** Used directly, since the quick compiler stops inlining it a few calls down. */
  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** What {@link #commitShort} takes for a record with no key. */
  static final long NO_KEY = -1;

  /** Lamport time. While {@link #dropping}, this and the position run ahead of the records. */
  long time;

  long position;
  long wall;

  /** PEER records written. */
  int peers;

  /** FLAG records written. */
  int flags;

  /** A GAP has been written and its SKIP has not. */
  boolean dropping;

  /** An unreadable stamp lies in this process's past. */
  boolean tainted;

  /** The last record closes or seals the history. */
  boolean ended;

  final HistorySink sink;

  /** Whether a thread that has just written should call {@link HistorySink#doChores}. */
  boolean hasChores;

  private ByteBuffer map;
  private long length;

  /** An address less the low half of its offset in the history. */
  private int shift;

  private int spareAt;

  /** Up to this length there is room for a short record. */
  private long shortEnd = -1;

  /** The length at which the present block is full. */
  private long blockEnd;

  Tail(HistorySink sink, WriterState state) {
    this.sink = sink;
    map = sink.map();
    adopt(state);
  }

  /** Takes the numbers of a commit. */
  public final void adopt(WriterState state) {
    time = state.time();
    position = state.position();
    wall = state.wall();
    peers = state.peers();
    flags = state.flags();
    dropping = state.dropping();
    tainted = state.tainted();
    ended = state.ended();
  }

  /** Whether the history is neither in a gap nor ended. */
  public boolean isRecording() {
    return !dropping && !ended;
  }

  /** Takes the numbers that racing calls have committed. */
  public void catchUp(long laterTime, long laterPosition, long laterWall) {
    time = laterTime;
    position = laterPosition;
    wall = laterWall;
  }

  /** Has the thread that is writing call {@link HistorySink#doChores}, once it has unlocked. */
  public void askForChores() {
    hasChores = true;
  }

  /**
   * Call before the wall clock is read for the next record. A pause may come before that record is
   * published, and a shipper must not say meanwhile that what the record ends still holds.
   */
  final void markTiming() {
    WORDS.set(map, TIMING_AT, length + 1);
    VarHandle.releaseFence();
  }

  /** The same for a racing call, which may be late, and whose record is to follow this length. */
  final void markTiming(long before) {
    long found;
    do {
      found = (long) WORDS.getVolatile(map, TIMING_AT);
    } while (found <= before && !WORDS.compareAndSet(map, TIMING_AT, found, before + 1));
  }

  /** Goes on in a larger copy. */
  void remap(ByteBuffer larger) {
    map = larger;
  }

  /** Where the state lies that this commit word makes current. */
  public static int stateAt(long commitWord) {
    return STATES_AT + STATE_BYTES * (int) (commitWord & 1);
  }

  /** Goes on from another writer's commit. The next must be {@link #commit}. */
  public void goOnFrom(long commitWord) {
    length = commitWord >>> 1;
    spareAt = stateAt(~commitWord);
    refuseShortRecords();
  }

  /** The history's bytes, committed or not. */
  public long length() {
    return length;
  }

  public int address() {
    return (int) length + shift;
  }

  /** The history goes on at this address, in one piece until it has the length {@code end}. */
  public void moveTo(int address, long end) {
    shift = address - (int) length;
    blockEnd = end;
  }

  public long blockEnd() {
    return blockEnd;
  }

  /** Appends bytes, for which there must be room. */
  final void write(byte[] bytes, int count) {
    for (int done = 0; done < count; ) {
      if (length == blockEnd) {
        sink.startBlock(length);
      }
      int piece = (int) Math.min(count - done, blockEnd - length);
      map.put(address(), bytes, done, piece);
      length += piece;
      done += piece;
    }
  }

  /** Follows a {@link #commit}. The bytes up to this length must be free. */
  public void allowShortRecordsUpTo(long end) {
    shortEnd = end - SHORT_BYTES;
  }

  public void refuseShortRecords() {
    shortEnd = -1;
  }

  /** Publishes what has been written, with any state. */
  public final void commit() {
    int bits = (dropping ? DROPPING : 0) | (tainted ? TAINTED : 0) | (ended ? ENDED : 0);
    long counts = ((long) peers << 32) | ((long) flags << FLAGS_SHIFT) | bits;
    for (int copy = 0; copy < 2; copy++) {
      WORDS.set(map, spareAt + POSITION, position);
      WORDS.set(map, spareAt + WALL, wall);
      WORDS.set(map, spareAt + COUNTS, counts);
      if (copy == 0) {
        WORDS.set(map, spareAt, time);
        publish();
      }
    }
  }

  /** 0 if a record whose first two numbers have these bits can go to {@link #commitShort}. */
  final long longWay(long bits) {
    return (bits >>> Varints.SHORT_BITS) | ((shortEnd - length) >>> 63);
  }

  /** Appends and commits two short numbers and perhaps a key, if the counts have not changed. */
  final void commitShort(long head, long number, long key) {
    long word = Varints.pair(head, number);
    int count = Varints.pairLength(head, number);
    long rest = key;
    if (key >>> (Varints.SHORT_BITS - 1) == 0 && count <= Long.BYTES - Varints.SHORT_BYTES) {
      word |= (long) Varints.shortWord((int) key << 1) << (count << 3);
      count += Varints.shortLength((int) key << 1);
      rest = NO_KEY;
    }
    if (rest == NO_KEY && blockEnd - length >= Long.BYTES) {
      WORDS.set(map, address(), word);
      length += count;
    } else {
      appendAnywhere(word, count, rest);
    }
    WORDS.set(map, spareAt, time);
    publish();
  }

  /** The same for a record that has also moved the position and the wall time. */
  final void commitShortEvent(long head, long number, long key) {
    for (int copy = 0; copy < 2; copy++) { // A loop is less code for a cold process to fetch.
      WORDS.set(map, spareAt + POSITION, position);
      WORDS.set(map, spareAt + WALL, wall);
      if (copy == 0) {
        commitShort(head, number, key);
      }
    }
  }

  /** Appends the low bytes of a word, and then any key. */
  private void appendAnywhere(long firstWord, int firstCount, long key) {
    long word = firstWord;
    int count = firstCount;
    for (long rest = key; ; rest = NO_KEY) {
      int room = (int) Math.min(Long.BYTES, blockEnd - length);
      if (room == Long.BYTES) {
        WORDS.set(map, address(), word);
      } else if (room > 0) { // The bytes past the block's end are another block's.
        int lastWordAt = address() + room - Long.BYTES;
        long earlier = LittleEndian.word(map, lastWordAt) & (-1L >>> (room * Byte.SIZE));
        WORDS.set(map, lastWordAt, earlier | (word << ((Long.BYTES - room) * Byte.SIZE)));
      }
      if (count > room) {
        length = blockEnd;
        sink.startBlock(length);
        WORDS.set(map, address(), word >>> (room * Byte.SIZE));
        count -= room;
      }
      length += count;
      if (rest == NO_KEY) {
        return;
      }
      word = Varints.word(rest << 1);
      count = Varints.length(word);
    }
  }

  private void publish() {
    VarHandle.releaseFence();
    WORDS.set(map, COMMIT_AT, commitWord());
    VarHandle.storeStoreFence(); // The other copy is spare only now.
    spareAt ^= STATE_BYTES;
  }

  private long commitWord() {
    return (length << 1) | ((spareAt >> STATE_SHIFT) & 1);
  }
}
