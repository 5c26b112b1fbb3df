package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plan of each run that is being checked, and this node's place in it. Thread-safe. */
public final class Plans {
  /** Of the nodes in a job's ranking, so many are likely to have worked on it. */
  static final int LIKELY = 6;

  private final Address self;
  private final LedgerView ledger;
  private final Supplier<List<Address>> members;
  private final Map<String, Planned> byRun = new HashMap<>();

  private record Planned(Plan plan, @Nullable Plan before) {}

  public Plans(Address self, LedgerView ledger, Supplier<List<Address>> members) {
    this.self = self;
    this.ledger = ledger;
    this.members = members;
  }

  Address self() {
    return self;
  }

  public Plan of(Run run) {
    return planned(run).plan();
  }

  private synchronized Planned planned(Run run) {
    Candidates present = Candidates.of(ledger, members.get());
    Planned known = byRun.get(run.name());
    if (known == null || !known.plan().isOf(run, present)) {
      byRun
          .keySet()
          .removeIf(name -> ledger.findRun(name).filter(JobPlacement::needsChecking).isEmpty());
      known = new Planned(new Plan(run, present), known == null ? null : known.plan());
      byRun.put(run.name(), known);
    }
    return known;
  }

  /**
   * How many nodes come before this one for the upkeep of a job's run. Detections wait for the
   * racers, so the node after them goes first.
   */
  public int rankForUpkeep(Run run, Job job) {
    Plan plan = of(run);
    int rank = plan.rank(job, self);
    int third = Math.min(JobPlacement.RACERS, plan.ranking(job).size() - 1);
    return rank <= third ? third - rank : rank;
  }

  /** Whether this node will read all of the run to trim it, though its store has only a part. */
  public boolean readsForUpkeep(Run run) {
    return run.isTrimming()
        && members.get().size() > Placement.COPIES
        && rankForUpkeep(run, Split.leadOf(run)) == 0;
  }

  /**
   * The few other nodes that may have a snapshot of the job. Asking all would not scale. The racers
   * come first, since others may soon end the job, and not in the same order on every node.
   */
  public List<Address> likelyLenders(Job job) {
    Run run = ledger.findRun(job.run()).orElse(null);
    if (run == null) {
      return List.of();
    }
    Planned planned = planned(run);
    List<Address> others = members.get().stream().filter(node -> !node.equals(self)).toList();
    // A node that has just joined has seen no earlier plan, but can work it out.
    Plan before =
        planned.before() == null ? new Plan(run, Candidates.of(ledger, others)) : planned.before();
    Stream<Address> racers =
        planned.plan().racers(job).stream()
            .sorted(Comparator.comparingLong(node -> JobPlacement.hash(self + " " + node)));
    return Stream.of(
            racers, before.racers(job).stream(), planned.plan().ranking(job).stream().limit(LIKELY))
        .flatMap(some -> some)
        .filter(others::contains)
        .distinct()
        .toList();
  }
}
