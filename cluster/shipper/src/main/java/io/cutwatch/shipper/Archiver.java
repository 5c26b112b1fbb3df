package io.cutwatch.shipper;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Lets go of a run's histories whose processes have ended, all but the latest. Each is first listed
 * in the ledger, so no shipper need look at it again unless its process restarts.
 */
final class Archiver {
  /** A history, and the length with which the ledger has it. */
  private record Listed(Shipment shipment, long length) {}

  /** A batch is spread over so many ticks, however large, so that the pace follows the endings. */
  private static final int TICKS_PER_BATCH = 16;

  private final RunShipping run;
  private final int endedKept;
  private final Queue<Listed> listed = new ArrayDeque<>();
  private int perTick;
  private boolean listing;

  /** The last round of the run's {@link Clearance} for which it has listed all that had ended. */
  private long sweptRound;

  Archiver(RunShipping run, int endedKept) {
    this.run = run;
    this.endedKept = endedKept;
  }

  /**
   * Has the ledger list a batch, if there are twice as many as it keeps. In a new round of the
   * clearance, it keeps none. Call it now and then.
   */
  void review(long round) {
    int kept = round == sweptRound ? endedKept : 0;
    if (listing || !listed.isEmpty() || run.shipments().size() <= 2 * kept) {
      return;
    }
    List<Shipment> ended = run.shipments().stream().filter(Shipment::isArchivable).toList();
    sweptRound = round;
    if (ended.size() > 2 * kept) {
      List<Shipment> oldest =
          ended.stream()
              .sorted(Comparator.comparingLong(shipment -> shipment.aliveMicros))
              .limit(ended.size() - kept)
              .toList();
      List<Listed> batch =
          oldest.stream().map(shipment -> new Listed(shipment, shipment.length)).toList();
      listing = true;
      run.list(
          oldest,
          false,
          () -> {
            listing = false;
            listed.addAll(batch);
            perTick = 1 + batch.size() / TICKS_PER_BATCH;
          });
    }
  }

  /** Archives a few of those that are listed. */
  void step() throws IOException {
    for (int count = 0; count < perTick && !listed.isEmpty(); count++) {
      Listed next = listed.remove();
      Shipment shipment = next.shipment();
      if (shipment.length == next.length() && shipment.isArchivable() && shipment.spool.archive()) {
        run.forget(shipment);
      }
    }
  }
}
