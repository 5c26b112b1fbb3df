package io.cutwatch.wire;

import io.cutwatch.model.Pieces;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Bytes of several histories of one group, as pieces in the order of their ids. A page needs no
 * other to be understood, and stores copy it without looking inside.
 *
 * <pre>
 * count (4), the width of each of a row's four fields (1 each), the latest sighting (8)
 * a row for each piece: history, offset, length, age of its sighting
 * the bytes of all pieces
 * </pre>
 *
 * Numbers are big-endian, and a field is as wide as its largest value in the page. An age is 0 for
 * no sighting, and otherwise 1 more than the microseconds before the latest. The layout is part of
 * the protocol, and of the store's log.
 *
 * @param bytes starts with the page
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are handed on, never compared.
public record Page(byte[] bytes, int length, Transit transit) {
  static final int FRONT_BYTES = 16;

  /** Reads and writes eight bytes at any index. A field is the low end of the word that it ends. */
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The wall times at which a shipper sent a page and this store got it. They are not stored. */
  public record Transit(long sentMicros, long receivedMicros) {
    public static final Transit UNKNOWN = new Transit(0, 0);
  }

  public Page(byte[] bytes, int length) {
    this(bytes, length, Transit.UNKNOWN);
  }

  /** Throws {@link MalformedException} unless it is a page of this group. */
  public void check(int group) {
    for (PageCursor piece = new PageCursor(this); piece.next(); ) {
      if (Placement.groupOf(piece.history()) != group) {
        throw new MalformedException("a page of group " + group + " has a history of another");
      }
    }
  }

  /**
   * The page's pieces, which share its bytes. Throws {@link MalformedException} if it is no page.
   */
  public Pieces pieces() {
    PageCursor piece = new PageCursor(this);
    int count = piece.count();
    Pieces all =
        new Pieces(
            count,
            new long[count],
            new long[count],
            new int[count],
            new int[count],
            new long[count],
            bytes);
    for (int i = 0; piece.next(); i++) {
      all.histories()[i] = piece.history();
      all.offsets()[i] = piece.offset();
      all.starts()[i] = piece.start();
      all.lengths()[i] = piece.length();
      all.aliveMicros()[i] = piece.aliveMicros();
    }
    return all;
  }
}
