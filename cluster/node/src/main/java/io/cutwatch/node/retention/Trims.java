package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.os.Headroom;
import io.cutwatch.verify.Verification;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** This node's tries at a run's next trim, with its evidence. Times are by the steady clock. */
final class Trims {
  private static final System.Logger LOG = System.getLogger(Trims.class.getName());
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /**
   * Evidence takes longer than the other nodes would wait under a short retention. So a node also
   * waits until none has come for so long, for each node before it.
   */
  private static final long EVIDENCE_WAIT_MICROS = 5_000_000;

  private static final int MOST_NODES_AWAITED = 6;

  /** After failures for so long, a trim goes ahead if it may be what frees a full disk. */
  private static final long EVIDENCE_PATIENCE_MICROS = 120_000_000;

  /** A try has as long as the retention for its evidence, and at least this. */
  private static final long LEAST_EVIDENCE_MICROS = 30_000_000;

  /** All tries together may put a trim off by the retention, and by so much more. */
  private static final long EVIDENCE_GRACE_MICROS = 60_000_000;

  private static final long FULL_SOON_SECONDS = 300;

  private final Retainer.Parts parts;
  private final Executor background;

  /** Held while history is read, so that many runs do not fill the heap together. */
  private final Lock turn;

  private final Claims claims;
  private final Activity activity;
  private final Precedence precedence;

  /** So that a try which cannot explain detections need not verify them again. */
  private final Map<EvidenceTaker.Identity, Verification> verified = new ConcurrentHashMap<>();

  private long oldestNumber;
  private long evidenceBytes;

  /** When this node last saw a trim, or more evidence. */
  private long progressMicros = Long.MIN_VALUE;

  private volatile boolean takingEvidence;
  private long takingSinceMicros;
  private volatile boolean evidenceIsSlow;
  private volatile long passedOver;
  private volatile @Nullable Failure evidenceFailure;

  /**
   * Why evidence could not be taken for the trim after this base, once the run had so much, and
   * since when.
   */
  private record Failure(long after, long evidenceBytes, long sinceMicros, Needs.Hold hold) {}

  Trims(Retainer.Parts parts, Executor background, Lock turn, Claims claims, Activity activity) {
    this.parts = parts;
    this.background = background;
    this.turn = turn;
    this.claims = claims;
    this.activity = activity;
    precedence = new Precedence(parts);
  }

  void noteProgress(Retention retention, long nowMicros) {
    if (retention.oldest().number() > oldestNumber || retention.evidenceBytes() != evidenceBytes) {
      progressMicros = nowMicros;
      oldestNumber = retention.oldest().number();
      evidenceBytes = retention.evidenceBytes();
      activity.advanced();
      verified.keySet().removeIf(each -> each.sequence() <= retention.oldest().detections());
    }
    long usualMicros = Math.max(EVIDENCE_WAIT_MICROS, retention.retainMillis() * 1_000 / 2);
    evidenceIsSlow = takingEvidence && nowMicros - takingSinceMicros > usualMicros;
  }

  void trimIfDue(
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
    if (mayWait && precedence.backlogGoesBeforeEvidence(run)) {
      return;
    }
    if (before > 0 && precedence.isAnotherWorking(run)) {
      progressMicros = nowMicros;
      return;
    }
    takingEvidence = true;
    takingSinceMicros = nowMicros;
    activity.advanced();
    long deadlineMicros =
        Math.min(
            nowMicros + Math.max(LEAST_EVIDENCE_MICROS, retainMicros),
            dueMicros(dated) + retainMicros + EVIDENCE_GRACE_MICROS);
    background.execute(
        () -> {
          try {
            if (takeEvidence(run, retention, expired, nowMicros, deadlineMicros)) {
              commitTrim(run, expired, lastClaimant);
            } else {
              passedOver = expired.number();
            }
          } finally {
            takingEvidence = false;
          }
        });
  }

  /** When the first base expired whose trim was not put off on purpose. */
  private long dueMicros(Retention dated) {
    long done = Math.max(dated.oldest().number(), passedOver);
    return dated.bases().stream()
            .filter(base -> base.number() > done)
            .findFirst()
            .orElse(dated.newest())
            .madeMicros()
        + 1_000 * dated.retainMillis();
  }

  boolean isWorking(Retention retention) {
    return takingEvidence && standingFailure(retention) == null;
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
  private boolean takeEvidence(
      Run run, Retention retention, StoredBase expired, long nowMicros, long deadlineMicros) {
    try {
      return new EvidenceTaker(
              parts, activity.historiesOf(run), verified, run, retention, 1_000 * deadlineMicros)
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
      // A node that restarts loses its count of failures, but not the ages of the bases.
      boolean mayWait =
          nowMicros - Math.min(sinceMicros, deadlineMicros) < EVIDENCE_PATIENCE_MICROS;
      if (mayWait || !isADiskFilling()) {
        throw e;
      }
      LOG.log(Level.WARNING, "Run {0} is trimmed, though {1}", run.name(), reason);
      return true;
    }
  }

  private boolean isADiskFilling() {
    return parts.peers().ask(parts.peers().addresses(), Trims::isFilling).containsValue(true);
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

  /** A failure is over once more evidence has come. */
  private @Nullable Failure standingFailure(Retention retention) {
    Failure failure = failureAfter(retention.oldest());
    return failure != null && failure.evidenceBytes() == retention.evidenceBytes() ? failure : null;
  }

  Needs.@Nullable Hold hold(Retention retention) {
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
}
