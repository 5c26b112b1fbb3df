package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.wire.HistoryLength;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the ended processes that a base forgets. A restart goes on with a history for as long as
 * its host has the spool, so the hosts are first asked to discard those.
 */
final class Farewell {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Ledger ledger;
  private final String run;
  private final int least;

  /**
   * {@code least}: checkers offer no fewer. Half as many will do once the hosts have been asked.
   */
  Farewell(Ledger ledger, String run, int least) {
    this.ledger = ledger;
    this.run = run;
    this.least = least;
  }

  /** For the successor of {@code newest}. If too few have been discarded, it asks for the rest. */
  Set<Long> choose(List<Needs> needs, Base newest, long nowMicros) {
    Map<Long, Long> discarded = ledger.view().discardedHistories(run);
    Map<Boolean, List<HistoryLength>> byDiscarded =
        Needs.forgettableByAll(needs).stream()
            .sorted()
            .map(newest::cutoff)
            // A time from the future would make every new history look as old as a forgotten one.
            .filter(end -> end.wall() <= nowMicros)
            .map(end -> new HistoryLength(end.history(), 0, end.offset()))
            .collect(
                Collectors.partitioningBy(
                    whole -> whole.confirmed() == discarded.getOrDefault(whole.history(), -1L)));
    List<HistoryLength> ready = byDiscarded.getOrDefault(true, List.of());
    List<HistoryLength> awaited = byDiscarded.getOrDefault(false, List.of());
    if (2L * ready.size() >= least) {
      return ready.stream().map(HistoryLength::history).collect(Collectors.toSet());
    }
    if (!awaited.isEmpty()) {
      Threads.await(
          ledger.submit(new Command.AskToDiscard(run, HistoryLength.pack(awaited))), PATIENCE);
    }
    return Set.of();
  }
}
