package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.MARK;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.NOTE;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN;
import static io.cutwatch.probe.internal.HistoryFormat.PEER;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.SKIP;
import static io.cutwatch.probe.internal.HistoryFormat.TAINT;
import static io.cutwatch.probe.internal.HistoryFormat.UNSTAMPED;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of {@link HistoryFormat} and keeps the numbers that a reader will derive from
 * them. When the sink has no room it writes a GAP, and then only counts. Not thread-safe.
 */
final class HistoryWriter {
  /** The number of a peer or flag whose record has not been written. */
  static final int UNNUMBERED = -1;

  private static final int SHORT_VARINT_BITS = 28;

  private final HistorySink sink;
  private final WriterState state;
  private final LongSupplier wallMicros;
  private final BooleanSupplier resume;
  private final Encoder record = new Encoder();
  private long eventWall;
  private long unwrittenUnstamped;

  HistoryWriter(
      HistorySink sink, WriterState state, LongSupplier wallMicros, BooleanSupplier resume) {
    this.sink = sink;
    this.state = state;
    this.wallMicros = wallMicros;
    this.resume = resume;
  }

  void open(int bits, long id, String process, String host) {
    state.wall = wallMicros.getAsLong();
    record.clear().head(OPEN, bits).varint(HistoryFormat.VERSION).id(id).text(process).text(host);
    record.varint(Encoder.zigzag(state.wall));
    append();
    sink.commit(state);
  }

  /** Returns the peer's number, or {@link #UNNUMBERED} in a gap. */
  int peer(long id) {
    record.clear().head(PEER, 0).id(id);
    int number = append() ? state.peers++ : UNNUMBERED;
    sink.commit(state);
    return number;
  }

  /** Returns the flag's number, or {@link #UNNUMBERED} in a gap. */
  int flag(String name) {
    record.clear().head(FLAG, 0).text(name);
    int number = append() ? state.flags++ : UNNUMBERED;
    sink.commit(state);
    return number;
  }

  /** Records a peer's time, passes it by {@code tick}, and returns whether it was written. */
  boolean heard(int peer, long sentAt, int tick) {
    boolean written = appendPair(2L * peer, Encoder.zigzag(sentAt - state.time));
    state.time = Math.max(state.time, sentAt) + tick;
    sink.commitTime(state);
    return written;
  }

  /** Starts an event's record. The caller adds the key, if any, and calls {@link #endEvent}. */
  Encoder beginEvent(int type, int argument, @Nullable String note) {
    record.clear();
    if (note != null) {
      record.head(NOTE, 0).text(note);
    }
    eventWall = now();
    return record.head(type, argument).varint(eventWall - state.wall);
  }

  void endEvent() {
    if (append()) {
      state.wall = eventWall;
    }
    tick();
  }

  void event(int type) {
    beginEvent(type, 0, null);
    state.tainted |= type == DAMAGE;
    state.ended &= type != RESTART;
    endEvent();
  }

  void taint() {
    record.clear().head(TAINT, 0);
    append();
    state.tainted = true;
    sink.commit(state);
  }

  void unstamped(long count) {
    unwrittenUnstamped += count;
    record.clear().head(UNSTAMPED, unwrittenUnstamped);
    if (append()) {
      unwrittenUnstamped = 0;
      sink.commit(state);
    }
  }

  void mark(int kind) {
    long wall = now();
    record.clear().head(MARK, kind).varint(wall - state.wall);
    if (append()) {
      state.wall = wall;
      state.ended = kind != MARK_ALIVE;
      sink.commit(state);
    }
  }

  /** Writes a GAP in the room that the sink keeps for it, and drops records from here. */
  void gap() {
    long wall = now();
    record.clear().head(GAP, 0).varint(wall - state.wall);
    sink.write(record.bytes(), record.length());
    state.wall = wall;
    state.dropping = true;
    tick();
    sink.whenRoomReturns(resume);
  }

  /** Stops dropping records, if there is room. */
  void skip() {
    record.clear().head(SKIP, 0).varint(state.time).varint(state.position);
    if (state.tainted) {
      record.head(TAINT, 0); // The gap may have swallowed it.
    }
    if (sink.hasRoom(record.length())) {
      sink.write(record.bytes(), record.length());
      state.dropping = false;
      sink.commit(state);
      if (unwrittenUnstamped > 0) {
        unstamped(0);
      }
    }
  }

  private void tick() {
    state.time++;
    state.position++;
    sink.commit(state);
  }

  private long now() {
    return Math.max(state.wall, wallMicros.getAsLong());
  }

  /** Appends two varints. Nearly always they fit in a word, and are written with one store. */
  private boolean appendPair(long first, long second) {
    if ((first | second) >>> SHORT_VARINT_BITS != 0) {
      record.clear().varint(first).varint(second);
      return append();
    }
    int firstBytes = Encoder.varintBytes(first);
    int secondBytes = Encoder.varintBytes(second);
    if (!mayAppend(firstBytes + secondBytes)) {
      return false;
    }
    long word = Encoder.shortVarint(second, secondBytes) << (8 * firstBytes);
    sink.write(word | Encoder.shortVarint(first, firstBytes), firstBytes + secondBytes);
    return true;
  }

  private boolean append() {
    int length = record.length();
    if (!mayAppend(length)) {
      return false;
    }
    if (length <= Long.BYTES) {
      sink.write(LittleEndian.word(record.bytes(), 0), length);
    } else {
      sink.write(record.bytes(), length);
    }
    return true;
  }

  /** Begins a gap if there is no room. */
  private boolean mayAppend(int bytes) {
    if (!state.dropping && !sink.hasRoom(bytes)) {
      gap();
    }
    return !state.dropping;
  }
}
