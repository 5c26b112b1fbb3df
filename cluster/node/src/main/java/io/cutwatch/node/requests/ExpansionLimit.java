package io.cutwatch.node.requests;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.ArmingSizes;
import io.cutwatch.node.checking.WatchSizes;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.RosterCheck;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses watches whose globs stand for more terms than a checker has heap for. It is no rule of
 * the ledger, since heaps differ, and since a log that an earlier release accepted must replay.
 */
final class ExpansionLimit {
  /** Of a glob with a name, for one request: about half a second. */
  private static final long MAX_COMPARISONS = 20_000_000;

  private final Supplier<LedgerView> caughtUp;
  private final long limit;

  /**
   * What a check has found, for the ledger to hold against requests that were checked meanwhile.
   */
  record Room(long terms, long ceiling) {
    static final Room NONE_NEEDED = new Room(0, 0);

    Command takenBy(Command command) {
      return terms == 0 ? command : new Command.IfRoom(command, terms, ceiling);
    }
  }

  ExpansionLimit(Supplier<LedgerView> caughtUp, long heapBytes) {
    this.caughtUp = caughtUp;
    limit = heapBytes / WatchSizes.HEAP_BYTES_PER_TERM;
  }

  /** Throws if giving a run this roster and these watches adds terms beyond the limit. */
  Room check(String name, @Nullable List<String> givenRoster, List<WatchSpec> added) {
    if (givenRoster == null && added.stream().noneMatch(ExpansionLimit::mayHaveGlob)) {
      return Room.NONE_NEEDED;
    }
    LedgerView ledger = caughtUp.get();
    long addedBefore = ledger.termsEverAdded();
    Run run = ledger.findRun(name).orElse(null);
    List<String> knownRoster = run == null ? null : run.facts().roster();
    List<String> roster = knownRoster == null ? givenRoster : knownRoster;
    List<RunWatch> known = run == null ? List.of() : run.watches();
    Set<String> names =
        known.stream().map(RunWatch::name).collect(Collectors.toCollection(HashSet::new));
    List<WatchSpec> fresh = added.stream().filter(watch -> names.add(watch.name())).toList();
    if (roster != null) {
      Stream<WatchSpec> unchecked =
          knownRoster == null ? known.stream().map(RunWatch::spec) : Stream.of();
      checkEffort(Stream.concat(unchecked, fresh.stream()).toList(), roster);
    }
    long own =
        terms(known, roster) + fresh.stream().mapToLong(new WatchSizes(roster)::ofGlobs).sum();
    long more = own - terms(known, knownRoster);
    if (more == 0) {
      return Room.NONE_NEEDED;
    }
    long spare = spareBeside(ledger, name, own, "Use fewer watches or narrower globs");
    return new Room(more, addedBefore + more + spare);
  }

  /** Throws if one more ended arming of this watch is beyond the limit. */
  Room checkRearming(String name, String watch) {
    LedgerView ledger = caughtUp.get();
    long addedBefore = ledger.termsEverAdded();
    Run run = ledger.run(name);
    List<String> roster = run.facts().roster();
    long more = ArmingSizes.of(1, run.watch(watch).spec(), new WatchSizes(roster), sizeOf(roster));
    long spare =
        spareBeside(
            ledger,
            name,
            terms(run.watches(), roster) + more + uncounted(ledger),
            "Earlier armings count too: remove the watch and add it again with \"since\"");
    return new Room(more, addedBefore + more + spare);
  }

  /** The ledger makes the same check as it applies the request, and all runs wait meanwhile. */
  private static void checkEffort(List<WatchSpec> watches, List<String> roster) {
    var check = new RosterCheck(roster);
    for (WatchSpec watch : watches) {
      try {
        check.check(ConditionParser.parse(watch.condition()));
      } catch (BadInputException e) {
        return; // The ledger stops here too, and names the watch.
      }
      if (check.comparisons() > MAX_COMPARISONS) {
        throw new BadInputException(
            "these globs take too long to look up in the roster at once: give the roster first,"
                + " and add the watches in smaller batches");
      }
    }
  }

  /** How many terms are left if the run has so many of its own. Throws if they do not fit. */
  private long spareBeside(LedgerView ledger, String name, long own, String advice) {
    long others =
        ledger.runs().stream()
            .filter(other -> !other.name().equals(name) && !other.concluded())
            .mapToLong(other -> terms(other.watches(), other.facts().roster()))
            .sum();
    if (own + others > limit) {
      throw new BadInputException(
          ("the globs of this run's watches would stand for %d terms, and those of other open runs"
                  + " stand for %d; the limit is %d in all, one for each 4 KiB of a node's heap."
                  + " %s, finish or delete a run, or give the"
                  + " nodes more heap")
              .formatted(own, others, limit, advice));
    }
    return limit - own - others;
  }

  /** What open watches take beside their globs. An ended arming must not take that from them. */
  private static long uncounted(LedgerView ledger) {
    long sum = 0;
    for (Run run : ledger.runs()) {
      var noGlobs = new WatchSizes(null);
      for (RunWatch watch : run.concluded() ? List.<RunWatch>of() : run.watches()) {
        sum += noGlobs.of(watch.spec(), sizeOf(run.facts().roster()));
      }
    }
    return sum;
  }

  private static int sizeOf(@Nullable List<String> roster) {
    return roster == null ? 0 : roster.size();
  }

  private static boolean mayHaveGlob(WatchSpec watch) {
    return watch.condition().contains("*");
  }

  private static long terms(List<RunWatch> watches, @Nullable List<String> roster) {
    var sizes = new WatchSizes(roster);
    long sum = 0;
    for (RunWatch watch : watches) {
      sum += sizes.ofGlobs(watch.spec());
      sum += ArmingSizes.of(watch.earlier().size(), watch.spec(), sizes, sizeOf(roster));
    }
    return sum;
  }
}
