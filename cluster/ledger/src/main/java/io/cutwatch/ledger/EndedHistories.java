package io.cutwatch.ledger;

import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.HistoryLength;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The way of a run's ended histories out of the ledger. Each is listed by its host, asked for,
 * discarded by that host, left out of a base, and forgotten at the trim to that base. The fields
 * are a stored format.
 */
final class EndedHistories {

  /** By history, the name of the host that listed it. */
  private final Map<Long, String> hosts = new TreeMap<>();

  private Clearance clearance = Clearance.NONE;

  /** The lengths of those that no process can go on with. */
  private final Map<Long, Long> discarded = new TreeMap<>();

  /**
   * By the number of a kept base, those that it is the first to leave out. There is one at most.
   */
  private final TreeMap<Long, List<Long>> leaving = new TreeMap<>();

  private ForgottenHistories forgotten = ForgottenHistories.NONE;

  void listedBy(String host, List<Listed> histories) {
    histories.forEach(each -> hosts.put(each.history(), host.intern()));
  }

  /** Begins a round, and asks for those that are listed with these lengths. */
  void ask(List<HistoryLength> wanted, Map<Long, Listed> listed) {
    Map<String, List<HistoryLength>> byHost = new TreeMap<>();
    for (HistoryLength each : wanted) {
      String host = hosts.get(each.history());
      if (host != null && isAsListed(each, listed)) {
        byHost.computeIfAbsent(host, first -> new ArrayList<>()).add(each);
      }
    }
    clearance = new Clearance(clearance.round() + 1, byHost);
  }

  Clearance clearance() {
    return clearance;
  }

  void discard(List<HistoryLength> gone, Map<Long, Listed> listed) {
    gone.stream()
        .filter(each -> isAsListed(each, listed))
        .forEach(each -> discarded.put(each.history(), each.confirmed()));
  }

  private static boolean isAsListed(HistoryLength length, Map<Long, Listed> listed) {
    Listed known = listed.get(length.history());
    return known != null && known.length() == length.confirmed();
  }

  Map<Long, Long> discarded() {
    return discarded;
  }

  boolean mayLeaveOut(List<Long> histories) {
    return histories.isEmpty() || (leaving.isEmpty() && discarded.keySet().containsAll(histories));
  }

  /** Call for each new base. {@code parent} is the one that it was made from. */
  void baseMade(long number, long parent, List<Long> leftOut) {
    leaving.tailMap(parent, false).clear();
    if (!leftOut.isEmpty()) {
      leaving.put(number, leftOut);
    }
  }

  /** Returns the histories that the trim to this base forgets. */
  List<Long> trimmedTo(long base, RunIds ids) {
    if (leaving.isEmpty() || leaving.firstKey() > base) {
      return List.of();
    }
    List<Long> gone = leaving.pollFirstEntry().getValue();
    forgotten = forgotten.and(gone, ids::fingerprintOf);
    clearance = new Clearance(clearance.round(), Map.of());
    gone.forEach(hosts::remove);
    gone.forEach(discarded::remove);
    return gone;
  }

  ForgottenHistories forgotten() {
    return forgotten;
  }
}
