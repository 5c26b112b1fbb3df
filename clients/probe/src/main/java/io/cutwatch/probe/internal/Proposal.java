package io.cutwatch.probe.internal;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * All that one call does, written down so that any thread can carry it out: a record, the writer's
 * numbers after it, and at most one word of a table. It does not change while it has helpers.
 */
public final class Proposal {
  /** The sink's commit word that the record follows. */
  public long commit;

  /** Where the sink will put the record. */
  public int address;

  public long time;
  public long position;
  public long wall;

  /** The threads that may be copying the record to its address. */
  public final AtomicInteger copiers = new AtomicInteger();

  /** Its owner and its helpers. At 0 it may be claimed for another call. */
  final AtomicInteger users = new AtomicInteger(1);

  final int index;
  final Encoder record = new Encoder();

  /** The {@link Sequencer}'s turn in which it was prepared. */
  long turn;

  /** The call must have the probe to itself. */
  boolean refused;

  /** With which the call last took the {@link RightOfWay}. */
  long ticket = RightOfWay.NO_TICKET;

  /** It has the turn, and its owner has not carried it out. */
  boolean pending;

  /** The word that changes is this one, or one in the table. */
  @Nullable AtomicLong counter;

  long @Nullable [] table;
  int tableIndex;
  long expectedWord;
  long newWord;

  Proposal(int index) {
    this.index = index;
  }

  public byte[] bytes() {
    return record.bytes();
  }

  public int length() {
    return record.length();
  }

  /** The word must never have its present value again, so that a late helper changes nothing. */
  void replace(long[] words, int at, long word) {
    table = words;
    tableIndex = at;
    expectedWord = words[at];
    newWord = word;
  }

  void increment(AtomicLong word) {
    counter = word;
    expectedWord = word.get();
    newWord = expectedWord + 1;
  }

  /** Makes the record of a direct receive, as {@link HistoryWriter} would. */
  void heard(int peer, long sentAt) {
    record.varint((long) peer << 1).varint(Encoder.zigzag(sentAt - time));
    time = Math.max(time, sentAt) + 1;
  }

  /** Starts the record of an event, as {@link HistoryWriter} would. */
  Encoder event(int type, int argument, @Nullable String note, long wallMicros) {
    long elapsed = Math.max(0, wallMicros - wall);
    wall += elapsed;
    time++;
    position++;
    return record.event(type, argument, note, elapsed);
  }
}
