package io.cutwatch.node.incidents;

import io.cutwatch.api.Incidents;
import io.cutwatch.ledger.LedgerView;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The incidents of the runs that were last asked about. Thread-safe. */
public final class IncidentCache {
  /** So many detections are read at once. */
  public static final int PAGE = 1_000;

  private static final int MAX_RUNS = 32;

  /** A run's may take 10 MB, which a node that is short of heap takes back. */
  private final Map<String, SoftReference<RunIncidents>> leastRecentFirst = new LinkedHashMap<>();

  /** As {@link io.cutwatch.api.Debugger#incidents}. */
  public Incidents incidents(LedgerView ledger, String run, long after, int perWatch) {
    return of(ledger.run(run).name()).answer(ledger, run, after, perWatch);
  }

  private synchronized RunIncidents of(String run) {
    SoftReference<RunIncidents> kept = leastRecentFirst.remove(run);
    RunIncidents found =
        Objects.requireNonNullElseGet(kept == null ? null : kept.get(), RunIncidents::new);
    leastRecentFirst.put(run, new SoftReference<>(found));
    if (leastRecentFirst.size() > MAX_RUNS) {
      leastRecentFirst.remove(leastRecentFirst.keySet().iterator().next());
    }
    return found;
  }
}
