package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.node.checking.CheckpointResumption;
import io.cutwatch.node.checking.Cover;
import io.cutwatch.node.checking.Footing;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What one node does about one run's retention. The run's first checker acts at once, and the other
 * nodes only when it has not. The ledger refuses whichever of two comes second.
 */
final class RunRetainer {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** So long may a watch that was added late be checked nowhere, before this node goes back too. */
  private static final long UNCHECKED_MICROS = 3_000_000;

  private static final long ASK_AGAIN_MICROS = 400_000;

  /** How much longer a base is kept for the only checker that keeps up. */
  private static final long GRACE_RETENTIONS = 4;

  private final Retainer.Parts parts;
  private final Job job;

  /** Of the time between bases, how much longer it waits than the first checker would. */
  private final double reluctance = ThreadLocalRandom.current().nextDouble(0.5, 0.75);

  private long trimmedTo;
  private long notBeforeMicros;
  private long contentMicros;
  private long askedMicros;
  private @Nullable Future<?> making;
  private volatile Held held = Held.NOTHING;

  /** What held back a try at a base, which began at this time, after the base with this number. */
  private record Held(long micros, long after, List<Needs.Hold> holds) {
    static final Held NOTHING = new Held(0, 0, List.of());
  }

  RunRetainer(Retainer.Parts parts, String run, long nowMicros) {
    this.parts = parts;
    job = Job.whole(run);
    contentMicros = nowMicros;
  }

  void review(Run run, Retention retention, long nowMicros) {
    if (retention.oldest().number() > trimmedTo) {
      parts.store().trim(run.name(), Bases.oldest(parts.ledger().view(), run.name()).offsets());
      trimmedTo = retention.oldest().number();
    }
    long spacingMicros = retention.retainMillis() * 1_000 / 2;
    long waitMicros = parts.isFirst().test(job) ? 0 : (long) (reluctance * spacingMicros);
    CheckpointResumption checker = parts.checkpoints().find(job);
    if (checker != null) {
      renew(checker.footing(), run, retention, waitMicros / 2, nowMicros);
    } else if (!run.watches().isEmpty()) {
      // It makes no more tries, so what held back its last would be shown for ever.
      held = Held.NOTHING;
    }
    if (run.facts().finished()) {
      return;
    }
    boolean latecomer = retention.hasLatecomer(run.watches());
    if (nowMicros
            >= Math.max(
                notBeforeMicros, retention.newest().madeMicros() + spacingMicros + waitMicros)
        || (latecomer && retention.bases().size() > 1 && nowMicros >= notBeforeMicros)) {
      makeBase(checker, run, retention, nowMicros, spacingMicros);
    }
    if (!latecomer) {
      trim(retention, nowMicros - waitMicros);
    }
  }

  /**
   * A checker must leave a base that is dropped, so this waits a while for another to take over.
   */
  private void trim(Retention retention, long nowMicros) {
    StoredBase expired = retention.expiredBy(nowMicros);
    Peers peers = parts.peers();
    if (expired.number() > retention.oldest().number()
        && Cover.isLostBelow(
            job, expired.number(), peers.ask(peers.addresses(), Peer::health).values())) {
      expired =
          retention.expiredBy(nowMicros - GRACE_RETENTIONS * 1_000 * retention.retainMillis());
    }
    if (expired.number() > retention.oldest().number()) {
      Threads.await(parts.ledger().submit(new Command.Trim(job.run(), expired.number())), PATIENCE);
    }
  }

  /**
   * Has the checker start again where the watches now start, which frees its scratch file. It takes
   * a while to catch up, so the racers do it at different times.
   */
  private void renew(
      Footing footing, Run run, Retention retention, long waitMicros, long nowMicros) {
    StoredBase base = footing.base();
    StoredBase target = retention.startFor(run.watches());
    if (base == null || base.equals(target)) {
      contentMicros = nowMicros;
      return;
    }
    List<Watch> left =
        run.watches().stream().filter(w -> !Footing.admits(retention, base, w)).toList();
    boolean due;
    if (!retention.bases().contains(base)) {
      due = true;
    } else if (run.facts().finished()) {
      due = !left.isEmpty();
    } else if (left.isEmpty()) {
      due = nowMicros - contentMicros >= waitMicros && isCovered(base, nowMicros);
    } else if (waitMicros == 0) {
      due = true;
    } else {
      // Going back would leave the other watches with no checker that keeps up.
      contentMicros = areCheckedElsewhere(left) ? nowMicros : contentMicros;
      due = nowMicros - contentMicros >= UNCHECKED_MICROS;
    }
    if (due) {
      footing.leave(base);
    }
  }

  /** Whether another checker of the run keeps up, or there is no other node to wait for. */
  private boolean isCovered(StoredBase base, long nowMicros) {
    if (Math.abs(nowMicros - askedMicros) < ASK_AGAIN_MICROS) {
      return false;
    }
    askedMicros = nowMicros;
    Peers peers = parts.peers();
    List<Address> others =
        peers.addresses().stream().filter(node -> !node.equals(peers.self())).toList();
    return others.isEmpty()
        || Cover.exists(job, base.number(), peers.ask(others, Peer::health).values());
  }

  private boolean areCheckedElsewhere(List<Watch> watches) {
    var checked = parts.peers().progress(job.run(), parts.peers().addresses()).keySet();
    return watches.stream().map(Watch::name).allMatch(checked::contains);
  }

  private void makeBase(
      @Nullable CheckpointResumption checker,
      Run run,
      Retention retention,
      long nowMicros,
      long spacingMicros) {
    if (making != null && !making.isDone()) {
      return;
    }
    List<Footing.Account> accounts = List.of();
    if (!run.watches().isEmpty()) {
      if (checker == null || !retention.startFor(run.watches()).equals(checker.footing().base())) {
        return;
      }
      long goneBeforeMicros = nowMicros - 2 * spacingMicros;
      Footing.Account account = checker.footing().account(goneBeforeMicros);
      if (account == null) {
        return;
      }
      accounts = List.of(account);
    }
    notBeforeMicros = nowMicros + spacingMicros / 4;
    List<Footing.Account> given = accounts;
    making = parts.inBackground().apply(() -> make(run, retention, given, nowMicros));
  }

  private void make(Run run, Retention retention, List<Footing.Account> accounts, long nowMicros) {
    try {
      held =
          new Held(
              nowMicros,
              retention.newest().number(),
              new Baser(parts.ledger(), parts.peers()).make(run, retention, accounts, nowMicros));
    } catch (RuntimeException | OutOfMemoryError e) {
      String reason = "the last try at a base failed: " + e.getMessage();
      held =
          new Held(
              nowMicros,
              retention.newest().number(),
              List.of(new Needs.Hold(reason, retention.newest().madeMicros())));
      throw e;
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
