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

  Archiver(RunShipping run, int endedKept) {
    this.run = run;
    this.endedKept = endedKept;
  }

  /** Has the ledger list a batch, if there are twice as many as it keeps. Call it now and then. */
  void review() {
    if (listing || !listed.isEmpty() || run.shipments().size() <= 2 * endedKept) {
      return;
    }
    List<Shipment> ended = run.shipments().stream().filter(Shipment::isArchivable).toList();
    if (ended.size() > 2 * endedKept) {
      List<Shipment> oldest =
          ended.stream()
              .sorted(Comparator.comparingLong(shipment -> shipment.aliveMicros))
              .limit(ended.size() - endedKept)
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
