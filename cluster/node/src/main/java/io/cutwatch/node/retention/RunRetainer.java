package io.cutwatch.node.retention;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.os.Headroom;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.verify.Verification;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one node does about one run's retention. One node acts at once, and the others only when it
 * has not. The ledger refuses whichever of two comes second.
 */
final class RunRetainer {
  private static final System.Logger LOG = System.getLogger(RunRetainer.class.getName());
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int TRIES_PER_RETENTION = 8;

  /** A checker that could not say what it needs is mostly about to start. */
  private static final long ASK_AGAIN_MICROS = 2_000_000;

  /** Bases should take no more of the ledger than 256 KB a second, if the retention allows. */
  private static final long MICROS_PER_BASE_BYTE = 4;

  /**
   * Evidence takes longer than the other nodes would wait under a short retention. So a node also
   * waits until none has come for so long, for each node before it.
   */
  private static final long EVIDENCE_WAIT_MICROS = 5_000_000;

  private static final int MOST_NODES_AWAITED = 6;

  /** Work that has got no further for so long may be stuck. */
  private static final long STALL_NANOS = Peer.Survey.PATIENCE.plusSeconds(10).toNanos();

  /** After failures for so long, a trim goes ahead if it may be what frees a full disk. */
  private static final long EVIDENCE_PATIENCE_MICROS = 120_000_000;

  private static final long FULL_SOON_SECONDS = 300;

  private final Retainer.Parts parts;
  private final Executor background;
  private final Lock turn;
  private final BaseAges ages;
  private final Claims claims;
  private final LastingHoles holes;

  /** Of the time between bases, how much longer it waits than the first node would. */
  private final double reluctance;

  private long trimmedTo;
  private long evidenceBytes;

  /** When this node last saw a trim, or more evidence. */
  private long progressMicros = Long.MIN_VALUE;

  private volatile long notBeforeMicros = Long.MIN_VALUE;
  private volatile boolean making;

  /** When its own work began, or last read history or committed evidence. */
  private volatile long advancedNanos;

  /** The last try did. Another node may then do better, however busy this one is. */
  private volatile boolean baseFailed;

  /** By sequence number, so that a try which cannot explain them need not verify them again. */
  private final Map<Long, Verification> verified = new ConcurrentHashMap<>();

  private volatile boolean hostWasAway;
  private volatile boolean takingEvidence;
  private long takingSinceMicros;
  private volatile boolean evidenceIsSlow;
  private volatile long passedOver;
  private volatile @Nullable Failure evidenceFailure;
  private volatile Held held = Held.NOTHING;

  /** What held back a try at a base, as of this time, after the base with this number. */
  private record Held(long micros, long after, List<Needs.Hold> holds) {
    static final Held NOTHING = new Held(0, 0, List.of());
  }

  /**
   * Why evidence could not be taken for the trim after this base, once the run had so much, and
   * since when.
   */
  private record Failure(long after, long evidenceBytes, long sinceMicros, Needs.Hold hold) {}

  RunRetainer(Retainer.Parts parts, Executor background, Lock turn, BaseAges ages) {
    this.ages = ages;
    this.turn = turn;
    this.parts = parts;
    this.background = background;
    reluctance = parts.scheduler().random().nextDouble(0.5, 0.75);
    holes = new LastingHoles(parts, background);
    claims = new Claims(parts.ledger());
  }

  /** {@code nowMicros}, here and below, is by the steady clock. */
  void review(Run run, Retention retention, long nowMicros) {
    noteProgress(retention, nowMicros);
    if (retention.oldest().number() > trimmedTo) {
      parts.store().trim(run.name(), Bases.oldest(parts.ledger().view(), run.name()).offsets());
      trimmedTo = retention.oldest().number();
    }
    if (run.facts().finished()) {
      return;
    }
    if (!run.facts().losses().isEmpty()) {
      holes.review(run.name(), nowMicros);
    }
    Job lead = Split.leadOf(run);
    long spacingMicros = spacingMicros(retention);
    boolean first = parts.plans().rankForUpkeep(run, lead) == 0;
    long waitMicros = first ? 0 : (long) (reluctance * spacingMicros);
    Retention dated = ages.bySteadyClock(retention);
    long lastClaimant = claims.lastClaimant(run, dated, nowMicros);
    boolean latecomer = retention.hasLatecomer(run.watches(), lastClaimant);
    long overdueMicros = nowMicros - (dated.newest().madeMicros() + spacingMicros + waitMicros);
    boolean again = latecomer && retention.bases().size() > 1;
    boolean due = again || (overdueMicros >= 0 && !retention.awaitsTrim());
    if (due && !making && nowMicros >= notBeforeMicros) {
      boolean mayWait = !again && overdueMicros < 1_000 * retention.retainMillis();
      if ((run.watches().isEmpty() || isFreeToMake(lead, first, mayWait))
          && (first || !isAnotherWorking(run))) {
        beginBase(run, retention, lastClaimant, nowMicros);
      }
    }
    if (!latecomer) {
      trim(run, retention, dated, lastClaimant, nowMicros, waitMicros);
    }
  }

