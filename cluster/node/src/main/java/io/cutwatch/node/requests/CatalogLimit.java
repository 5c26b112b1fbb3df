package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunFacts;
import java.util.List;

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

  void checkRearming() {
    long bytes =
        ledger.runs().stream()
            .flatMap(run -> run.watches().stream())
            .mapToLong(watch -> watch.earlier().size() * armingBytes(watch))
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
      bytes += (1L + watch.earlier().size()) * armingBytes(watch);
    }
    return bytes;
  }

  private static long armingBytes(RunWatch watch) {
    return ARMING_BYTES + bytesOf(watch.name()) + bytesOf(watch.spec().condition());
  }

  private static long bytesOf(String text) {
    return (long) BYTES_PER_CHARACTER * text.length();
  }
}
