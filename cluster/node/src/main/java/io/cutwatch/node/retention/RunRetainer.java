package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Peer;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;

/**
 * What one node does about one run's retention. One node acts at once, and the others only when it
 * has not. The ledger refuses whichever of two comes second.
 */
final class RunRetainer {
  /** Bases should take no more of the ledger than 256 KB a second, if the retention allows. */
  private static final long MICROS_PER_BASE_BYTE = 4;

  private final Retainer.Parts parts;
  private final BaseAges ages;
  private final Claims claims;
  private final Pauser pauser;
  private final LastingHoles holes;
  private final Activity activity;
  private final BaseTries bases;
  private final Trims trims;

  /** Of the time between bases, how much longer it waits than the first node would. */
  private final double reluctance;

  private long trimmedTo;
  private Map<Long, Long> starts = Map.of();
  private long generation;

  RunRetainer(
      Retainer.Parts parts, Executor background, Lock baseTurn, Lock evidenceTurn, BaseAges ages) {
    this.ages = ages;
    this.parts = parts;
    reluctance = parts.scheduler().random().nextDouble(0.5, 0.75);
    holes = new LastingHoles(parts, background);
    claims = new Claims(parts.ledger());
    pauser = new Pauser(parts, background);
    activity = new Activity(parts);
    bases = new BaseTries(parts, background, baseTurn, claims, activity);
    trims = new Trims(parts, background, evidenceTurn, claims, activity);
  }

  /** {@code nowMicros} is by the steady clock. */
  void review(Run run, Retention retention, long nowMicros) {
    trims.noteProgress(retention, nowMicros);
    if (retention.oldest().number() > trimmedTo) {
      Base oldest = Bases.oldest(parts.ledger().view(), run.name());
      if (oldest.generation() != generation) {
        generation = oldest.generation();
        parts.store().forget(run.name(), oldest.forgotten()::has);
      }
      starts = oldest.offsets();
      parts.store().trim(run.name(), starts);
      trimmedTo = retention.oldest().number();
    }
    if (run.facts().finished()) {
      return;
    }
    if (!run.facts().losses().isEmpty()) {
      holes.review(run.name(), nowMicros);
    }
    long spacingMicros = spacingMicros(retention);
    boolean first = parts.plans().rankForUpkeep(run, Split.leadOf(run)) == 0;
    long waitMicros = first ? 0 : (long) (reluctance * spacingMicros);
    Retention dated = ages.bySteadyClock(retention);
    long lastClaimant = claims.lastClaimant(run, dated, nowMicros);
    boolean latecomer = retention.hasLatecomer(run.watches(), lastClaimant);
    long overdueMicros = nowMicros - (dated.newest().madeMicros() + spacingMicros + waitMicros);
    boolean again = latecomer && retention.bases().size() > 1;
    if (again || (overdueMicros >= 0 && !retention.awaitsTrim())) {
      boolean mayWait = !again && overdueMicros < 1_000 * retention.retainMillis();
      bases.beginIfFree(run, retention, lastClaimant, first, mayWait, nowMicros);
    }
    if (!latecomer) {
      trims.trimIfDue(run, retention, dated, lastClaimant, nowMicros, waitMicros);
    }
    pauser.review(run.name(), retention.pause(), starts);
  }

  /** From half the retention to all of it. Much of what a base costs is the same at any spacing. */
  private static long spacingMicros(Retention retention) {
    long retainMicros = 1_000 * retention.retainMillis();
    return Math.max(
        retainMicros / 2,
        Math.min(retainMicros, MICROS_PER_BASE_BYTE * retention.newest().bytes()));
  }

  Peer.Upkeep upkeep(Retention retention) {
    return new Peer.Upkeep(
        Stream.of(
                Pauser.hold(retention),
                Stream.ofNullable(trims.hold(retention)),
                bases.holds(retention).stream())
            .flatMap(holds -> holds)
            .toList(),
        (bases.isWorking() || trims.isWorking(retention)) && activity.isRecent());
  }
}
