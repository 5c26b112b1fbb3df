package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryDecoder;

/**
 * The part of a {@link Timeline} that its commonest records change: a view of words in some {@link
 * RecordTables}.
 */
public sealed class RecordState permits IndexedRecords {
  static final int WORDS = 8;

  private static final int STAMPS = 0;
  private static final int KNOWN = 1;
  private static final int POSITION = 2;
  private static final int WALL = 3;

  /** The offset at which its last block began. */
  private static final int BLOCK_START = 4;

  private static final int LAST_RECEIVE = 5;

  /** The time of its last event or SKIP. */
  private static final int LAST_ENTRY = 6;

  /** No later event has a note. */
  private static final int LAST_NOTE = 7;

  private static final long UNOPENED = 0;
  private static final long VECTOR = 1;
  private static final long DIRECT = 2;

  /** With either of those, if {@link KeySpelling#beginsOld}. */
  private static final long OLD_KEYS = 4;

  /** A note has been read, but not yet its event. */
  private static final long NOTE_WAITS = Long.MAX_VALUE;

  final Declarations declared;
  private final RecordTables tables;
  private int number;
  private int at;

  RecordState(RecordTables tables, int timeline) {
    this.tables = tables;
    number = timeline;
    at = WORDS * timeline;
    declared = new Declarations(tables.bandOf(timeline), timeline);
  }

  private RecordState(RecordState history, Block.Extent block) {
    tables = new RecordTables(null);
    tables.states = new long[WORDS];
    number = history.number;
    declared = history.declared;
    rewind(history, block);
  }

  /** Becomes the history's state at the start of one of its blocks. */
  final void rewind(RecordState history, Block.Extent block) {
    set(STAMPS, history.get(STAMPS) & ~OLD_KEYS);
    set(KNOWN, block.time());
    set(POSITION, block.position());
    set(WALL, block.wall());
    set(LAST_ENTRY, block.time());
  }

  /** A state of its own, from which the history can be encoded again. */
  final RecordState rewound(Block.Extent block) {
    return new RecordState(this, block);
  }

  final void moveTo(int timeline) {
    number = timeline;
    at = WORDS * timeline;
    declared.moveTo(tables.bandOf(timeline), timeline);
  }

  /** Adds its words to the {@link Progress}. */
  final void writeTo(Draft draft) {
    draft.add(tables.states, at, WORDS);
  }

  /** Takes what {@link #writeTo} wrote. */
  final void copyFrom(long[] words, int from) {
    System.arraycopy(words, from, tables.states, at, WORDS);
  }

  final void copyFrom(RecordState other) {
    copyFrom(other.tables.states, other.at);
  }

  private long get(int word) {
    return tables.states[at + word];
  }

  private void set(int word, long value) {
    tables.states[at + word] = value;
  }

  /** Has the decoder go on from the last record that was read. */
  final void resume(HistoryDecoder record) {
    if (isOpened()) {
      record.resume(isDirect(), known(), position(), latestWall());
    } else {
      record.reset();
    }
  }

  /** Every record up to the decoder's has been taken. One that was refused is no sign of life. */
  final void reached(HistoryDecoder record) {
    set(KNOWN, record.time());
    set(POSITION, record.position());
    set(WALL, record.wall());
  }

  final void markOpened(boolean direct, boolean oldKeys) {
    set(STAMPS, (direct ? DIRECT : VECTOR) | (oldKeys ? OLD_KEYS : 0));
  }

  final boolean mayHaveOldKeys() {
    return (get(STAMPS) & OLD_KEYS) != 0;
  }

  final void markBlock(long offset) {
    set(BLOCK_START, offset);
  }

  final long blockStart() {
    return get(BLOCK_START);
  }

  final boolean isBlockDue(long offset) {
    return offset >= get(BLOCK_START) + Blocks.BYTES;
  }

  /** Whether a note, or an entry of a vector clock, has been read without its event. */
  final boolean awaitsEvent() {
    return isNoted() || get(LAST_RECEIVE) > known();
  }

  final boolean isNoted() {
    return get(LAST_NOTE) == NOTE_WAITS;
  }

  final void expectNotedEvent() {
    set(LAST_NOTE, NOTE_WAITS);
  }

  final void receivedAt(long time) {
    set(LAST_RECEIVE, time);
  }

  final void addedEvent(long time) {
    set(LAST_ENTRY, time);
    if (isNoted()) {
      set(LAST_NOTE, time);
    }
  }

  final void addedSkip(long time) {
    set(LAST_ENTRY, time);
  }

  final long lastEntryTime() {
    return get(LAST_ENTRY);
  }

  final long lastReceiveTime() {
    return get(LAST_RECEIVE);
  }

  final boolean mayHaveNote(long eventTime) {
    return eventTime <= get(LAST_NOTE);
  }

  /** The history's place among the run's timelines, from 0. */
  public final int number() {
    return number;
  }

  public final boolean isOpened() {
    return get(STAMPS) != UNOPENED;
  }

  /** Whether what it heard must be followed further to make a clock. */
  public final boolean isDirect() {
    return (get(STAMPS) & DIRECT) != 0;
  }

  /** Every record up to this time has been read. */
  public final long known() {
    return get(KNOWN);
  }

  /** How many events have been read, or skipped in gaps. */
  public final long position() {
    return get(POSITION);
  }

  /** No later event has an earlier wall time than this. */
  public final long latestWall() {
    return get(WALL);
  }

  void save(Saver out) {
    for (int word = 0; word < WORDS; word++) {
      out.put(get(word));
    }
  }

  void load(Loader in) {
    for (int word = 0; word < WORDS; word++) {
      set(word, in.nextLong());
    }
  }
}
