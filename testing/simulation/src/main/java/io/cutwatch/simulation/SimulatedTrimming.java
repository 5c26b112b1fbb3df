package io.cutwatch.simulation;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.MemoryBase;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Share;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.peers.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The ledger's base, in the runs that have a retention. A node may trim all before it at once. */
final class SimulatedTrimming {
  private record Survey(Base parent, Share share, Needs needs) {}

  final boolean enabled;
  private final Map<Job, Survey> surveys = new HashMap<>();
  private final World world;
  private final SplittableRandom random;
  private final Map<String, Long> declaredBy = new HashMap<>();
  private MemoryBase stored = MemoryBase.START;
  Base base = Base.START;

  /** Every base so far, by its number. */
  final List<Base> bases = new ArrayList<>(List.of(Base.START));

  SimulatedTrimming(World world, long seed) {
    this.world = world;
    random = new SplittableRandom(~seed);
    enabled = random.nextInt(3) == 0 && world.bug == PlantedBug.NONE;
    for (int step = 0; step < world.scenario.steps().size(); step++) {
      declaredBy.putIfAbsent(
          world.scenario.steps().get(step).process(), world.recording.lengthAfter(step));
    }
  }

  /**
   * Whether a checker should say what it needs. It waits for every watch, and for every process to
   * declare its flags: a latecomer may rightly lead to a gap, which the oracle does not have.
   */
  boolean isDue(Run run, BooleanSupplier hasReadAllFlags) {
    return enabled
        && !run.facts().finished()
        && run.watches().size() == world.scenario.watches().size()
        && random.nextInt(4) == 0
        && hasReadAllFlags.getAsBoolean();
  }

  boolean haveAllDeclared(Map<Long, Long> lengths) {
    return world.recording.histories().stream()
        .allMatch(
            h -> lengths.getOrDefault(h.id(), 0L) >= declaredBy.getOrDefault(h.process(), 0L));
  }

  /**
   * Makes a base now, and returns what commits it unless the ledger has moved on. If another job
   * has yet to say what it needs, that only publishes this one's needs.
   */
  Runnable make(
      Run run, Job job, Base parent, HistorySource store, Map<Long, Long> lengths, Needs own) {
    Map<String, Long> ids =
        run.watches().stream().collect(Collectors.toMap(RunWatch::name, RunWatch::id));
    List<String> covered = own.coverages().stream().map(each -> each.watch()).toList();
    if (!covered.containsAll(Split.armingIds(job, run).keySet()) || parent != base) {
      return () -> {};
    }
    var survey = new Survey(parent, job.shareIn(run), own);
    List<Needs> needs = new ArrayList<>();
    for (Job each : new Split(run).unfinished(run)) {
      Survey said = each.equals(job) ? survey : surveys.get(each);
      if (said == null || said.parent() != parent || !said.share().equals(each.shareIn(run))) {
        return () -> surveys.put(job, survey);
      }
      needs.add(said.needs());
    }
    MemoryBase made = stored.next(new BaseMaker(parent, store, lengths, run.facts(), needs), ids);
    return () -> {
      if (base == parent && !world.ledger.run().facts().finished()) {
        stored = made;
        base = made.base();
        bases.add(base);
        world.note("a base lets nodes trim to " + base.offsets());
      }
    };
  }
}