  private void noteProgress(Retention retention, long nowMicros) {
    if (retention.oldest().number() > trimmedTo || retention.evidenceBytes() != evidenceBytes) {
      progressMicros = nowMicros;
      evidenceBytes = retention.evidenceBytes();
      advancedNanos = parts.scheduler().nanoTime();
      verified.keySet().removeIf(sequence -> sequence <= retention.oldest().detections());
    }
    long usualMicros = Math.max(EVIDENCE_WAIT_MICROS, retention.retainMillis() * 1_000 / 2);
    evidenceIsSlow = takingEvidence && nowMicros - takingSinceMicros > usualMicros;
  }

  /** From half the retention to all of it. Much of what a base costs is the same at any spacing. */
  static long spacingMicros(Retention retention) {
    long retainMicros = 1_000 * retention.retainMillis();
    return Math.max(
        retainMicros / 2,
        Math.min(retainMicros, MICROS_PER_BASE_BYTE * retention.newest().bytes()));
  }

  private void trim(
      Run run,
      Retention retention,
      Retention dated,
      long lastClaimant,
      long nowMicros,
      long waitMicros) {
    StoredBase oldest = dated.oldest();
    boolean hasDetections =
        expiredBy(run, dated, nowMicros - waitMicros).detections() > oldest.detections();
    int before = Math.min(MOST_NODES_AWAITED, parts.plans().rankForUpkeep(run, Split.leadOf(run)));
    long longer = hasDetections ? before * EVIDENCE_WAIT_MICROS : 0;
    StoredBase expired = expiredBy(run, dated, nowMicros - waitMicros - longer);
    if (takingEvidence || expired.number() <= Math.max(oldest.number(), passedOver)) {
      return;
    }
    if (expired.detections() <= oldest.detections()) {
      commitTrim(run, expired, lastClaimant);
      return;
    }
    if (nowMicros - longer < progressMicros) {
      return;
    }
    long retainMicros = 1_000 * retention.retainMillis();
    boolean mayWait = expiredBy(run, dated, nowMicros - retainMicros).number() <= oldest.number();
    if (mayWait && explainsAfterABacklog(run)) {
      return;
    }
    if (before > 0 && isAnotherWorking(run)) {
      progressMicros = nowMicros;
      return;
    }
    takingEvidence = true;
    takingSinceMicros = nowMicros;
    advancedNanos = parts.scheduler().nanoTime();
    background.execute(
        () -> {
          try {
            if (takeEvidence(run, retention, expired, nowMicros)) {
              commitTrim(run, expired, lastClaimant);
            } else {
              passedOver = expired.number();
            }
          } finally {
            takingEvidence = false;
          }
        });
  }

  /** A pass over a large run can outlast any fixed wait, and the next in line are the racers. */
  private boolean isAnotherWorking(Run run) {
    List<Address> others = new ArrayList<>(parts.peers().addresses());
    others.remove(parts.peers().self());
    return parts.peers().ask(others, peer -> peer.upkeep(run.name()).working()).containsValue(true);
  }

  boolean isWorking(Retention retention) {
    boolean explains = takingEvidence && standingFailure(retention) == null;
    return (explains || (making && !baseFailed))
        && parts.scheduler().nanoTime() - advancedNanos < STALL_NANOS;
  }

  private HistorySource historiesOf(Run run) {
    HistorySource stored = parts.historiesOf(run.name());
    return (history, offset, into, length) -> {
      stored.read(history, offset, into, length);
      advancedNanos = parts.scheduler().nanoTime();
    };
  }

  /** A watch that the base was made without may have found detections in its cut since. */
  private static StoredBase expiredBy(Run run, Retention dated, long micros) {
    StoredBase base = dated.expiredBy(micros);
    return dated.hasLatecomer(run.watches(), Retention.EVERY_WATCH)
        ? new StoredBase(
            base.number(), base.bytes(), base.madeMicros(), base.lastWatchId(), run.detections())
        : base;
  }

  private void commitTrim(Run run, StoredBase expired, long lastClaimant) {
    Threads.await(
        parts.ledger().submit(new Command.Trim(run.name(), expired.number(), lastClaimant)),
        PATIENCE);
  }

