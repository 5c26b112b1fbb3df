package io.cutwatch.wire;

/** Walks the pieces of a page in place. Every failure is a {@link MalformedException}. */
public final class PageCursor {
  private static final int MIN_HEADER_BYTES = 4;

  private final Decoder headers;
  private final int count;
  private final int pageLength;
  private int left;
  private long history;
  private long offset;
  private long aliveMicros;
  private int start;
  private int length;

  public PageCursor(Page page) {
    pageLength = page.length();
    headers = new Decoder(page.bytes());
    count = headers.upTo(pageLength / MIN_HEADER_BYTES);
    left = count;
    start = headers.upTo(pageLength) + headers.position();
  }

  public int count() {
    return count;
  }

  /** Moves to the next piece, or returns false after the last. */
  public boolean next() {
    if (left == 0) {
      return false;
    }
    left--;
    start += length;
    history = Decoder.checkRange(history + headers.length(), Decoder.MAX_HISTORY_ID);
    offset = headers.length();
    length = headers.upTo(pageLength - start);
    aliveMicros += headers.signed();
    return true;
  }

  public long history() {
    return history;
  }

  /** Where the piece belongs in its history. */
  public long offset() {
    return offset;
  }

  /** Where its bytes are in the page. */
  public int start() {
    return start;
  }

  public int length() {
    return length;
  }

  /** A wall time at which the process was alive and its history went no further, or 0. */
  public long aliveMicros() {
    return aliveMicros;
  }
}
