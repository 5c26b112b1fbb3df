package io.cutwatch.ledger;

import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Detection;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Commits a list of detections one piece at a time, so that other commands get in between. */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
final class DetectionFeed {
  private static final int PIECE_BYTES = 64 << 10;

  private final Ledger ledger;
  private final String run;
  private final long watchId;
  private final Queue<Encoded> waiting = new ArrayDeque<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private volatile CompletableFuture<Void> piece = CompletableFuture.completedFuture(null);

  /** Encodes on the caller's thread, which keeps that work off the thread that applies commands. */
  DetectionFeed(Ledger ledger, String run, long watchId, List<Detection> detections) {
    this.ledger = ledger;
    this.run = run;
    this.watchId = watchId;
    for (Detection detection : detections) {
      waiting.add(new Encoded(detection.instance(), DetectionCodec.encode(detection)));
    }
  }

  CompletableFuture<Void> start() {
    done.whenComplete((ignored, failure) -> piece.cancel(false));
    advance();
    return done;
  }

  private void advance() {
    try {
      while (piece.isDone() && !done.isDone()) {
        piece.join();
        List<Encoded> next = nextPiece();
        if (next.isEmpty()) {
          done.complete(null);
        } else {
          piece = ledger.submit(new RecordDetections(run, watchId, next));
        }
      }
      if (!done.isDone()) {
        piece.whenComplete((ignored, failure) -> advance());
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
  }

  private List<Encoded> nextPiece() {
    List<Encoded> next = new ArrayList<>();
    int bytes = 0;
    while (bytes < PIECE_BYTES && !waiting.isEmpty()) {
      Encoded detection = waiting.remove();
      // The loser of a race need not send what the winner has committed. Both go in much the same
      // order, so look-ups end at the first that is new. The ledger drops any later repeat.
      if (!next.isEmpty() || !ledger.view().isSettled(run, watchId, detection.instance())) {
        next.add(detection);
        bytes += detection.bytes().length;
      }
    }
    return next;
  }
}
