package io.cutwatch.wire;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Writes one {@link Page} after another. */
public final class PageBuilder {
  private static final int HISTORY = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int ALIVE_MICROS = 3;
  private static final int FIELDS = 4;
  private static final int USUAL_ROW_BYTES = 12;

  private long[] rows = new long[4 * FIELDS];
  private byte[] data = new byte[256];
  private int dataBytes;
  private int count;

  /** The array into which the next piece's bytes go, at {@link #position}. */
  public byte[] room(int length) {
    if (data.length - dataBytes < length) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, dataBytes + length));
    }
    return data;
  }

  public int position() {
    return dataBytes;
  }

  /** Adds the piece whose bytes were put into the {@link #room}. Ids must not fall. */
  public void add(long history, long offset, int length, long aliveMicros) {
    int row = FIELDS * count++;
    if (row == rows.length) {
      rows = Arrays.copyOf(rows, 2 * row);
    }
    rows[row + HISTORY] = history;
    rows[row + OFFSET] = offset;
    rows[row + LENGTH] = length;
    rows[row + ALIVE_MICROS] = aliveMicros;
    dataBytes += length;
  }

  /** Adds a copy of some bytes. */
  public PageBuilder add(long history, long offset, byte[] bytes, long aliveMicros) {
    System.arraycopy(bytes, 0, room(bytes.length), dataBytes, bytes.length);
    add(history, offset, bytes.length, aliveMicros);
    return this;
  }

  /** About the size of the page so far, and 0 only if it has no piece. */
  public int size() {
    return USUAL_ROW_BYTES * count + dataBytes;
  }

  public Page build() {
    return build(byte[]::new);
  }

  /** Ends the page, in an array of at least the length asked for, and starts the next. */
  public Page build(IntFunction<byte[]> arrays) {
    long histories = 0;
    long offsets = 0;
    long lengths = 0;
    long earliest = Long.MAX_VALUE;
    long latest = 0;
    for (int row = 0; row < FIELDS * count; row += FIELDS) {
      histories |= rows[row + HISTORY];
      offsets |= rows[row + OFFSET];
      lengths |= rows[row + LENGTH];
      long alive = rows[row + ALIVE_MICROS];
      earliest = alive > 0 ? Math.min(earliest, alive) : earliest;
      latest = Math.max(latest, alive);
    }
    int historyWidth = widthOf(histories);
    int offsetWidth = widthOf(offsets);
    int lengthWidth = widthOf(lengths);
    int ageWidth = widthOf(Math.max(0, latest - earliest + 1));
    int rowsEnd = Page.FRONT_BYTES + count * (historyWidth + offsetWidth + lengthWidth + ageWidth);
    int length = rowsEnd + dataBytes;
    byte[] bytes = arrays.apply(length);
    // Backwards, since each word also overwrites what comes before its field.
    int at = rowsEnd - Long.BYTES;
    for (int row = FIELDS * (count - 1); row >= 0; row -= FIELDS) {
      long alive = rows[row + ALIVE_MICROS];
      Page.WORDS.set(bytes, at, alive > 0 ? latest - alive + 1 : 0L);
      at -= ageWidth;
      Page.WORDS.set(bytes, at, rows[row + LENGTH]);
      at -= lengthWidth;
      Page.WORDS.set(bytes, at, rows[row + OFFSET]);
      at -= offsetWidth;
      Page.WORDS.set(bytes, at, rows[row + HISTORY]);
      at -= historyWidth;
    }
    int widths = historyWidth << 24 | offsetWidth << 16 | lengthWidth << 8 | ageWidth;
    Page.WORDS.set(bytes, Long.BYTES, latest);
    Page.WORDS.set(bytes, 0, (long) count << Integer.SIZE | widths);
    System.arraycopy(data, 0, bytes, rowsEnd, dataBytes);
    dataBytes = 0;
    count = 0;
    return new Page(bytes, length);
  }

  private static int widthOf(long largest) {
    return Long.BYTES - Long.numberOfLeadingZeros(largest | 1) / Byte.SIZE;
  }
}
