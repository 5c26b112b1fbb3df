package io.cutwatch.node.retention;

import io.cutwatch.api.StoredHistory;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Evidence;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Presence;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.Explainers;
import io.cutwatch.node.checking.Plan;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.HistoryCensus;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peer.Explained;
import io.cutwatch.node.retention.EvidenceBudget.Choice;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.verify.StoredRun;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.verify.Verifier;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.DetectionCodec;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies and explains the detections whose history is about to go, and commits both. */
final class EvidenceTaker {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Each batch is a pass over the history, and is in the heap meanwhile. */
  private static final int BATCH_BYTES = 1 << 20;

  /** So many are explained in one call, and their numbers fit its URL. */
  private static final int PER_CALL = 100;

  /** A commit has little more, so that detections get in between. */
  private static final int COMMIT_BYTES = 256 << 10;

  /** About that of a cut of 30,000 processes. */
  private static final int MAX_BYTES = 8 << 20;

  private static final int HEAP_DIVISOR = 8;

  /** Verifying so much history takes about a second. */
  private static final long SLIGHT_BYTES = 128L << 20;

  private static final int READ_PER_FREED = 8;

  private final Retainer.Parts parts;
  private final HistorySource histories;
  private final Map<Identity, Verification> verified;
  private final LedgerView ledger;
  private final Run run;
  private final Retention retention;
  private final long deadlineNanos;
  private long usedBytes;
  private @Nullable Long keptBytes;

  /** A sequence number alone means another detection once a run of the same name is made again. */
  record Identity(long sequence, int bytesHash) {
    static Identity of(Choice choice) {
      return new Identity(choice.sequence(), Arrays.hashCode(choice.detection().bytes()));
    }
  }

  private record Verified(Choice choice, Verification result) {
    boolean isRefuted() {
      return result.outcome() == Outcome.REFUTED;
    }
  }

  private static final class OutOfTime extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * {@code verified} has the detections that earlier tries have verified, and gets more. After the
   * deadline, a large run gets no more evidence.
   */
  EvidenceTaker(
      Retainer.Parts parts,
      HistorySource histories,
      Map<Identity, Verification> verified,
      Run run,
      Retention retention,
      long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.verified = verified;
    this.histories = histories;
    this.parts = parts;
    ledger = parts.ledger().view();
    this.run = run;
    this.retention = retention;
    usedBytes = retention.evidenceBytes();
  }

  /**
   * Goes on from what any node has committed.
   *
   * @param putOffTo the last base whose trim was left to a later one
   * @param turn held while it reads history
   * @return false if the trim should be left to a later base
   */
  boolean takeBefore(StoredBase trimmedTo, long putOffTo, Lock turn) {
    List<StoredBase> dropped =
        retention.bases().stream().filter(base -> base.number() < trimmedTo.number()).toList();
    List<Choice> chosen =
        EvidenceBudget.choose(
            ledger,
            run,
            retention.retainMillis(),
            dropped.size(),
            (int) dropped.stream().filter(base -> base.number() < putOffTo).count(),
            retention.oldest().detections(),
            trimmedTo.detections());
    if (!chosen.isEmpty()
        && trimmedTo.number() < retention.newest().number()
        && !freesEnough(dropped, trimmedTo)) {
      return false;
    }
    try {
      takeInBatches(chosen, turn);
    } catch (OutOfTime expected) {
      // The rest get none.
    }
    chosen.forEach(this::refuseIfRefuted);
    return true;
  }

