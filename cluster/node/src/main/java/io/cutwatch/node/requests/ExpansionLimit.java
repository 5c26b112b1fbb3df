package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.WatchSizes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses watches whose globs stand for more terms than a checker has heap for. It is no rule of
 * the ledger, since heaps differ, and since a log that an earlier release accepted must replay.
 */
final class ExpansionLimit {

  private final Supplier<LedgerView> caughtUp;
  private final long limit;

  ExpansionLimit(Supplier<LedgerView> caughtUp, long heapBytes) {
    this.caughtUp = caughtUp;
    limit = heapBytes / WatchSizes.HEAP_BYTES_PER_TERM;
  }

  /** Throws if giving a run this roster and these watches adds terms beyond the limit. */
  void check(String name, @Nullable List<String> givenRoster, List<WatchSpec> added) {
    if (givenRoster == null && added.stream().noneMatch(ExpansionLimit::mayHaveGlob)) {
      return;
    }
    LedgerView ledger = caughtUp.get();
    Run run = ledger.findRun(name).orElse(null);
    List<String> knownRoster = run == null ? null : run.facts().roster();
    Map<String, WatchSpec> watches = new HashMap<>();
    (run == null ? List.<WatchSpec>of() : specs(run)).forEach(w -> watches.put(w.name(), w));
    long before = terms(watches.values(), knownRoster);
    added.forEach(watch -> watches.putIfAbsent(watch.name(), watch));
    long own = terms(watches.values(), knownRoster == null ? givenRoster : knownRoster);
    if (own == before) {
      return;
    }
    long others =
        ledger.runs().stream()
            .filter(other -> !other.name().equals(name) && !other.concluded())
            .mapToLong(other -> terms(specs(other), other.facts().roster()))
            .sum();
    if (own + others > limit) {
      throw new BadInputException(
          ("the globs of this run's watches would stand for %d terms, and those of other open runs"
                  + " stand for %d; the limit is %d in all, one for each 4 KiB of a node's heap."
                  + " Use fewer watches or narrower globs, finish or delete a run, or give the"
                  + " nodes more heap")
              .formatted(own, others, limit));
    }
  }

  private static List<WatchSpec> specs(Run run) {
    return run.watches().stream().map(RunWatch::spec).toList();
  }

  private static boolean mayHaveGlob(WatchSpec watch) {
    return watch.condition().contains("*");
  }

  private static long terms(Collection<WatchSpec> watches, @Nullable List<String> roster) {
    return roster == null ? 0 : watches.stream().mapToLong(new WatchSizes(roster)::ofGlobs).sum();
  }
}
