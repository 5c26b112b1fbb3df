package io.cutwatch.node;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.store.Store;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the histories of which this node should hold more. A store knows only of its holes and of
 * what other stores have. The ledger knows what was confirmed, and what is lost for good.
 */
final class MissingCopies {
  private static final int MAX_NAMED = 1_000;

  /** The third copy of a page may come this much later than the two that have confirmed it. */
  private static final Duration LAZY_COPY = Duration.ofMillis(3 * Store.TICK_MILLIS);

  private final LedgerView ledger;
  private final StoreStatus store;

  MissingCopies(LedgerView ledger, StoreStatus store) {
    this.ledger = ledger;
    this.store = store;
  }

  /** The store's own count, less the lost histories of which no other store has more. */
  int knownToStore() {
    return store.missingCopies()
        - (int) store.share().lacks().stream().filter(this::isSettled).count();
  }

  private boolean isSettled(StoreStatus.Lack lack) {
    return !lack.offered() && ledger.isLost(lack.run(), lack.history());
  }

  private Stream<StoreStatus.Lack> counted() {
    return store.share().lacks().stream().filter(lack -> !isSettled(lack));
  }

  /** Those that are not given up, though no other store has the bytes that are missing here. */
  List<StoreStatus.Lack> unfillable(List<StoreStatus.Lack> shorterThanRecorded) {
    return Stream.concat(counted(), shorterThanRecorded.stream())
        .filter(lack -> !lack.offered())
        .sorted(Comparator.comparingLong(StoreStatus.Lack::history))
        .limit(MAX_NAMED)
        .toList();
  }

  /** Of the groups that belong here or are stored here. It looks at every history. */
  List<StoreStatus.Lack> shorterThanRecorded(Histories histories) {
    Set<Integer> groups = new HashSet<>(store.share().groups());
    groups.addAll(store.share().stored());
    Map<String, Map<Long, Long>> lacking = new HashMap<>();
    for (Run run : ledger.runs()) {
      Map<Long, Long> lengths = new HashMap<>(ledger.confirmedLengths(run.name()));
      lengths.keySet().removeIf(history -> !groups.contains(Placement.groupOf(history)));
      lacking.put(run.name(), lengths);
    }
    strikeOutStored(lacking, histories);
    if (!unknownToStore(lacksOf(lacking)).isEmpty()) {
      Threads.sleep(LAZY_COPY);
      strikeOutStored(lacking, histories);
    }
    return lacksOf(lacking);
  }

  /** Those that belong here, and that only the ledger's lengths show to be missing. */
  List<StoreStatus.Lack> unknownToStore(List<StoreStatus.Lack> shorterThanRecorded) {
    Set<StoreStatus.Lack> known =
        counted()
            .map(lack -> new StoreStatus.Lack(lack.run(), lack.history(), false))
            .collect(Collectors.toSet());
    return shorterThanRecorded.stream()
        .filter(lack -> store.share().groups().contains(Placement.groupOf(lack.history())))
        .filter(lack -> !known.contains(lack))
        .toList();
  }

  Set<Integer> wholeGroups(List<StoreStatus.Lack> shorterThanRecorded) {
    Set<Integer> whole = new HashSet<>(store.share().stored());
    whole.addAll(store.share().groups());
    shorterThanRecorded.forEach(lack -> whole.remove(Placement.groupOf(lack.history())));
    return whole;
  }

  private static List<StoreStatus.Lack> lacksOf(Map<String, Map<Long, Long>> lengthsByRun) {
    return lengthsByRun.entrySet().stream()
        .flatMap(
            run ->
                run.getValue().keySet().stream()
                    .map(history -> new StoreStatus.Lack(run.getKey(), history, false)))
        .toList();
  }

  private static void strikeOutStored(
      Map<String, Map<Long, Long>> lengthsByRun, Histories histories) {
    lengthsByRun.forEach(
        (run, lengths) -> {
          for (Copy copy : histories.copies(run)) {
            lengths.computeIfPresent(
                copy.history(), (history, length) -> copy.length() < length ? length : null);
          }
        });
    lengthsByRun.values().removeIf(Map::isEmpty);
  }
}
