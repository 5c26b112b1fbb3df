package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses to let the ledger's catalog outgrow the heap, where every run stays until it is deleted.
 * Like {@link ExpansionLimit}, it is no rule of the ledger.
 */
final class CatalogLimit {
  /** Once in the catalog, and three times in the buffers of a snapshot. */
  private static final int BYTES_PER_CHARACTER = 4;

  private static final int ROSTER_NAME_BYTES = 64;
  private static final int HISTORY_BYTES = 300;
  private static final int ARMING_BYTES = 600;

  private final LedgerView ledger;
  private final long heapBytes;

  CatalogLimit(LedgerView ledger, long heapBytes) {
    this.ledger = ledger;
    this.heapBytes = heapBytes;
  }

  void checkStart(String run) {
    checkOthers(run, heapBytes / 5);
  }

  /** It has more room than a start, so that a run that was started can be finished. */
  void checkLateRoster(String run) {
    if (ledger.findRun(run).filter(known -> known.facts().roster() == null).isPresent()) {
      checkOthers(run, heapBytes / 4);
    }
  }

  /** A client's repeat of a request that was carried out adds nothing. */
  void checkAdding(String run, List<WatchSpec> added) {
    Set<String> names = added.stream().map(WatchSpec::name).collect(Collectors.toSet());
    long bytes = added.stream().mapToLong(CatalogLimit::armingBytes).sum();
    for (Run each : ledger.runs()) {
      for (RunWatch watch : each.watches()) {
        if (!each.name().equals(run) || !names.contains(watch.name())) {
          bytes += armingBytes(watch.spec());
        }
      }
    }
    check(bytes, heapBytes / 8, "watches", "remove a watch, delete a run,");
  }

  void checkRearming() {
    long bytes =
        ledger.runs().stream()
            .flatMap(run -> run.watches().stream())
            .mapToLong(watch -> watch.earlier().size() * armingBytes(watch.spec()))
            .sum();
    check(bytes, heapBytes / 8, "earlier armings", "remove a re-armed watch, delete a run,");
  }

  /** One run's own size has limits of its own. */
  private void checkOthers(String name, long limit) {
    long bytes =
        ledger.runs().stream()
            .filter(run -> !run.name().equals(name))
            .mapToLong(CatalogLimit::bytesOf)
            .sum();
    check(bytes, limit, "processes and watches", "delete a run");
  }

  private static void check(long bytes, long limit, String what, String advice) {
    if (bytes > limit) {
      throw new BadInputException(
          "the %s of the stored runs take %d MiB of a node's heap, and the limit is %d: %s or give the nodes more heap"
              .formatted(what, bytes >> 20, limit >> 20, advice));
    }
  }

  private static long bytesOf(Run run) {
    long bytes = 0;
    List<String> roster = run.facts().roster();
    for (String name : roster == null ? List.<String>of() : roster) {
      bytes += ROSTER_NAME_BYTES + bytesOf(name);
    }
    for (RunFacts.Listed history : run.facts().listed()) {
      bytes += HISTORY_BYTES + bytesOf(history.process());
    }
    for (RunWatch watch : run.watches()) {
      bytes += (1L + watch.earlier().size()) * armingBytes(watch.spec());
    }
    return bytes;
  }

  private static long armingBytes(WatchSpec watch) {
    return ARMING_BYTES + bytesOf(watch.name()) + bytesOf(watch.condition());
  }

  private static long bytesOf(String text) {
    return (long) BYTES_PER_CHARACTER * text.length();
  }
}
