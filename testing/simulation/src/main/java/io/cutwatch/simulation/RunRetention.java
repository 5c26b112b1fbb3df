package io.cutwatch.simulation;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.retention.Retainer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Whether the run has a retention, and how far it has been trimmed. */
final class RunRetention {
  final boolean enabled;

  /** How much faster than the world's the clock of its trimming runs. */
  final int haste;

  final Retainer.Endings endings;

  private final World world;
  private final Map<String, Long> declaredBy = new HashMap<>();
  private Base oldest = Base.START;

  RunRetention(World world, long seed, Story story) {
    this.world = world;
    var random = new SplittableRandom(~seed);
    enabled = (random.nextInt(3) == 0 || story.isLong()) && world.bug == PlantedBug.NONE;
    haste = 16 << random.nextInt(5);
    endings =
        story == Story.FORGETTING
            ? new Retainer.Endings(0, 1 + random.nextInt(3))
            : Retainer.Endings.USUAL;
    for (int step = 0; step < world.scenario.steps().size(); step++) {
      declaredBy.putIfAbsent(
          world.scenario.steps().get(step).process(), world.recording.lengthAfter(step));
    }
  }

  /** The shortest that there is. */
  @Nullable Long millis() {
    return enabled ? Retention.MIN_MILLIS : null;
  }

  /**
   * No base is made before this, nor before {@link #haveAllDeclared}: a latecomer may rightly lead
   * to a gap, which the oracle does not have.
   */
  boolean hasAllWatches(LedgerView ledger) {
    return ledger
        .findRun(World.RUN)
        .filter(run -> run.watches().size() == world.scenario.watches().size())
        .isPresent();
  }

  /** Whether each process has declared its flags, as far as a node can read. */
  boolean haveAllDeclared(Histories histories) {
    Map<Long, Long> lengths = new HashMap<>();
    histories.list(World.RUN, (run, history, length, alive) -> lengths.put(history, length));
    return world.recording.histories().stream()
        .allMatch(
            h -> lengths.getOrDefault(h.id(), 0L) >= declaredBy.getOrDefault(h.process(), 0L));
  }

  boolean hasForgotten(FakeSpool spool) {
    return oldest().forgotten().has(spool.history.id());
  }

  boolean hasABase() {
    Retention retention = inLedger();
    return retention != null && retention.newest().number() > 0;
  }

  /** Nodes may give up all before this. */
  Base oldest() {
    Retention retention = inLedger();
    if (retention != null && retention.oldest().number() != oldest.number()) {
      oldest = Bases.oldest(world.ledger.state(), World.RUN);
    }
    return oldest;
  }

  private @Nullable Retention inLedger() {
    return enabled && world.ledger.hasRun() ? world.ledger.run().retention() : null;
  }
}
