package io.cutwatch.wire;

/** Walks the pieces of a page in place. Every failure is a {@link MalformedException}. */
public final class PageCursor {
  private static final int MAX_HISTORY_BYTES = 6;
  private static final int MAX_OFFSET_BYTES = 7;

  private final byte[] bytes;
  private final int pageLength;
  private final int count;
  private final int rowBytes;
  private final int rowsEnd;
  private final long latestMicros;
  private final long historyMask;
  private final long offsetMask;
  private final long lengthMask;
  private final long ageMask;

  // From the start of a row to the word that each field ends.
  private final int historyAt;
  private final int offsetAt;
  private final int lengthAt;
  private final int ageAt;

  private int row;
  private long history;
  private int start;
  private int length;

  public PageCursor(Page page) {
    bytes = page.bytes();
    pageLength = page.length();
    if (pageLength < Page.FRONT_BYTES) {
      throw new MalformedException("a page is cut short");
    }
    long front = word(0);
    latestMicros = word(Long.BYTES);
    historyMask = maskOf(front >>> 24, MAX_HISTORY_BYTES);
    offsetMask = maskOf(front >>> 16, MAX_OFFSET_BYTES);
    lengthMask = maskOf(front >>> 8, Integer.BYTES);
    ageMask = maskOf(front, Long.BYTES);
    historyAt = widthOf(historyMask) - Long.BYTES;
    offsetAt = historyAt + widthOf(offsetMask);
    lengthAt = offsetAt + widthOf(lengthMask);
    ageAt = lengthAt + widthOf(ageMask);
    rowBytes = ageAt + Long.BYTES;
    count =
        (int)
            Decoder.checkRange(front >>> Integer.SIZE, (pageLength - Page.FRONT_BYTES) / rowBytes);
    rowsEnd = Page.FRONT_BYTES + count * rowBytes;
    row = Page.FRONT_BYTES - rowBytes;
    start = rowsEnd;
  }

  private static long maskOf(long widthInLowByte, int maxWidth) {
    int width = (int) widthInLowByte & 0xFF;
    if (width < 1 || width > maxWidth) {
      throw new MalformedException("a page's field cannot be " + width + " bytes wide");
    }
    return -1L >>> (Long.SIZE - Byte.SIZE * width);
  }

  private static int widthOf(long mask) {
    return Long.bitCount(mask) / Byte.SIZE;
  }

  private long word(int at) {
    return (long) Page.WORDS.get(bytes, at);
  }

  public int count() {
    return count;
  }

  /** Moves to the next piece, or returns false after the last. */
  public boolean next() {
    if (row + rowBytes == rowsEnd) {
      return false;
    }
    row += rowBytes;
    start += length;
    long nextHistory = word(row + historyAt) & historyMask;
    long nextLength = word(row + lengthAt) & lengthMask;
    if (nextHistory < history || nextLength > pageLength - start) {
      throw new MalformedException("a piece is out of order, or ends after its page");
    }
    history = nextHistory;
    length = (int) nextLength;
    return true;
  }

  public long history() {
    return history;
  }

  /** Where the piece belongs in its history. */
  public long offset() {
    return word(row + offsetAt) & offsetMask;
  }

  /** Where the piece's bytes are in the page. */
  public int start() {
    return start;
  }

  public int length() {
    return length;
  }

  /** A wall time at which the process was alive and its history went no further, or 0. */
  public long aliveMicros() {
    long age = word(row + ageAt) & ageMask;
    return age == 0 ? 0 : latestMicros - (age - 1);
  }
}
