package io.cutwatch.trace;

import java.util.Arrays;

/** A list of numbers that grows by pieces, so that growing neither copies nor leaves garbage. */
final class Column {
  private static final int PIECE_BITS = 14;
  private static final int PIECE = 1 << PIECE_BITS;

  private long[][] pieces = new long[1][];
  private long size;

  void add(long value) {
    int piece = (int) (size >>> PIECE_BITS);
    int place = (int) (size++ & (PIECE - 1));
    if (place == 0) {
      if (piece == pieces.length) {
        pieces = Arrays.copyOf(pieces, 2 * piece);
      }
      pieces[piece] = new long[PIECE];
    }
    pieces[piece][place] = value;
  }

  /** Adds two numbers that are not negative as one. */
  void add(int high, int low) {
    add((long) high << Integer.SIZE | low);
  }

  long get(long index) {
    return pieces[(int) (index >>> PIECE_BITS)][(int) (index & (PIECE - 1))];
  }

  int high(long index) {
    return (int) (get(index) >>> Integer.SIZE);
  }

  int low(long index) {
    return (int) get(index);
  }

  long size() {
    return size;
  }
}