  private void takeInBatches(List<Choice> chosen, Lock turn) {
    List<Choice> batch = new ArrayList<>();
    long bytes = 0;
    for (Choice choice :
        chosen.stream().sorted(Comparator.comparing(each -> each.earlier() > 0)).toList()) {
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
  }

  /** That is a bug of the checker or the verifier, and only the history can tell which. */
  private void refuseIfRefuted(Choice choice) {
    Evidence kept = evidenceOf(choice).orElse(null);
    if (kept != null && kept.outcome().equals(wordFor(Outcome.REFUTED))) {
      throw new UnavailableException(
          "detection " + kept.sequence() + " is refuted: " + kept.reason());
    }
  }

  private Optional<Evidence> evidenceOf(Choice choice) {
    long sequence = choice.sequence();
    return ledger.evidenceFrom(run.name(), sequence).filter(kept -> kept.sequence() == sequence);
  }

  private static String wordFor(Outcome outcome) {
    return outcome.name().toLowerCase(Locale.ROOT);
  }

  private boolean freesEnough(List<StoredBase> dropped, StoredBase trimmedTo) {
    long freed = bytesInCut(trimmedTo) - bytesInCut(retention.oldest());
    return isWorthAPass(freed + dropped.stream().mapToLong(StoredBase::bytes).sum(), keptBytes());
  }

  private long keptBytes() {
    if (keptBytes == null) {
      keptBytes =
          parts.debugger().histories(run.name()).stream().mapToLong(StoredHistory::length).sum()
              - bytesInCut(retention.oldest());
    }
    return keptBytes;
  }

  /**
   * The later a trim is, the more its passes read, so one that has fallen behind would never catch
   * up.
   */
  private void stopIfOutOfTime() {
    if (parts.scheduler().nanoTime() - deadlineNanos >= 0 && keptBytes() > SLIGHT_BYTES) {
      throw new OutOfTime();
    }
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
    long sequence = choice.sequence();
    // Another node may have trimmed meanwhile.
    Retention now = Objects.requireNonNull(ledger.retention(run.name()));
    return sequence > now.oldest().detections()
        && EvidenceBudget.allows(choice, usedBytes)
        && evidenceOf(choice).isEmpty();
  }

  private void take(List<Choice> batch, Lock turn) {
    stopIfOutOfTime();
    Map<Identity, Verification> results = new HashMap<>(verified);
    List<Choice> fresh =
        batch.stream().filter(each -> !results.containsKey(Identity.of(each))).toList();
    if (!fresh.isEmpty()) {
      results.putAll(verify(fresh, turn));
    }
    List<Verified> left =
        batch.stream()
            .map(each -> new Verified(each, Objects.requireNonNull(results.get(Identity.of(each)))))
            .collect(Collectors.toCollection(ArrayList::new));
    left.sort(Comparator.comparing(each -> !each.isRefuted()));
    while (!left.isEmpty()) {
      if (!left.get(0).isRefuted()) {
        stopIfOutOfTime();
      }
      List<Verified> next = left.subList(0, Math.min(PER_CALL, left.size()));
      next.removeIf(each -> !isDue(each.choice()));
      if (!next.isEmpty()) {
        List<Explained> answers = explain(next);
        keep(next, answers);
        next.subList(0, answers.size()).clear();
      }
    }
  }

  private Map<Identity, Verification> verify(List<Choice> batch, Lock turn) {
    HistoryCensus census;
    List<Verification> results;
    turn.lock();
    try {
      census = HistoryCensus.take(ledger, parts.peers(), run.name());
      results = verifier(census.all()).verify(batch.stream().map(EvidenceTaker::claimOf).toList());
    } finally {
      turn.unlock();
    }
    Map<Identity, Verification> byIdentity = new HashMap<>();
    for (int i = 0; i < batch.size(); i++) {
      byIdentity.put(Identity.of(batch.get(i)), results.get(i));
      if (results.get(i).outcome() == Outcome.VERIFIED) {
        verified.put(Identity.of(batch.get(i)), results.get(i));
      }
    }
    if (results.stream().anyMatch(result -> result.outcome() != Outcome.VERIFIED)) {
      refuseIfHistoryMayHide(census);
    }
    return byIdentity;
  }

  /** Two nodes that have just fallen silent may have confirmed bytes of which no other knows. */
  private void refuseIfHistoryMayHide(HistoryCensus census) {
    census.requireWhole();
    List<Address> silent = new ArrayList<>(census.silent());
    silent.removeIf(node -> ledger.presence(node.toString()) == Presence.ABSENT);
    if (silent.size() >= Placement.CONFIRMING_COPIES) {
      throw new UnavailableException("the silent nodes " + silent + " may have more history");
    }
  }

  private Verifier verifier(List<Peer.Held> stored) {
    Map<Long, Long> lengths = Peer.Held.lengthsOf(stored);
    return new Verifier(
        StoredRun.of(parts.debugger(), run.name(), () -> lengths)
            .readingFrom(
                (history, offset, length) -> {
                  stopIfOutOfTime();
                  byte[] bytes = new byte[length];
                  histories.read(history, offset, bytes, length);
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

  /** The first few of them at least. */
  private List<Explained> explain(List<Verified> asked) {
    List<Long> sequences = asked.stream().map(each -> each.choice().sequence()).toList();
    Plan plan = parts.plans().of(ledger.run(run.name()));
    Job job = plan.split().jobs().get(0);
    return Explainers.ask(parts.peers(), plan, job, peer -> peer.explainAll(job, sequences));
  }

  private void keep(List<Verified> asked, List<Explained> answers) {
    long trimmedWall = Bases.oldest(ledger, run.name()).latestWall();
    List<Command.KeepEvidence> piece = new ArrayList<>();
    long committedBytes = usedBytes;
    for (int i = 0; i < answers.size(); i++) {
      Insight insight = answers.get(i).insight();
      if (insight == null || !isDue(asked.get(i).choice())) {
        continue;
      }
      byte[] bytes = encode(asked.get(i), insight, trimmedWall);
      if (bytes.length <= MAX_BYTES) {
        piece.add(new Command.KeepEvidence(run.name(), answers.get(i).detection(), bytes));
        usedBytes += bytes.length;
      }
      if (usedBytes - committedBytes >= COMMIT_BYTES) {
        commit(piece);
        piece.clear();
        committedBytes = usedBytes;
      }
    }
    if (!piece.isEmpty()) {
      commit(piece);
    }
  }

  private void commit(List<Command.KeepEvidence> piece) {
    var command = new Command.KeepAllEvidence(run.name(), List.copyOf(piece));
    Threads.await(parts.ledger().submit(command), PATIENCE);
  }

  private byte[] encode(Verified verified, Insight insight, long trimmedWall) {
    Detection latest = Objects.requireNonNull(insight.detection());
    return Codec.encode(
        new Evidence(
            verified.choice().sequence(),
            parts.scheduler().wallMicros(),
            wordFor(verified.result().outcome()),
            verified.result().reason(),
            latest.instance(),
            DetectionCodec.encode(latest),
            Objects.requireNonNull(insight.excerpt()),
            trimmedWall == HistoryFormat.NO_WALL ? null : trimmedWall));
  }
}
