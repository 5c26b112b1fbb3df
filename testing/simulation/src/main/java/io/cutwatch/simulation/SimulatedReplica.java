package io.cutwatch.simulation;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Evidence;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.wire.DetectionCodec;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One node's copy of the ledger, which follows the {@link SimulatedLedger} when it is told to. */
final class SimulatedReplica implements Ledger {
  private static final long UNSAFE_MILLIS = 2_000;

  private final World world;
  private final SimulatedNode node;
  private final LocalLedger copy = LocalLedger.inMemory();
  private int applied;

  SimulatedReplica(World world, SimulatedNode node) {
    this.world = world;
    this.node = node;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It is complete, and was once before.
  void catchUp() {
    List<SimulatedLedger.Entry> log = world.ledger.log();
    while (applied < log.size()) {
      SimulatedLedger.Entry next = log.get(applied++);
      copy.submit(next.request(), next.command());
    }
  }

  @Override
  public CompletableFuture<Void> submit(UUID request, Command command) {
    if (command instanceof Command.RecordDetections piece) {
      checkDetections(piece);
    }
    if (command instanceof Command.KeepAllEvidence all) {
      all.parts().forEach(kept -> checkEvidence(Codec.decode(kept.bytes(), Evidence.class)));
    }
    if (command instanceof Command.OfRetention) {
      return submitInARace(command);
    }
    if (world.bug == PlantedBug.CHECKPOINT_AHEAD_OF_DETECTION
        && command instanceof Command.RecordDetections) {
      node.life.after(world.random.nextLong(UNSAFE_MILLIS), () -> world.ledger.apply(command));
      return CompletableFuture.completedFuture(null);
    }
    return world
        .ledger
        .submit(node, command, () -> world.ledger.apply(command))
        .thenRun(this::catchUp);
  }

  /** The ledger refuses whichever of two nodes comes second. */
  private CompletableFuture<Void> submitInARace(Command command) {
    var taken = new AtomicBoolean();
    return world
        .ledger
        .commit(node, () -> taken.set(world.ledger.tryToApply(command)))
        .thenRun(
            () -> {
              catchUp();
              if (!taken.get()) {
                throw new BadInputException("the ledger refused it");
              }
            });
  }

  /** A refuted proof would only hold the trim back. */
  private void checkEvidence(Evidence kept) {
    if (kept.outcome().equals("refuted")) {
      throw new AssertionError("a right detection was refuted: " + kept.reason());
    }
  }

  /**
   * After a base, an instance that was detected before it may be found again, with a later match.
   */
  private void checkDetections(Command.RecordDetections piece) {
    for (Command.RecordDetections.Encoded encoded : piece.detections()) {
      Detection found = DetectionCodec.decode(encoded.instance(), encoded.bytes());
      if (!world.retention.hasABase() || !world.ledger.isSettled(piece.watchId(), found)) {
        world.promises.checkDetection(found);
      }
    }
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return world.ledger.commit(node, this::catchUp);
  }

  @Override
  public LedgerView view() {
    return copy.view();
  }

  @Override
  public void addListener(LedgerListener listener) {
    copy.addListener(listener);
  }

  @Override
  public void removeListener(LedgerListener listener) {
    copy.removeListener(listener);
  }

  @Override
  public void close() {
    copy.close();
  }
}
