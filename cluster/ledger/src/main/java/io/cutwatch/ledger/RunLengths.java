package io.cutwatch.ledger;

import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How much of each history of a run was confirmed, and so must exist. Of a lost history only what a
 * store can serve counts, since nothing waits for the rest. The fields are a stored format.
 */
final class RunLengths {
  private final Map<Long, Long> recorded = new TreeMap<>();

  /** The histories that were listed before they had ended and were confirmed, with their hosts. */
  private final Map<Long, HostId> undelivered = new TreeMap<>();

  /** Its losses are older than all recorded lengths. Its verdicts rest on what the stores had. */
  boolean predatesRecords;

  /** Whether recording this would change anything. */
  boolean isNews(HistoryLength length, RunRecord run) {
    return counted(length, run) > recorded.getOrDefault(length.history(), 0L)
        && !run.isForgotten(length.history());
  }

  void forget(List<Long> histories) {
    histories.forEach(recorded::remove);
    histories.forEach(undelivered::remove);
  }

  /** Returns whether a lost history has grown. */
  boolean record(List<HistoryLength> lengths, RunRecord run) {
    boolean lostGrew = false;
    for (HistoryLength length : lengths) {
      if (isNews(length, run)) {
        recorded.put(length.history(), counted(length, run));
        lostGrew |= run.isLost(length.history());
      }
    }
    return lostGrew;
  }

  private static long counted(HistoryLength length, RunRecord run) {
    return run.isLost(length.history()) ? length.readable() : length.confirmed();
  }

  /** Returns whether that changed anything. */
  boolean writeOff(List<HistoryLength> lengths, RunRecord run) {
    boolean changed = false;
    for (HistoryLength gone : lengths) {
      changed |=
          run.isLost(gone.history())
              && recorded.replace(gone.history(), gone.confirmed(), gone.readable());
    }
    return changed;
  }

  /**
   * Call before the run takes the list, since an earlier listing may be all that shows a length.
   */
  void listed(Command.ListHistories list, List<RunFacts.Listed> histories, RunRecord run) {
    Set<Long> open = Set.copyOf(list.undelivered());
    var lister = new HostId(list.host(), list.spool());
    // A dead shipper's list may be committed after its successor's, under an id that nobody has
    // now.
    boolean isAwaited = run.awaitedHosts().contains(lister);
    for (RunFacts.Listed each : histories) {
      RunFacts.Listed earlier = run.listed().get(each.history());
      // A repeat of an earlier list may be committed after the one that says it is delivered.
      if (earlier != null
          && earlier.length()
              >= each.length() + (undelivered.containsKey(each.history()) ? 1 : 0)) {
        continue;
      }
      if (!open.contains(each.history())) {
        undelivered.remove(each.history());
        continue;
      }
      if (earlier != null && earlier.length() < each.length()) {
        recorded.put(each.history(), of(each.history(), run));
      }
      if (isAwaited || !undelivered.containsKey(each.history())) {
        undelivered.put(each.history(), lister);
      }
    }
  }

  List<HostId> deliveringHosts(RunRecord run) {
    return undelivered.keySet().stream()
        .filter(history -> !run.isLost(history))
        .map(undelivered::get)
        .distinct()
        .toList();
  }

  List<Long> undeliveredBy(HostId host) {
    return undelivered.keySet().stream()
        .filter(history -> host.equals(undelivered.get(history)))
        .toList();
  }

  /** Gives a spool the histories of its earlier ids. */
  void hostRegistered(HostId host, List<Long> earlierSpools) {
    undelivered.replaceAll(
        (history, was) ->
            was.name().equals(host.name()) && earlierSpools.contains(was.spool()) ? host : was);
  }

  /** A delivered history needs no record, which is how a list from before version 7 counts too. */
  private long of(long history, RunRecord run) {
    RunFacts.Listed listed = run.listed().get(history);
    long length = recorded.getOrDefault(history, 0L);
    return listed == null || undelivered.containsKey(history) || run.isLost(history)
        ? length
        : Math.max(length, listed.length());
  }

  /** By history, leaving out those of which nothing must exist. */
  Map<Long, Long> select(RunRecord run, LongPredicate wanted) {
    Map<Long, Long> lengths = new HashMap<>();
    histories(run).filter(wanted).forEach(history -> lengths.put(history, of(history, run)));
    return lengths;
  }

  /** A bit for each group that has bytes. */
  long groups(RunRecord run) {
    return histories(run)
        .map(history -> 1L << Placement.groupOf(history))
        .reduce(0, (a, b) -> a | b);
  }

  private LongStream histories(RunRecord run) {
    return Stream.concat(recorded.keySet().stream(), run.listed().keySet().stream())
        .mapToLong(Long::longValue)
        .filter(history -> of(history, run) > 0);
  }

  /** The hosts that may ship more of the run, with no loss that would cover it. */
  Stream<Handover.Unreported> mayGrowOn(RunRecord run) {
    return Stream.concat(
        run.awaitedHosts().stream().map(host -> new Handover.Unreported(run.name, host, null)),
        undelivered.entrySet().stream()
            .filter(each -> !run.isLost(each.getKey()))
            .map(each -> new Handover.Unreported(run.name, each.getValue(), each.getKey())));
  }
}
