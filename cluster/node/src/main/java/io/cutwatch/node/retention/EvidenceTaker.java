package io.cutwatch.node.retention;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Reported;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Evidence;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.retention.EvidenceBudget.Choice;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.verify.StoredRun;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import io.cutwatch.wire.DetectionCodec;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.locks.Lock;

/** Verifies and explains the detections whose history is about to go, and commits both. */
final class EvidenceTaker {
  private static final System.Logger LOG = System.getLogger(EvidenceTaker.class.getName());
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Each batch is a pass over the history, and is in the heap meanwhile. */
  private static final int BATCH_BYTES = 1 << 20;

  /** About that of a cut of 30,000 processes. */
  private static final int MAX_BYTES = 8 << 20;

  private static final int HEAP_DIVISOR = 8;

  /** Verifying so much history takes about a second. */
  private static final long SLIGHT_BYTES = 128L << 20;

  private static final int READ_PER_FREED = 8;

  private final Retainer.Parts parts;
  private final LedgerView ledger;
  private final Run run;
  private final Retention retention;
  private long usedBytes;

  EvidenceTaker(Retainer.Parts parts, Run run, Retention retention) {
    this.parts = parts;
    ledger = parts.ledger().view();
    this.run = run;
    this.retention = retention;
    usedBytes = retention.evidenceBytes();
  }

  /**
   * Goes on from what any node has committed.
   *
   * @param turn held while it reads history
   * @return false if the trim should be left to a later base
   */
  boolean takeBefore(StoredBase trimmedTo, Lock turn) {
    List<StoredBase> dropped =
        retention.bases().stream().filter(base -> base.number() < trimmedTo.number()).toList();
    List<Choice> chosen =
        EvidenceBudget.choose(
            ledger,
            run,
            retention.retainMillis(),
            dropped.size(),
            retention.oldest().detections(),
            trimmedTo.detections());
    if (!chosen.isEmpty()
        && trimmedTo.number() < retention.newest().number()
        && !freesEnough(dropped, trimmedTo)) {
      return false;
    }
    List<Choice> batch = new ArrayList<>();
    long bytes = 0;
    for (Choice choice : chosen) {
      if (isDue(choice)) {
        batch.add(choice);
        bytes += choice.detection().bytes().length;
      }
      if (bytes >= BATCH_BYTES) {
        take(batch, turn);
        batch.clear();
        bytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      take(batch, turn);
    }
    return true;
  }

  private boolean freesEnough(List<StoredBase> dropped, StoredBase trimmedTo) {
    long trimmed = bytesInCut(retention.oldest());
    long confirmed =
        parts.debugger().histories(run.name()).stream().mapToLong(StoredHistory::length).sum();
    return isWorthAPass(
        bytesInCut(trimmedTo) - trimmed + dropped.stream().mapToLong(StoredBase::bytes).sum(),
        confirmed - trimmed);
  }

  private long bytesInCut(StoredBase base) {
    return Bases.open(ledger, run.name(), base).cutoffs().stream().mapToLong(Cutoff::offset).sum();
  }

  /**
   * The verifier reads from the oldest base, so a run that is held back would be read again and
   * again.
   */
  static boolean isWorthAPass(long freedBytes, long keptBytes) {
    return keptBytes <= Math.max(SLIGHT_BYTES, READ_PER_FREED * freedBytes);
  }

  private boolean isDue(Choice choice) {
    long sequence = choice.detection().sequence();
    return EvidenceBudget.allows(choice, usedBytes)
        && ledger
            .evidenceFrom(run.name(), sequence)
            .filter(kept -> kept.sequence() == sequence)
            .isEmpty();
  }

  private void take(List<Choice> batch, Lock turn) {
    List<Verification> results;
    turn.lock();
    try {
      results = verifier().verify(batch.stream().map(EvidenceTaker::claimOf).toList());
    } finally {
      turn.unlock();
    }
    for (int i = 0; i < batch.size(); i++) {
      if (isDue(batch.get(i))) {
        keep(batch.get(i).detection().sequence(), results.get(i));
      }
    }
  }

  private Verifier verifier() {
    return new Verifier(
        StoredRun.of(parts.debugger(), run.name())
            .readingFrom(
                (history, offset, length) -> {
                  byte[] bytes = new byte[length];
                  parts.read(run.name(), history, offset, bytes, length);
                  return bytes;
                }),
        Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  /** Without the watch's {@code since}, which a re-arm may have moved past the detection. */
  private static Verifier.Claim claimOf(Choice choice) {
    WatchSpec spec = choice.watch().spec();
    return new Verifier.Claim(
        new WatchSpec(spec.name(), spec.condition(), null), choice.detection().detection());
  }

  private void keep(long sequence, Verification verification) {
    Explanation explanation;
    try {
      explanation = parts.debugger().explainDetection(run.name(), sequence, List.of());
    } catch (BadInputException trimmedAlready) {
      LOG.log(Level.DEBUG, "No evidence of detection " + sequence, trimmedAlready);
      return;
    }
    byte[] bytes = encode(verification, explanation);
    if (bytes.length <= MAX_BYTES) {
      Threads.await(
          parts.ledger().submit(new Command.KeepEvidence(run.name(), sequence, bytes)), PATIENCE);
      usedBytes += bytes.length;
    }
  }

  private byte[] encode(Verification verification, Explanation explanation) {
    Reported latest = Objects.requireNonNull(explanation.detection());
    return Codec.encode(
        new Evidence(
            latest.sequence(),
            parts.scheduler().wallMicros(),
            verification.outcome().name().toLowerCase(Locale.ROOT),
            verification.reason(),
            latest.detection().instance(),
            DetectionCodec.encode(latest.detection()),
            Objects.requireNonNull(explanation.excerpt()),
            explanation.trimmedMicros()));
  }
}
