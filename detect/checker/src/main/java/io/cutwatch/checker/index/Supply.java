package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;
import org.jspecify.annotations.Nullable;

/** How many of a history's bytes there are, how many have been read, and whether more may come. */
public final class Supply {
  private static final long UNLISTED = -1;

  private long confirmed;
  private long read;

  /** Bytes up to here have been tried; any beyond {@link #read} are part of one record. */
  private long tried;

  private long listed = UNLISTED;
  private @Nullable String loss;
  private String corruption = "";

  private long sightedLength;
  private long sighted = HistoryFormat.NO_WALL;
  private long alive = HistoryFormat.NO_WALL;

  /** Returns whether this is news. */
  boolean grew(long length, long aliveMicros) {
    boolean news = length > confirmed;
    confirmed = Math.max(confirmed, length);
    return sight(length, aliveMicros) || news;
  }

  void list(long length, long aliveMicros) {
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
    tried = read + triedBytes;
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

  public long unreadBytes() {
    return corruption.isEmpty() && confirmed > tried ? confirmed - read : 0;
  }

  public boolean isListed() {
    return listed != UNLISTED;
  }

  /** Its host says that the cluster has more of it than this node has yet seen. */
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
    out.put(read).put(corruption).put(lastSighting());
  }

  void load(Loader in) {
    read = in.nextLong();
    tried = read;
    corruption = in.nextText();
    sighted = in.nextLong();
  }
}
