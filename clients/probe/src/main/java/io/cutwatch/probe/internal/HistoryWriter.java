package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.TAINT;
import static io.cutwatch.history.HistoryFormat.UNSTAMPED;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.Provenance;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of {@link HistoryFormat} and keeps the numbers that a reader will derive from
 * them. When the sink has no room it writes a GAP, and then only counts. Not thread-safe.
 */
@SuppressWarnings("serial")
abstract class HistoryWriter extends Tail {
  /** The number of a peer or flag whose record has not been written. */
  static final int UNNUMBERED = -1;

  private static final long NO_DAMAGE = Long.MAX_VALUE;

  /** Over two thousand years, and it fits in a record's head. */
  private static final long MAX_UNSEEN_MICROS = 1L << 56;

  private final LongSupplier wallMicros;
  private final Encoder record = new Encoder();
  private long unwrittenUnstamped;

  /**
   * The time of the first DAMAGE that the present gap dropped. 0 if a predecessor began the gap.
   */
  private long firstDroppedDamage;

  HistoryWriter(HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(sink, state);
    this.wallMicros = wallMicros;
  }

  /** Tries to record again after a gap, and returns whether that is no longer needed. */
  abstract boolean resume();

  /** Time * 2 + taint. */
  long clock() {
    return (time << 1) + (tainted ? 1 : 0);
  }

  /** Any thread may call this. */
  long readWallClock() {
    return wallMicros.getAsLong();
  }

  void writeOpen(int bits, long id, String process, String host, @Nullable Provenance provenance) {
    wall = wallMicros.getAsLong();
    record.clear().head(OPEN, provenance == null ? bits : bits | HistoryFormat.OPEN_PROVENANCE);
    record.varint(HistoryFormat.VERSION).id(id).text(process).text(host);
    record.signed(wall);
    if (provenance != null) {
      record
          .signed(provenance.machine())
          .signed(provenance.spool())
          .signed(provenance.bootMicros());
    }
    append();
    sink.commit();
  }

  /** Returns the peer's number, or {@link #UNNUMBERED} in a gap. */
  int writePeer(long id) {
    record.clear().head(PEER, 0).id(id);
    int number = append() ? peers++ : UNNUMBERED;
    sink.commit();
    return number;
  }

  /** Returns the flag's number, or {@link #UNNUMBERED} in a gap. */
  int writeFlag(String name, int shape) {
    record.clear().head(FLAG, shape).text(name);
    int number = append() ? flags++ : UNNUMBERED;
    sink.commit();
    return number;
  }

  /** Records a peer's time, passes it by {@code tick}, and returns whether it was written. */
  boolean heard(int peer, long sentAt, int tick) {
    long head = (long) peer << 1;
    long ahead = Encoder.zigzag(sentAt - time);
    if (longWay(head | ahead) != 0) {
      return heardAtLength(head, ahead, sentAt, tick);
    }
    pass(sentAt, tick);
    commitShort(head, ahead, NO_KEY);
    return true;
  }

  /** Moves the time to {@code tick} past the later of itself and a peer's. */
  void pass(long sentAt, int tick) {
    time += atLeastZero(sentAt - time) + tick;
  }

  /** The quick compiler makes a branch of Math.max, and this one is often mispredicted. */
  private static long atLeastZero(long value) {
    return value & ~(value >> 63);
  }

  /**
   * Records a RAISE or a LOWER, with or without a key. That is the text, or the number if the text
   * is null. With no key, they are 0 and null.
   */
  void writeChange(int type, int flag, long number, @Nullable String text, @Nullable String note) {
    long head = HistoryFormat.head(type, flag);
    markTiming();
    long elapsed = atLeastZero(wallMicros.getAsLong() - wall);
    if (note == null
        && text == null
        && (number >>> (Varints.WORD_BITS - 1) | longWay(head | elapsed)) == 0) {
      wall += elapsed;
      time++;
      position++;
      commitShortEvent(head, elapsed, hasKey(type) ? number : NO_KEY);
    } else {
      changeAtLength(type, flag, number, text, note, wall + elapsed);
    }
  }

  private static boolean hasKey(int type) {
    return type >= HistoryFormat.RAISE_KEY;
  }

