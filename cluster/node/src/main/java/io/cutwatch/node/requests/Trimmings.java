package io.cutwatch.node.requests;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Status;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.wire.Clock;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What users are told of the history that a run has trimmed. */
final class Trimmings {
  private static final int MAX_HOLDS = 8;

  private final LedgerView ledger;
  private final Run run;
  private final Base base;

  Trimmings(LedgerView ledger, Run run) {
    this.ledger = ledger;
    this.run = run;
    base = Bases.oldest(ledger, run.name());
  }

  List<Prelude> preludes() {
    try {
      return base.cutoffs().stream().map(this::preludeOf).toList();
    } catch (UncheckedIOException e) {
      // The client tries again, and then finds the next base.
      throw new UnavailableException("the run is being trimmed");
    }
  }

  private Prelude preludeOf(Cutoff at) {
    return new Prelude(
        HistoryIds.format(at.history()), at.offset(), at.position(), base.prelude(at.history()));
  }

  /** Says why a read failed, if it was of bytes that have been trimmed. */
  void refuseIfTrimmed(long history, long offset) {
    if (base.forgotten().has(history)) {
      throw new BadInputException(
          "history " + HistoryIds.format(history) + " has been trimmed to its end, and forgotten");
    }
    long kept = base.cutoff(history).offset();
    if (offset < kept) {
      throw new BadInputException(
          "history " + HistoryIds.format(history) + " has been trimmed up to byte " + kept);
    }
  }

  /** From the history while that is kept, and then from the detection's evidence. */
  Explanation explain(Question question, Supplier<Explanation> fromHistory) {
    Optional<Explanation> kept = fromEvidence(question, base::hasAnIntervalOf);
    try {
      return kept.orElseGet(() -> mention(fromHistory.get()));
    } catch (BadInputException perhapsTrimmedMeanwhile) {
      return fromEvidence(question, any -> true).orElseThrow(() -> perhapsTrimmedMeanwhile);
    }
  }

  private Optional<Explanation> fromEvidence(Question question, Predicate<Detection> wanted) {
    return ledger
        .evidenceFrom(run.name(), question.detection())
        .filter(kept -> question.watch() == null && kept.sequence() == question.detection())
        .filter(kept -> wanted.test(kept.latest()))
        .map(
            kept -> {
              question.checkProcessesOf(kept.latest());
              return new Explanation(
                  new Reported(kept.sequence(), kept.latest()),
                  null,
                  List.of(),
                  kept.excerpt(),
                  kept.trimmedMicros(),
                  kept.keptMicros(),
                  false);
            });
  }

  private Explanation mention(Explanation plain) {
    return new Explanation(
        plain.detection(),
        plain.watch(),
        plain.parts(),
        plain.excerpt(),
        trimmedMicros(),
        null,
        false);
  }

  /** Null if the run has no retention. */
  Status.@Nullable Retention status(
      Supplier<List<Needs.Hold>> survey,
      RemainsSurvey copies,
      long confirmedBytes,
      @Nullable Long diskFullSeconds) {
    Retention retention = run.retention();
    if (retention == null) {
      return null;
    }
    long trimmedBytes = base.cutoffs().stream().mapToLong(Cutoff::offset).sum();
    List<Status.Hold> holds =
        survey.get().stream()
            .sorted(Comparator.comparingLong(Needs.Hold::sinceMicros))
            .map(hold -> new Status.Hold(hold.reason(), hold.sinceMicros()))
            .distinct()
            .limit(MAX_HOLDS)
            .toList();
    long seconds = Math.max(1, (Clock.SYSTEM.wallMicros() - run.startedMicros()) / 1_000_000);
    var cost =
        new Status.HoldCost(
            Math.max(0, confirmedBytes - trimmedBytes),
            (confirmedBytes + base.forgotten().bytes()) / seconds,
            diskFullSeconds);
    return new Status.Retention(
        retention.retainMillis(),
        trimmedBytes
            + base.forgotten().bytes()
            + (run.facts().losses().isEmpty() ? 0 : bytesCutOff(copies)),
        trimmedMicros(),
        holds,
        holds.isEmpty() ? null : cost);
  }

  /**
   * Stores keep nothing of a lost history from a hole on, once all have said they cannot fill it.
   */
  private long bytesCutOff(RemainsSurvey copies) {
    return copies.ofAll(run.name()).map(all -> all.bytesCutOff(ledger)).orElse(0L);
  }

  private @Nullable Long trimmedMicros() {
    return base.latestWall() == HistoryFormat.NO_WALL ? null : base.latestWall();
  }
}
