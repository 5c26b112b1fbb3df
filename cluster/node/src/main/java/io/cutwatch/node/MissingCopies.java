package io.cutwatch.node;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Counts the histories of which this node should hold more. A store knows only of its holes and of
 * what other stores have. The ledger knows what hosts have listed, and what is lost for good.
 */
final class MissingCopies {
  private static final int MAX_NAMED = 1_000;

  private final LedgerView ledger;
  private final StoreStatus store;
  private final Map<String, LongPredicate> lostByRun = new HashMap<>();

  MissingCopies(LedgerView ledger, StoreStatus store) {
    this.ledger = ledger;
    this.store = store;
  }

  /** The store's own count, less the lost histories of which no other store has more. */
  int knownToStore() {
    long settled =
        store.share().lacks().stream()
            .filter(lack -> !lack.offered() && isLost(lack.run(), lack.history()))
            .count();
    return store.missingCopies() - (int) settled;
  }

  /** Those that are not yet lost, though no other store has the bytes that are missing here. */
  List<StoreStatus.Lack> unfillable(List<StoreStatus.Lack> shorterThanListed) {
    return Stream.concat(store.share().lacks().stream(), shorterThanListed.stream())
        .filter(lack -> !lack.offered() && !isLost(lack.run(), lack.history()))
        .sorted(Comparator.comparingLong(StoreStatus.Lack::history))
        .limit(MAX_NAMED)
        .toList();
  }

  /** Those that only the lists show to be missing. It looks at every history. */
  List<StoreStatus.Lack> shorterThanListed(Histories histories) {
    Map<String, Set<Long>> counted = new HashMap<>();
    store.share().lacks().forEach(lack -> of(counted, lack.run()).add(lack.history()));
    List<StoreStatus.Lack> missing = new ArrayList<>();
    for (Run run : ledger.runs()) {
      // A retention lets stores give up bytes that the lists still count.
      if (run.retention() == null && !run.facts().listed().isEmpty()) {
        missing.addAll(shorterThanListed(run, histories, of(counted, run.name())));
      }
    }
    return missing;
  }

  private List<StoreStatus.Lack> shorterThanListed(
      Run run, Histories histories, Set<Long> counted) {
    Map<Long, Long> lengths = new HashMap<>();
    for (Copy copy : histories.copies(run.name())) {
      lengths.put(copy.history(), copy.length());
    }
    return run.facts().listed().stream()
        .filter(listed -> lengths.getOrDefault(listed.history(), 0L) < listed.length())
        .map(RunFacts.Listed::history)
        .filter(history -> store.share().groups().contains(Placement.groupOf(history)))
        .filter(history -> !counted.contains(history) && !isLost(run.name(), history))
        .map(history -> new StoreStatus.Lack(run.name(), history, false, false))
        .toList();
  }

  private static Set<Long> of(Map<String, Set<Long>> byRun, String run) {
    return byRun.computeIfAbsent(run, name -> new HashSet<>());
  }

  private boolean isLost(String run, long history) {
    return lostByRun.computeIfAbsent(run, this::lostIn).test(history);
  }

  /** The loss of a host names no history. Once every list is in, the verdicts wait for none. */
  private LongPredicate lostIn(String name) {
    RunFacts facts = ledger.findRun(name).map(Run::facts).orElse(null);
    if (facts == null) {
      return history -> false;
    }
    Set<Long> named = new HashSet<>();
    for (RunFacts.Loss loss : facts.losses()) {
      if (loss.history() != null) {
        named.add(loss.history());
      } else if (facts.hasEveryList() && loss.process().equals(Gap.WHOLE_RUN)) {
        return history -> true;
      }
    }
    return named::contains;
  }
}
