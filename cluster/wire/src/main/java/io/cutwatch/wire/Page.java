package io.cutwatch.wire;

import io.cutwatch.model.Pieces;

/**
 * Bytes of several histories of one group, as pieces in the order of their ids. A page needs no
 * other to be understood, and stores copy it without looking inside.
 *
 * <pre>
 * count, size of the headers
 * for each piece: its history less the one before, offset, length, sighting less the one before
 * the bytes of all pieces
 * </pre>
 *
 * All numbers are varints. It is part of the protocol, and of the store's log.
 *
 * @param bytes starts with the page
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are handed on, never compared.
public record Page(byte[] bytes, int length, Transit transit) {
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

  /** Its pieces, which share its bytes. Throws {@link MalformedException} if it is no page. */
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
