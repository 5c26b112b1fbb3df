package io.cutwatch.checker.index;

/**
 * Reads rows of {@link PackedReceive}s. A history's rows lie far apart, so it first lists those
 * that it will read and asks for their memory. The cache misses then overlap.
 */
abstract sealed class RowReader permits Receives, Hearers {
  private static final int MAX_ROWS = 16;

  final RunIndex run;
  final Directory.Entry entry = new Directory.Entry();

  // The rows that have been listed.
  final long[] rowTimes = new long[MAX_ROWS];
  final long[] places = new long[MAX_ROWS];
  int rows;
  int words;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  RowReader(RunIndex run) {
    this.run = run;
  }

  final void clearRows() {
    rows = 0;
    words = 0;
  }

  final boolean wantsRow(int wantedWords) {
    return words < wantedWords && rows < MAX_ROWS;
  }

  final void touchRows(ChunkRing ring) {
    touched = rows > 1 ? ring.touch(places, rows, PackedReceive.LENGTH_MASK) : 0;
  }

  /** Lists the row of the {@link #entry}. */
  final void listRow() {
    long place = entry.place;
    int length = PackedReceive.rowLength(place);
    rowTimes[rows] = entry.time;
    places[rows++] = place;
    words += length;
  }
}
