package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import org.jspecify.annotations.Nullable;

/** How many of a history's bytes there are, how many have been read, and whether more may come. */
public final class ReadProgress {
  private static final long UNLISTED = -1;

  private long confirmed;
  private long read;

  private long tried;

  private long listed = UNLISTED;
  private @Nullable String loss;
  private String corruption = "";

  private long sightedLength;
  private long sighted = HistoryFormat.NO_WALL;
  private long alive = HistoryFormat.NO_WALL;

  /** The length of the prelude that was read in place of the bytes before the first base. */
  private long prelude;

  /** What to add to an offset in the store, to get one that counts the prelude instead. */
  private long shift;

  /** The furthest end of a piece that has been handed over with its bytes. */
  private long offered;

  /** Bytes from the store that have yet to be read. Only a history in a backlog has any. */
  @Nullable ReadAhead readAhead;

  ReadProgress(long preludeBytes, long baseOffset) {
    prelude = preludeBytes;
    shift = preludeBytes - baseOffset;
  }

  /** Where an offset in the store lies among the bytes that are read. */
  long place(long storedOffset) {
    return storedOffset + shift;
  }

  /** How many bytes there are to read, when the store has so many. */
  long length(long storedLength) {
    return Math.max(prelude, place(storedLength));
  }

  void offered(long storedLength) {
    offered = Math.max(offered, place(storedLength));
  }

  /** Whether the next bytes to read are among a piece's, which starts at this {@link #place}. */
  boolean canTakeFrom(long place) {
    return read >= Math.max(place, prelude);
  }

  /** Whether some confirmed bytes will not come in any piece that has been handed over. */
  boolean needsStore() {
    return confirmed > offered && unreadBytes() > 0;
  }

  /** Bytes up to here have been tried. Any beyond {@link #readBytes} are part of one record. */
  long triedBytes() {
    return tried;
  }

  /** Returns whether this is news. */
  boolean grew(long storedLength, long aliveMicros) {
    long length = length(storedLength);
    boolean news = length > confirmed;
    confirmed = Math.max(confirmed, length);
    return sight(length, aliveMicros) || news;
  }

  void list(long storedLength, long aliveMicros) {
    long length = length(storedLength);
    listed = Math.max(listed, length);
    sight(length, aliveMicros);
  }

  private boolean sight(long length, long aliveMicros) {
    if (aliveMicros == 0 || aliveMicros <= sighted) {
      return false;
    }
    alive = lastSighting();
    sightedLength = length;
    sighted = aliveMicros;
    return true;
  }

  void lose(String cause) {
    loss = cause;
  }

  void advance(long readBytes, long triedBytes) {
    tried = Math.max(tried, read + triedBytes);
    read += readBytes;
  }

  void corrupt(String cause) {
    corruption = cause;
  }

  /** A sighting counts only once the bytes that it goes with have been read. */
  long lastSighting() {
    return read >= sightedLength ? sighted : alive;
  }

  long readBytes() {
    return read;
  }

  /** The offset in the store up to which it has been read, once any prelude has. */
  public long storedBytesRead() {
    return read - shift;
  }

  public long unreadBytes() {
    return corruption.isEmpty() && confirmed > tried ? confirmed - read : 0;
  }

  public boolean isListed() {
    return listed != UNLISTED;
  }

  /** The history's host says that the cluster has more of it than this node has yet seen. */
  boolean lacksListed() {
    return lacks(listed);
  }

  /** Whether some bytes up to this length have yet to come, and could be read if they did. */
  boolean lacks(long length) {
    return length > Math.max(confirmed, tried) && corruption.isEmpty();
  }

  boolean isReadToListedEnd() {
    return listed == read && confirmed <= read;
  }

  @Nullable String lossCause() {
    return corruption.isEmpty() ? loss : "history is unreadable: " + corruption;
  }

  void save(Saver out) {
    out.put(prelude).put(shift).put(read).put(corruption).put(lastSighting());
  }

  void load(Loader in) {
    prelude = in.nextLong();
    shift = in.nextLong();
    read = in.nextLong();
    tried = read;
    corruption = in.nextText();
    sighted = in.nextLong();
  }
}
