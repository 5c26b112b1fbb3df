package io.cutwatch.node.requests;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.node.handover.Remains;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the confirmed history that no store has any more, as after a restore. */
final class VanishedHistory {
  private static final int MAX_NAMED = 100;

  private final LedgerView ledger;
  private final Peers peers;

  VanishedHistory(LedgerView ledger, Peers peers) {
    this.ledger = ledger;
    this.peers = peers;
  }

  /** None while a node is silent, since that may have it. A lost history has its gap already. */
  List<Gap> gaps(Run run) {
    String name = run.name();
    if (Remains.survey(ledger, name, () -> List.of(peers.local().copies(name)))
        .cutShort()
        .isEmpty()) {
      return List.of();
    }
    Map<Long, Long> cutShort =
        new RemainsSurvey(ledger, peers)
            .ofAll(name)
            .<Map<Long, Long>>map(Remains::cutShort)
            .orElse(Map.of());
    if (cutShort.isEmpty()) {
      return List.of();
    }

    // A store counts trimmed bytes as present only once it has heard of the trim.
    Base trimmed = Bases.oldest(ledger, name);
    Map<Long, String> processes = new HashMap<>();
    peers
        .histories(name, peers.addresses())
        .forEach(held -> processes.put(held.history(), held.process()));
    run.facts().listed().forEach(listed -> processes.put(listed.history(), listed.process()));
    return cutShort.entrySet().stream()
        .filter(kept -> kept.getValue() >= trimmed.cutoff(kept.getKey()).offset())
        .map(Map.Entry::getKey)
        .filter(history -> !ledger.isLost(name, history))
        .limit(MAX_NAMED)
        .map(
            history ->
                new Gap(
                    processes.getOrDefault(history, Gap.UNKNOWN_PROCESS),
                    Gap.OF_VANISHED_HISTORY,
                    false,
                    HistoryIds.format(history),
                    null,
                    null))
        .toList();
  }
}
