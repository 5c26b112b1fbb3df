package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.peers.Job;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;

/** This node's tries at a run's next base, one at a time. Times are by the steady clock. */
final class BaseTries {
  private static final int TRIES_PER_RETENTION = 8;

  /** A checker that could not say what it needs is mostly about to start. */
  private static final long ASK_AGAIN_MICROS = 2_000_000;

  private final Retainer.Parts parts;
  private final Executor background;

  /** Held while history is read, so that many runs do not fill the heap together. */
  private final Lock turn;

  private final Claims claims;
  private final Activity activity;
  private final Precedence precedence;

  private volatile long notBeforeMicros = Long.MIN_VALUE;
  private volatile boolean making;
  private volatile boolean hostWasAway;
  private volatile Held held = Held.NOTHING;

  /** The last try did. Another node may then do better, however busy this one is. */
  private volatile boolean failed;

  /** What held back a try at a base, as of this time, after the base with this number. */
  private record Held(long micros, long after, List<Needs.Hold> holds) {
    static final Held NOTHING = new Held(0, 0, List.of());
  }

  BaseTries(
      Retainer.Parts parts, Executor background, Lock turn, Claims claims, Activity activity) {
    this.parts = parts;
    this.background = background;
    this.turn = turn;
    this.claims = claims;
    this.activity = activity;
    precedence = new Precedence(parts);
  }

  /** A base is due. {@code first} says that no other node comes before this one. */
  void beginIfFree(
      Run run,
      Retention retention,
      long lastClaimant,
      boolean first,
      boolean mayWait,
      long nowMicros) {
    if (!making
        && nowMicros >= notBeforeMicros
        && (run.watches().isEmpty() || isFreeToMake(Split.leadOf(run), first, mayWait))
        && (first || !precedence.isAnotherWorking(run))) {
      beginBase(run, retention, lastClaimant, nowMicros);
    }
  }

  boolean isWorking() {
    return making && !failed;
  }

  /**
   * Each try reads the history, so only the first node and those that check the lead job try. One
   * with no checker goes by those that keep up.
   */
  private boolean isFreeToMake(Job lead, boolean first, boolean mayWait) {
    if (!first && parts.peers().local().health().checking(lead) == null) {
      // If it makes no more tries, what held back its last would be shown for ever.
      held = Held.NOTHING;
      return false;
    }
    return !(mayWait && precedence.ownBacklogGoesFirst(lead));
  }

  private void beginBase(Run run, Retention retention, long lastClaimant, long nowMicros) {
    making = true;
    activity.advanced();
    notBeforeMicros = nowMicros + retention.retainMillis() * 1_000 / TRIES_PER_RETENTION;
    background.execute(() -> make(run, retention, lastClaimant, nowMicros));
  }

  private void make(Run run, Retention retention, long lastClaimant, long nowMicros) {
    boolean committed = false;
    boolean answered = false;
    long wallMicros = parts.scheduler().wallMicros();
    try {
      // One that was away at the last try may still be shipping what it had.
      boolean away = !AwayHosts.of(parts, run.name()).isEmpty();
      var compaction =
          new Compaction(
              parts,
              activity.historiesOf(run),
              run,
              retention,
              lastClaimant,
              wallMicros,
              !away && !hostWasAway);
      hostWasAway = away;
      List<Needs.Hold> holds = compaction.make(turn);
      committed = compaction.hasCommitted();
      answered = holds != null;
      if (holds == null) {
        notBeforeMicros = Math.min(notBeforeMicros, nowMicros + ASK_AGAIN_MICROS);
      } else {
        held = new Held(compaction.cutMicros(), retention.newest().number(), holds);
      }
    } catch (RuntimeException e) {
      String reason = "the last try at a base failed: " + e.getMessage();
      held =
          new Held(
              wallMicros,
              retention.newest().number(),
              List.of(new Needs.Hold(reason, retention.newest().madeMicros())));
      throw e;
    } finally {
      if (!committed) {
        claims.reopen();
      }
      failed = !answered;
      making = false;
    }
  }

  /** What keeps history that is older than the last base should have been. */
  List<Needs.Hold> holds(Retention retention) {
    Held latest = held;
    long oldMicros = latest.micros() - retention.retainMillis() * 1_000 / 2;
    boolean overtaken =
        retention.newest().number() > latest.after()
            && latest.micros() != retention.newest().madeMicros();
    return overtaken
        ? List.of()
        : latest.holds().stream().filter(hold -> hold.sinceMicros() < oldMicros).toList();
  }
}
