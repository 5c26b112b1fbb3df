package io.cutwatch.node.retention;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.waiting.Threads;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Puts a base into the ledger a few pieces at a time, so that detections get in between. */
final class Draft {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A commit costs the cluster as much as about two pieces, however little it has. */
  private static final int PIECES_PER_COMMIT = 6;

  private final Ledger ledger;
  private final String run;
  private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final ByteBuffer piece =
      ByteBuffer.allocate(PIECES_PER_COMMIT * Command.PutBasePiece.PIECE_BYTES);
  private long offset;

  Draft(Ledger ledger, String run) {
    this.ledger = ledger;
    this.run = run;
  }

  void append(byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      if (!piece.hasRemaining()) {
        putPiece();
      }
      int count = Math.min(piece.remaining(), bytes.length - done);
      piece.put(bytes, done, count);
      done += count;
    }
  }

  void commit(
      long parent,
      long newest,
      long lastWatchId,
      long madeMicros,
      Set<Long> sources,
      Set<Long> forgotten) {
    putPiece();
    submit(
        new Command.CommitBase(
            run,
            id,
            parent,
            lastWatchId,
            madeMicros,
            List.copyOf(sources),
            newest,
            List.copyOf(forgotten)));
  }

  private void putPiece() {
    submit(
        new Command.PutBasePiece(run, id, offset, Arrays.copyOf(piece.array(), piece.position())));
    offset += piece.position();
    piece.clear();
  }

  private void submit(Command command) {
    Threads.await(ledger.submit(command), PATIENCE);
  }
}
