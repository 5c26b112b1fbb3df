package io.cutwatch.node.requests;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.WatchSizes;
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
  private final Supplier<LedgerView> caughtUp;
  private final long limit;
  private final RunSizes sizes = new RunSizes();

  /**
   * What a check has found, for the ledger to hold against requests that were checked meanwhile.
   *
   * @param premise null unless the run had no roster
   */
  record Room(long terms, long ceiling, Command.@Nullable NoRosterYet premise) {
    static final Room NONE_NEEDED = new Room(0, 0, null);

    Command takenBy(Command command) {
      return terms == 0 && premise == null
          ? command
          : new Command.IfRoom(command, terms, terms == 0 ? Long.MAX_VALUE : ceiling, premise);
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
    Stream<WatchSpec> unsized =
        knownRoster == null ? known.stream().map(RunWatch::spec) : Stream.of();
    List<WatchSpec> unchecked = Stream.concat(unsized, fresh.stream()).toList();
    var sizer = new WatchSizes(roster);
    long more = unchecked.stream().mapToLong(sizer::ofGlobs).sum();
    var premise = run == null || knownRoster != null ? null : premiseOf(run, givenRoster != null);
    if (more == 0) {
      return new Room(0, 0, premise);
    }
    long own = more + (run == null || knownRoster == null ? 0 : heldTerms(run));
    long spare = spareBeside(ledger, name, own, "Use fewer watches or narrower globs");
    return new Room(more, addedBefore + more + spare, premise);
  }

  /** Watches that come without a roster are sized along with it, so it must see them all. */
  private static Command.NoRosterYet premiseOf(Run run, boolean bringsRoster) {
    return new Command.NoRosterYet(run.name(), bringsRoster ? run.lastWatchId() : Long.MAX_VALUE);
  }

  /**
   * Throws if one more ended arming of this watch would stop the run's trimming, which needs them
   * all in the heap at once. In any other run they take turns.
   */
  Room checkRearming(String name, String watch) {
    LedgerView ledger = caughtUp.get();
    long addedBefore = ledger.termsEverAdded();
    Run run = ledger.run(name);
    if (!run.isTrimming()) {
      return Room.NONE_NEEDED;
    }
    long more = sizes.oneEndedArming(run, run.watch(watch));
    long besideGlobs = openRuns(ledger).stream().mapToLong(sizes::rest).sum();
    long spare =
        spareBeside(
            ledger,
            name,
            heldTerms(run) + more + besideGlobs,
            "With a retention earlier armings count too: remove the watch and add it again with"
                + " \"since\"");
    return new Room(more, addedBefore + more + spare, null);
  }

  /** How many terms are left if the run has so many of its own. Throws if they do not fit. */
  private long spareBeside(LedgerView ledger, String name, long own, String advice) {
    long others =
        openRuns(ledger).stream()
            .filter(other -> !other.name().equals(name))
            .mapToLong(this::heldTerms)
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

  private List<Run> openRuns(LedgerView ledger) {
    List<Run> open = ledger.runs().stream().filter(run -> !run.concluded()).toList();
    sizes.keepOnly(open);
    return open;
  }

  private long heldTerms(Run run) {
    return sizes.globs(run) + (run.isTrimming() ? sizes.endedArmings(run) : 0);
  }

  private static boolean mayHaveGlob(WatchSpec watch) {
    return watch.condition().contains("*");
  }
}
