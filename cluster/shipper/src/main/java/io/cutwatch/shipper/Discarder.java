package io.cutwatch.shipper;

import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;

/** Deletes the archived spools that a run wants to forget, and then tells the ledger. */
final class Discarder {
  /** A few milliseconds' worth. */
  private static final int PER_TICK = 64;

  private final String run;
  private final Spools.Run spools;
  private final Requests requests;
  private final Queue<HistoryLength> wanted = new ArrayDeque<>();
  private Map<Long, Spools.Archived> archived = Map.of();
  private long round;

  Discarder(String run, Spools.Run spools, Requests requests) {
    this.run = run;
    this.spools = spools;
    this.requests = requests;
  }

  /** Takes what the latest round of the run's clearance asks of this host. */
  void review(long latest, List<HistoryLength> asked) throws IOException {
    if (latest != round && !asked.isEmpty()) {
      archived =
          spools.archivedAmong(
              asked.stream().map(HistoryLength::history).collect(Collectors.toSet()));
      wanted.clear();
      wanted.addAll(asked);
    }
    round = latest;
  }

  /** One that it deletes and then fails to report is merely never forgotten. */
  void step() throws IOException {
    if (wanted.isEmpty() || !requests.isEmpty()) {
      return;
    }
    List<HistoryLength> gone = new ArrayList<>();
    try {
      for (int count = 0; count < PER_TICK && !wanted.isEmpty(); count++) {
        HistoryLength next = wanted.remove();
        Spools.Archived spool = archived.get(next.history());
        if (spool != null && spool.discard(next.confirmed())) {
          gone.add(next);
        }
      }
    } finally {
      archived = wanted.isEmpty() ? Map.of() : archived;
      if (!gone.isEmpty()) {
        requests.add(new HostRequest.Discarded(run, gone));
      }
    }
  }
}
