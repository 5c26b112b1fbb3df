package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Share;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth.Checking;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Ends each move once its heirs can take over, and calls it off if they do not gain on their donor
 * or the donor keeps up again. For one thread.
 */
final class Moves {
  private static final System.Logger LOG = System.getLogger(Moves.class.getName());

  /** An heir is level for a moment as it opens, before its node has mirrored the run. */
  private static final long PROBATION_NANOS = Duration.ofSeconds(2).toNanos();

  /** An heir in a cold JVM loses ground for about this long. */
  private static final long PERIOD_NANOS = Duration.ofSeconds(20).toNanos();

  private static final int BAD_PERIODS = 2;

  /** A split is for good, and each heir's racers read the whole run again. */
  private static final long RECOVERED_NANOS = Duration.ofSeconds(12).toNanos();

  /** Each try costs the donor a snapshot, and the stores more readers. */
  private static final long BAN_NANOS = Duration.ofMinutes(10).toNanos();

  /** {@code gapBytes} is how far the last heir was behind the donor as the period began. */
  private static final class Move {
    long periodNanos;
    long gapBytes = Long.MAX_VALUE;
    int badPeriods;

    /** This node began it, for an overload. */
    boolean wasOverloaded;

    boolean seen;
  }

  private final Consumer<Command.OfSpread> submit;
  private final Map<Job, Move> moves = new HashMap<>();
  private final Spells heirsReady = new Spells();
  private final Spells donorsLevel = new Spells();
  private final Set<Job> splitForOverload = new HashSet<>();
  private final Map<Job, Long> calledOffNanos = new HashMap<>();

  Moves(Consumer<Command.OfSpread> submit) {
    this.submit = submit;
  }

  void review(Run run, Plan plan, HealthRound round, long nowNanos) {
    for (Job donor : plan.split().jobs()) {
      Share share = donor.shareIn(run);
      List<Job> heirs =
          run.spread().heirsOf(share).stream().map(heir -> Job.of(run.name(), heir)).toList();
      if (heirs.isEmpty()) {
        continue;
      }
      Move move = moves.computeIfAbsent(donor, first -> begun(nowNanos));
      move.seen = true;
      move.wasOverloaded |= splitForOverload.remove(donor);
      long donorsLag = leastLag(likelyCheckers(donor, plan, round));
      // An heir must outlive the donor's snapshot.
      long heirsLag =
          heirs.stream()
              .filter(plan.split().unfinished(run)::contains)
              .map(heir -> likelyCheckers(heir, plan, round).filter(c -> c.pace().saved()))
              .mapToLong(Moves::leastLag)
              .reduce(0, Math::max);
      long gapBytes = heirsLag == Long.MAX_VALUE ? heirsLag : heirsLag - donorsLag;
      boolean ready = heirsReady.update(donor, gapBytes <= 0, nowNanos) >= PROBATION_NANOS;
      boolean recovered =
          move.wasOverloaded
              && likelyCheckers(donor, plan, round)
                  .anyMatch(c -> !c.behind() && c.problem() == null);
      if (donorsLevel.update(donor, recovered, nowNanos) >= RECOVERED_NANOS) {
        LOG.log(Level.INFO, "The work on {0} keeps up again, and stays whole", donor.describe());
        submit.accept(new Command.CallOffSplit(run.name(), share));
      } else if (ready && !recovered) {
        LOG.log(Level.INFO, "The heirs of {0} take over", donor.describe());
        submit.accept(new Command.NarrowShare(run.name(), share));
      } else if (isHopeless(move, gapBytes, heirs, plan, round, nowNanos)) {
        LOG.log(Level.WARNING, "The heirs of {0} do not catch up, and go", donor.describe());
        calledOffNanos.put(donor, nowNanos);
        submit.accept(new Command.CallOffSplit(run.name(), share));
      }
    }
  }

  private static Move begun(long nowNanos) {
    var move = new Move();
    move.periodNanos = nowNanos;
    return move;
  }

  /** Copying a large snapshot may take many periods, and counts as progress. */
  private static boolean isHopeless(
      Move move, long gapBytes, List<Job> heirs, Plan plan, HealthRound round, long nowNanos) {
    if (nowNanos - move.periodNanos >= PERIOD_NANOS) {
      boolean copying =
          gapBytes == Long.MAX_VALUE
              && heirs.stream()
                  .flatMap(heir -> likelyCheckers(heir, plan, round))
                  .anyMatch(Checking::borrowing);
      move.badPeriods = copying || gapBytes < move.gapBytes ? 0 : move.badPeriods + 1;
      move.gapBytes = gapBytes;
      move.periodNanos = nowNanos;
    }
    return move.badPeriods >= BAD_PERIODS && gapBytes > 0;
  }

  private static long leastLag(Stream<Checking> checkers) {
    return checkers.mapToLong(c -> c.pace().lagBytes()).min().orElse(Long.MAX_VALUE);
  }

  private static Stream<Checking> likelyCheckers(Job job, Plan plan, HealthRound round) {
    List<Address> likely = plan.ranking(job).stream().limit(Plans.LIKELY).toList();
    return round.checkers(job, likely).values().stream();
  }

  /** The donor's next move is needless if it catches up by itself. */
  void splitsForOverload(Job donor) {
    splitForOverload.add(donor);
  }

  boolean wasLatelyCalledOff(Job donor) {
    return calledOffNanos.containsKey(donor);
  }

  /** Other nodes may do better. */
  void membersChanged() {
    calledOffNanos.clear();
  }

  void endRound(long nowNanos) {
    heirsReady.endRound();
    donorsLevel.endRound();
    moves.values().removeIf(move -> !move.seen);
    moves.values().forEach(move -> move.seen = false);
    calledOffNanos.values().removeIf(then -> nowNanos - then > BAN_NANOS);
  }
}
