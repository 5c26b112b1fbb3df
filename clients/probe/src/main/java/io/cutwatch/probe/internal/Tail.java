package io.cutwatch.probe.internal;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The writing end of a mapped spool: where the next byte goes, and the header's commit word and two
 * copies of the state. A commit completes the spare copy, and then makes it current and publishes
 * the length with one store. So a kill at any instruction leaves a length and a state that agree.
 * Between commits the copies differ only in their time, so a receive needs three stores.
 *
 * <p>Short records come straight here, past the {@link HistorySink}. The methods that a receive
 * uses have no branch, and are small enough for the quick compiler to inline. Not thread-safe.
 *
 * <pre>
 *  64  length * 2 + which state is current
 * 128  state 0: time, position, wall, counts          160  state 1
 * counts: peers * 2^32 + flags * 8 + DROPPING, TAINTED and ENDED
 * </pre>
 */
public final class Tail {
  public static final int COMMIT_AT = 64;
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

  private ByteBuffer map;
  private long length;

  /** An address less the low half of its offset in the history. */
  private int shift;

  private int spareAt;

  /** Up to this length there is room for a short record. */
  private long shortEnd = -1;

  /** Up to this length a word lies in one piece. */
  private long pieceEnd = -1;

  public Tail(ByteBuffer map) {
    this.map = map;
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
    pieceEnd = end - Long.BYTES;
  }

  public void advance(int count) {
    length += count;
  }

  /** Follows a {@link #commit}. The bytes up to this length must be free. */
  public void allowShortRecordsUpTo(long end) {
    shortEnd = end - SHORT_BYTES;
  }

  public void refuseShortRecords() {
    shortEnd = -1;
  }

  /** Publishes what has been written, with any state. */
  public void commit(WriterState state) {
    int bits =
        (state.dropping ? DROPPING : 0) | (state.tainted ? TAINTED : 0) | (state.ended ? ENDED : 0);
    long counts = ((long) state.peers << 32) | ((long) state.flags << FLAGS_SHIFT) | bits;
    LittleEndian.putWord(map, spareAt + COUNTS, counts);
    commitEvent(state);
    LittleEndian.putWord(map, spareAt + COUNTS, counts);
  }

  /** 0 if there is room for a short record, and otherwise 1. */
  long lacksRoom() {
    return (shortEnd - length) >>> 63;
  }

  /** Whether a word must go through {@link HistorySink#writeWord}, not {@link #put}. */
  public boolean isNearBlockEnd() {
    return length > pieceEnd;
  }

  /** Appends the low bytes of a little-endian word. */
  public void put(long word, int count) {
    WORDS.set(map, address(), word);
    advance(count);
  }

  /** The same as {@link #commit}, if the counts have not changed. */
  void commitEvent(WriterState state) {
    for (int copy = 0; copy < 2; copy++) {
      WORDS.set(map, spareAt + POSITION, state.position);
      WORDS.set(map, spareAt + WALL, state.wall);
      if (copy == 0) {
        putTime(state.time);
        publish();
      }
    }
  }

  /** With {@link #publish}, the same as {@link #commit} if only the time has changed. */
  void putTime(long time) {
    WORDS.set(map, spareAt, time);
  }

  void publish() {
    VarHandle.releaseFence();
    WORDS.set(map, COMMIT_AT, commitWord());
    VarHandle.storeStoreFence(); // The other copy is spare only now.
    spareAt ^= STATE_BYTES;
  }

  private long commitWord() {
    return (length << 1) | ((spareAt >> STATE_SHIFT) & 1);
  }
}