  private void changeAtLength(
      int type, int flag, long number, @Nullable String text, @Nullable String note, long now) {
    beginEvent(type, flag, note, now);
    endChange(type, number, text, now);
  }

  private void endChange(int type, long number, @Nullable String text, long now) {
    if (hasKey(type)) {
      record.key(number, text);
    }
    endEvent(type, now);
  }

  /** Records a VALUE around a raise, which is given as for {@link #writeChange}. */
  void writeValue(
      int type, int flag, long number, @Nullable String text, long value, @Nullable String note) {
    long now = now();
    record.clear().note(note).varint(HistoryFormat.extendedHead(HistoryFormat.VALUE)).signed(value);
    record.event(type, flag, null, now - wall);
    endChange(type, number, text, now);
  }

  void writeEvent(int type, int argument) {
    long now = now();
    beginEvent(type, argument, null, now);
    tainted |= type == DAMAGE;
    ended &= type != RESTART;
    endEvent(type, now);
  }

  void taint() {
    record.clear().head(TAINT, 0);
    append();
    tainted = true;
    sink.commit();
  }

  void unstamped(long count) {
    unwrittenUnstamped += count;
    record.clear().head(UNSTAMPED, unwrittenUnstamped);
    if (append()) {
      unwrittenUnstamped = 0;
      sink.commit();
    }
  }

  /** It is only a hint, so a gap swallows it. */
  void writeRaisedTwice(int flag) {
    record.clear().raisedTwice(flag);
    append();
    sink.commit();
  }

  /** Returns false in a gap. */
  boolean writeSignal(int kind) {
    record.clear().signal(kind);
    boolean written = append();
    sink.commit();
    return written;
  }

  /** Only a seal has a {@code deadByMicros} that is later than the present wall time. */
  void mark(int kind, long deadByMicros) {
    long now = now();
    long unseen = Math.min(Math.max(0, deadByMicros - now), MAX_UNSEEN_MICROS);
    record.clear().head(MARK, unseen << HistoryFormat.MARK_KIND_BITS | kind).varint(now - wall);
    if (append()) {
      wall = now;
      ended = kind != MARK_ALIVE;
      sink.commit();
    }
  }

  /** Writes a GAP in the room that the sink keeps for it, and drops records from here. */
  void gap(int cause) {
    long now = now();
    record.clear().head(GAP, cause).varint(now - wall);
    write(record.bytes(), record.length());
    wall = now;
    dropping = true;
    firstDroppedDamage = NO_DAMAGE;
    ended = false;
    tick();
    sink.whenRoomReturns(this::resume);
  }

  /** Stops dropping records, if there is room. */
  void skip() {
    long soundBefore = tainted ? Math.min(firstDroppedDamage, time + 1) : 0;
    record.clear().head(SKIP, soundBefore).varint(time).varint(position);
    if (tainted) {
      record.head(TAINT, 0); // The gap may have swallowed it.
    }
    if (sink.hasRoom(record.length())) {
      write(record.bytes(), record.length());
      dropping = false;
      sink.commit();
      if (unwrittenUnstamped > 0) {
        unstamped(0);
      }
    }
  }

  private boolean heardAtLength(long head, long ahead, long sentAt, int tick) {
    record.clear().varint(head).varint(ahead);
    boolean written = append();
    pass(sentAt, tick);
    sink.commit();
    return written;
  }

  private void beginEvent(int type, int argument, @Nullable String note, long now) {
    record.clear().event(type, argument, note, now - wall);
  }

  private void endEvent(int type, long now) {
    if (append()) {
      wall = now;
    } else if (type == DAMAGE) {
      firstDroppedDamage = Math.min(firstDroppedDamage, time + 1);
    }
    tick();
  }

  private void tick() {
    time++;
    position++;
    sink.commit();
  }

  private long now() {
    markTiming();
    return Math.max(wall, wallMicros.getAsLong());
  }

  /** Begins a gap if there is no room. */
  private boolean append() {
    if (!dropping && !sink.hasRoom(record.length())) {
      gap(HistoryFormat.GAP_NO_SPACE);
    }
    if (!dropping) {
      write(record.bytes(), record.length());
    }
    return !dropping;
  }
}
