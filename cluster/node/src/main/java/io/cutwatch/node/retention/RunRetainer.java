package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.HostId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;

/**
 * What one node does about one run's retention. The run's first checker acts at once, and the other
 * nodes only when it has not. The ledger refuses whichever of two comes second.
 */
final class RunRetainer {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int TRIES_PER_RETENTION = 8;

  /** A checker that could not say what it needs is mostly about to start. */
  private static final long ASK_AGAIN_MICROS = 2_000_000;

  /** Bases should take no more of the ledger than 256 KB a second, if the retention allows. */
  private static final long MICROS_PER_BASE_BYTE = 4;

  private final Retainer.Parts parts;
  private final Executor background;
  private final Lock turn;
  private final BaseAges ages;

  /** Of the time between bases, how much longer it waits than the first checker would. */
  private final double reluctance = ThreadLocalRandom.current().nextDouble(0.5, 0.75);

  private long trimmedTo;
  private volatile long notBeforeMicros = Long.MIN_VALUE;
  private volatile boolean making;
  private volatile boolean hostWasAway;
  private volatile Held held = Held.NOTHING;

  /** What held back a try at a base, as of this time, after the base with this number. */
  private record Held(long micros, long after, List<Needs.Hold> holds) {
    static final Held NOTHING = new Held(0, 0, List.of());
  }

  RunRetainer(Retainer.Parts parts, Executor background, Lock turn, BaseAges ages) {
    this.ages = ages;
    this.turn = turn;
    this.parts = parts;
    this.background = background;
  }

  /** {@code nowMicros}, here and below, is by the steady clock. */
  void review(Run run, Retention retention, long nowMicros) {
    if (retention.oldest().number() > trimmedTo) {
      parts.store().trim(run.name(), Bases.oldest(parts.ledger().view(), run.name()).offsets());
      trimmedTo = retention.oldest().number();
    }
    if (run.facts().finished()) {
      return;
    }
    Job lead = Split.leadOf(run);
    long spacingMicros = spacingMicros(retention);
    long waitMicros = parts.plans().isFirst(lead) ? 0 : (long) (reluctance * spacingMicros);
    Retention dated = ages.bySteadyClock(retention);
    boolean latecomer = retention.hasLatecomer(run.watches());
    boolean due =
        (nowMicros >= dated.newest().madeMicros() + spacingMicros + waitMicros
                && !retention.awaitsTrim())
            || (latecomer && retention.bases().size() > 1);
    if (due && !making && nowMicros >= notBeforeMicros) {
      beginBase(run, retention, lead, nowMicros);
    }
    if (!latecomer) {
      trim(run, dated, nowMicros - waitMicros);
    }
  }

  /** From half the retention to all of it. Much of what a base costs is the same at any spacing. */
  static long spacingMicros(Retention retention) {
    long retainMicros = 1_000 * retention.retainMillis();
    return Math.max(
        retainMicros / 2,
        Math.min(retainMicros, MICROS_PER_BASE_BYTE * retention.newest().bytes()));
  }

  private void trim(Run run, Retention retention, long nowMicros) {
    long expired = retention.expiredBy(nowMicros).number();
    if (expired > retention.oldest().number()) {
      Threads.await(parts.ledger().submit(new Command.Trim(run.name(), expired)), PATIENCE);
    }
  }

  /** Only the few nodes that check the lead job try, since each try reads the history. */
  private void beginBase(Run run, Retention retention, Job lead, long nowMicros) {
    if (!run.watches().isEmpty() && parts.peers().local().health().checking(lead) == null) {
      // The retainer makes no more tries, so what held back its last would be shown for ever.
      held = Held.NOTHING;
      return;
    }
    making = true;
    notBeforeMicros = nowMicros + retention.retainMillis() * 1_000 / TRIES_PER_RETENTION;
    background.execute(() -> make(run, retention, nowMicros));
  }

  private void make(Run run, Retention retention, long nowMicros) {
    long wallMicros = parts.scheduler().wallMicros();
    try {
      // One that was away at the last try may still be shipping what it had.
      boolean away = hasHostAway(run);
      var compaction = new Compaction(parts, run, retention, wallMicros, !away && !hostWasAway);
      hostWasAway = away;
      List<Needs.Hold> holds = compaction.make(turn);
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
      making = false;
    }
  }

  private boolean hasHostAway(Run run) {
    List<StoreStatus.Host> connected =
        parts.peers().ask(parts.peers().addresses(), Peer::inventory).values().stream()
            .flatMap(inventory -> inventory.hosts().stream())
            .toList();
    Set<HostId> heard = new HashSet<>();
    for (StoreStatus.Host host : connected) {
      heard.add(HostId.named(host.host()));
      host.spoolIds().forEach(spool -> heard.add(new HostId(host.host(), spool)));
    }
    return !heard.containsAll(parts.ledger().view().awaitedHosts(run.name()));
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
