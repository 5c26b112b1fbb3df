package io.cutwatch.node.histories;

import static io.cutwatch.ledger.Command.PutBasePiece.PIECE_BYTES;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseBytes;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads a run's bases from the ledger. */
public final class Bases {
  private Bases() {}

  /** The base before which the run's history has been trimmed by now. */
  public static Base oldest(LedgerView ledger, String run) {
    for (long tried = -1; ; ) {
      Retention retention = ledger.retention(run);
      if (retention == null) {
        return Base.START;
      }
      try {
        return open(ledger, run, retention.oldest());
      } catch (UncheckedIOException trimmedMeanwhile) {
        if (tried == retention.oldest().number()) {
          throw trimmedMeanwhile;
        }
        tried = retention.oldest().number();
      }
    }
  }

  public static Base open(LedgerView ledger, String run, StoredBase stored) {
    return Base.read(bytes(ledger, run), stored.number(), stored.bytes());
  }

  /** For one thread at a time. */
  public static BaseBytes bytes(LedgerView ledger, String run) {
    return new BaseBytes() {
      private byte[] piece = {};
      private long pieceBase;
      private long pieceOffset = -1;

      @Override
      public byte[] read(long base, long offset, int length) {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
          int within = (int) ((offset + done) % PIECE_BYTES);
          fetch(base, offset + done - within);
          int count = Math.min(length - done, PIECE_BYTES - within);
          System.arraycopy(piece, within, bytes, done, count);
          done += count;
        }
        return bytes;
      }

      private void fetch(long base, long offset) {
        if (offset != pieceOffset || base != pieceBase) {
          byte[] found = ledger.basePiece(run, base, offset);
          if (found == null) {
            throw new UncheckedIOException(new IOException("that history has just been trimmed"));
          }
          piece = found;
          pieceBase = base;
          pieceOffset = offset;
        }
      }
    };
  }
}
