package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;

/**
 * The part of a {@link ReadProgress} that every piece changes: a view of words in the {@link
 * ReadTables}.
 */
public sealed class ByteCounts permits ReadProgress {
  static final int WORDS = 10;

  // The encoders have these two words, and the index the next two. It may be a pass behind.
  private static final int READ = 0;
  private static final int TRIED = 1;
  private static final int OF_INDEX = 2;

  /** What counts as tried once the rest is unreadable. */
  private static final long ALL = Long.MAX_VALUE;

  private static final int CONFIRMED = 9;

  /** The length of the prelude that was read in place of the bytes before the first base. */
  private static final int PRELUDE = 4;

  /** What to add to an offset in the store, to get one that counts the prelude instead. */
  private static final int SHIFT = 5;

  private static final int SIGHTED_LENGTH = 6;
  private static final int SIGHTED = 7;
  private static final int ALIVE = 8;

  private final ReadTables tables;
  private final int side;
  private int at;

  /** As far as the encoders have read. */
  ByteCounts(ReadTables tables) {
    this(tables, false);
  }

  ByteCounts(ReadTables tables, boolean ofIndex) {
    this.tables = tables;
    side = ofIndex ? OF_INDEX : 0;
  }

  final void moveTo(int timeline) {
    at = WORDS * timeline;
  }

  private long get(int word) {
    return tables.byteCounts[at + word];
  }

  private void set(int word, long value) {
    tables.byteCounts[at + word] = value;
  }

  final void start(long preludeBytes, long baseOffset) {
    set(PRELUDE, preludeBytes);
    set(SHIFT, preludeBytes - baseOffset);
    set(SIGHTED, HistoryFormat.NO_WALL);
    set(ALIVE, HistoryFormat.NO_WALL);
  }

  final long confirmedBytes() {
    return get(CONFIRMED);
  }

  final void stopReading() {
    set(side + TRIED, ALL);
  }

  /** Where an offset in the store lies among the bytes that are read. */
  final long place(long storedOffset) {
    return storedOffset + get(SHIFT);
  }

  /** How many bytes there are to read, when the store has so many. */
  final long length(long storedLength) {
    return Math.max(get(PRELUDE), place(storedLength));
  }

  /** No page has the byte at such a {@link #place}. */
  final boolean isInPrelude(long place) {
    return place < get(PRELUDE);
  }

  /** Bytes up to here have been tried. Any beyond {@link #readBytes} are part of one record. */
  final long triedBytes() {
    return get(side + TRIED);
  }

  /** Returns whether this is news. */
  final boolean grew(long storedLength, long aliveMicros) {
    long length = length(storedLength);
    boolean news = length > get(CONFIRMED);
    set(CONFIRMED, Math.max(get(CONFIRMED), length));
    return sight(length, aliveMicros) || news;
  }

  final boolean sight(long length, long aliveMicros) {
    if (aliveMicros == 0 || aliveMicros <= get(SIGHTED)) {
      return false;
    }
    set(ALIVE, lastSighting());
    set(SIGHTED_LENGTH, length);
    set(SIGHTED, aliveMicros);
    return true;
  }

  final void advance(long readBytes, long triedBytes) {
    set(side + TRIED, Math.max(get(side + TRIED), get(side + READ) + triedBytes));
    set(side + READ, get(side + READ) + readBytes);
  }

  final void reach(long readBytes, long triedBytes) {
    set(side + READ, readBytes);
    set(side + TRIED, triedBytes);
  }

  /** A sighting counts only once the bytes that it goes with have been read. */
  final long lastSighting() {
    return get(OF_INDEX + READ) >= get(SIGHTED_LENGTH) ? get(SIGHTED) : get(ALIVE);
  }

  final long readBytes() {
    return get(side + READ);
  }

  /** The offset in the store up to which it has been read, once any prelude has. */
  public final long storedBytesRead() {
    return get(side + READ) - get(SHIFT);
  }

  public final long unreadBytes() {
    return get(CONFIRMED) > triedBytes() ? get(CONFIRMED) - readBytes() : 0;
  }

  void save(Saver out) {
    out.put(get(PRELUDE)).put(get(SHIFT)).put(triedBytes() == ALL);
    out.put(readBytes()).put(lastSighting());
  }

  void load(Loader in) {
    set(PRELUDE, in.nextLong());
    set(SHIFT, in.nextLong());
    boolean stopped = in.nextBoolean();
    set(READ, in.nextLong());
    set(TRIED, stopped ? ALL : get(READ));
    System.arraycopy(tables.byteCounts, at, tables.byteCounts, at + OF_INDEX, OF_INDEX);
    set(SIGHTED, in.nextLong());
  }
}
