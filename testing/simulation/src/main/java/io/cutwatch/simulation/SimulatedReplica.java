package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.Detection;
import io.cutwatch.wire.DetectionCodec;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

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

  /**
   * After a base, an instance that was detected before it may be found again, with a later match.
   */
  private void checkDetections(Command.RecordDetections piece) {
    for (Command.RecordDetections.Encoded encoded : piece.detections()) {
      Detection found = DetectionCodec.decode(encoded.instance(), encoded.bytes());
      if (world.trimming.base.isEmpty() || !world.ledger.isSettled(piece.watchId(), found)) {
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
