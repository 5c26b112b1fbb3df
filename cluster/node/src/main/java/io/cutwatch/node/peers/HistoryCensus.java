package io.cutwatch.node.peers;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.ForgottenHistories;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.store.Store;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the nodes that answer have of a run's histories, against what is known to exist.
 *
 * @param cutShort the histories of which they lack confirmed bytes
 */
public record HistoryCensus(List<Peer.Held> stored, Set<Long> cutShort, List<Address> silent) {
  /** A node that checks learns first that a page is confirmed, so the stores get a moment. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration PATIENCE_WITH_THE_SLOW = Duration.ofSeconds(3);

  public static HistoryCensus take(LedgerView ledger, Peers peers, String run) {
    Map<Long, Long> missing = new HashMap<>(ledger.confirmedLengths(run));
    List<Address> silent = new ArrayList<>(peers.addresses());
    Function<Peer, List<Peer.Held>> question = peer -> peer.histories(run);
    Map<Address, List<Peer.Held>> answers = peers.ask(silent, question);
    answers.values().stream()
        .flatMap(List::stream)
        .filter(held -> !ledger.isLost(run, held.history()))
        .forEach(held -> missing.merge(held.history(), knownLength(held), Math::max));
    strikeOut(answers, missing);
    if (!missing.isEmpty()) {
      Base trimmed = Bases.oldest(ledger, run);
      missing
          .entrySet()
          .removeIf(
              each ->
                  each.getValue() <= trimmed.cutoff(each.getKey()).offset()
                      || trimmed.forgotten().has(each.getKey()));
    }
    long startNanos = Threads.nanoTime();
    while (!missing.isEmpty() && Threads.nanoTime() - startNanos < PATIENCE.toNanos()) {
      Threads.sleep(Duration.ofMillis(Store.TICK_MILLIS));
      answers.putAll(peers.ask(List.copyOf(answers.keySet()), question));
      strikeOut(answers, missing);
    }
    silent.removeAll(answers.keySet());
    if (!missing.isEmpty()) {
      answers.putAll(peers.ask(silent, question, PATIENCE_WITH_THE_SLOW));
      strikeOut(answers, missing);
      silent.removeAll(answers.keySet());
    }
    ForgottenHistories forgotten = ledger.forgotten(run);
    return new HistoryCensus(
        joined(answers.values()).stream().filter(held -> !forgotten.has(held.history())).toList(),
        missing.keySet(),
        silent);
  }

  /** All that the cluster stores. A silent node makes that unknown, not less. */
  public List<Peer.Held> all() {
    if (!silent.isEmpty()) {
      requireWhole();
    }
    return stored;
  }

  public void requireWhole() {
    if (!cutShort.isEmpty()) {
      throw new UnavailableException("some of the run's history is on no node that answers");
    }
  }

  private static long knownLength(Peer.Held held) {
    return held.behindHoles().stream()
        .mapToLong(Extent::to)
        .reduce(held.checkedLength(), Math::max);
  }

  private static void strikeOut(Map<Address, List<Peer.Held>> answers, Map<Long, Long> lengths) {
    for (Peer.Held held : joined(answers.values())) {
      lengths.computeIfPresent(
          held.history(), (id, length) -> held.length() < length ? length : null);
    }
  }

  static List<Peer.Held> joined(Collection<List<Peer.Held>> answers) {
    return answers.stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Peer.Held::history))
        .values()
        .stream()
        .map(HistoryCensus::join)
        .filter(held -> held.length() > 0)
        .sorted(Comparator.comparing(Peer.Held::process).thenComparingLong(Peer.Held::history))
        .toList();
  }

  private static Peer.Held join(List<Peer.Held> copies) {
    Peer.Held longest =
        Collections.max(
            copies,
            Comparator.comparingLong(Peer.Held::length).thenComparingLong(Peer.Held::aliveMicros));
    List<Extent> rest = copies.stream().flatMap(each -> each.behindHoles().stream()).toList();
    long length = Extent.firstMissing(rest, longest.length());
    // Stand-ins keep no sightings, and an old one would show a lag that there is not.
    long aliveMicros = length == longest.length() ? longest.aliveMicros() : 0;
    return new Peer.Held(longest.history(), longest.process(), length, aliveMicros);
  }
}