  /** Returns whether to trim. */
  private boolean takeEvidence(Run run, Retention retention, StoredBase expired, long nowMicros) {
    try {
      return new EvidenceTaker(parts, historiesOf(run), verified, run, retention)
          .takeBefore(expired, passedOver, turn);
    } catch (RuntimeException e) {
      claims.reopen();
      Failure before = failureAfter(retention.oldest());
      long sinceMicros = before == null ? nowMicros : before.sinceMicros();
      // Time without a ledger does not count: a checker needs a moment once it is back.
      evidenceFailure = null;
      Threads.await(parts.ledger().barrier(), PATIENCE);
      String reason = "detections cannot be explained before their history goes: " + e.getMessage();
      evidenceFailure =
          new Failure(
              retention.oldest().number(),
              Objects.requireNonNull(parts.ledger().view().retention(run.name())).evidenceBytes(),
              sinceMicros,
              new Needs.Hold(reason, retention.oldest().madeMicros()));
      if (nowMicros - sinceMicros < EVIDENCE_PATIENCE_MICROS || !isADiskFilling()) {
        throw e;
      }
      LOG.log(Level.WARNING, "Run {0} is trimmed, though {1}", run.name(), reason);
      return true;
    }
  }

  private boolean isADiskFilling() {
    return parts.peers().ask(parts.peers().addresses(), RunRetainer::isFilling).containsValue(true);
  }

  private static boolean isFilling(Peer node) {
    Long seconds = node.inventory().diskFullSeconds();
    NodeHealth health = node.health();
    return (seconds != null && seconds < FULL_SOON_SECONDS)
        || health.store().problem() != null
        || health.diskFreeBytes() < 2 * Headroom.BYTES;
  }

  private @Nullable Failure failureAfter(StoredBase oldest) {
    Failure latest = evidenceFailure;
    return latest != null && latest.after() == oldest.number() ? latest : null;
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
    return !(mayWait && backlogGoesFirst(parts.peers().local().health(), lead));
  }

  /** Verifying takes this node's time, and explaining a racer's. */
  private boolean explainsAfterABacklog(Run run) {
    Job lead = Split.leadOf(run);
    if (backlogGoesFirst(parts.peers().local().health(), lead)) {
      return true;
    }
    Collection<NodeHealth> racers =
        parts.peers().ask(parts.plans().of(run).racers(lead), Peer::health).values();
    return !racers.isEmpty() && racers.stream().allMatch(each -> backlogGoesFirst(each, lead));
  }

  /** It does while the node's disk has room for as much history again. */
  private static boolean backlogGoesFirst(NodeHealth health, Job lead) {
    NodeHealth.Checking checking = health.checking(lead);
    return checking != null
        && checking.behind()
        && health.diskFreeBytes() > Headroom.BYTES + health.store().diskBytes();
  }

  private void beginBase(Run run, Retention retention, long lastClaimant, long nowMicros) {
    making = true;
    advancedNanos = parts.scheduler().nanoTime();
    notBeforeMicros = nowMicros + retention.retainMillis() * 1_000 / TRIES_PER_RETENTION;
    background.execute(() -> make(run, retention, lastClaimant, nowMicros));
  }

  private void make(Run run, Retention retention, long lastClaimant, long nowMicros) {
    boolean committed = false;
    boolean answered = false;
    long wallMicros = parts.scheduler().wallMicros();
    try {
      // One that was away at the last try may still be shipping what it had.
      boolean away = hasHostAway(run);
      var compaction =
          new Compaction(
              parts,
              historiesOf(run),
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
      baseFailed = !answered;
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

  List<Needs.Hold> holds(Retention retention) {
    return Stream.concat(
            Stream.ofNullable(holdOfEvidence(retention)), holdsOfBases(retention).stream())
        .toList();
  }

  /** A failure is over once more evidence has come. */
  private @Nullable Failure standingFailure(Retention retention) {
    Failure failure = failureAfter(retention.oldest());
    return failure != null && failure.evidenceBytes() == retention.evidenceBytes() ? failure : null;
  }

  private Needs.@Nullable Hold holdOfEvidence(Retention retention) {
    Failure failure = standingFailure(retention);
    if (failure != null) {
      return failure.hold();
    }
    return evidenceIsSlow
        ? new Needs.Hold(
            "detections are being verified and explained before their history goes",
            retention.oldest().madeMicros())
        : null;
  }

  /** What keeps history that is older than the last base should have been. */
  private List<Needs.Hold> holdsOfBases(Retention retention) {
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
