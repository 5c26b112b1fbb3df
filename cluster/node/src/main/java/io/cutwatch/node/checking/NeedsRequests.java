package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Share;
import io.cutwatch.node.peers.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out what history a checker still needs. Any thread asks, and the checker's own answers. */
final class NeedsRequests {
  private record Request(Peer.SurveyTerms terms, CompletableFuture<Peer.Survey> answer) {}

  private final AtomicReference<@Nullable Request> request = new AtomicReference<>();
  private @Nullable Request current;
  private @Nullable NeedsSurvey survey;
  private KeptBases surveyed = KeptBases.of(Base.START);
  private Map<String, Long> watchIds = Map.of();
  private long withdrawals;
  private @Nullable Needs uncommitted;
  private BooleanSupplier committed = () -> true;

  /** Joins any request that is under way. Completing the result withdraws it. */
  CompletableFuture<Peer.Survey> ask(Peer.SurveyTerms terms) {
    var mine = new Request(terms, new CompletableFuture<>());
    Request joined = request.updateAndGet(old -> old == null || old.answer.isDone() ? mine : old);
    return joined != null
            && joined.terms.base() == terms.base()
            && joined.terms.lastWatchId() == terms.lastWatchId()
        ? joined.answer
        : CompletableFuture.failedFuture(new CancellationException());
  }

  boolean isAsked() {
    Request asked = request.get();
    return asked != null && !asked.answer.isDone();
  }

  /**
   * Call just after a step of the checker. It does a slice, and more while it {@code hasTime}.
   * Returns whether there is more to do at once.
   */
  boolean work(Supplier<Share> share, Checker checker, Outbox outbox, BooleanSupplier hasTime) {
    if (current == null) {
      if (isAsked()) {
        begin(checker, outbox);
      }
    } else if (current.answer.isDone()
        || checker.bases().isLaterThan(surveyed)
        || outbox.withdrawals() != withdrawals) {
      reset();
    } else if (survey != null) {
      do {
        uncommitted = survey.step();
      } while (uncommitted == null && survey.hasJustAdvanced() && hasTime.getAsBoolean());
      if (uncommitted != null) {
        committed = outbox.mark();
        survey = null;
      }
    } else if (uncommitted != null && committed.getAsBoolean()) {
      current.answer.complete(new Peer.Survey(share.get(), watchIds, uncommitted));
    }
    return survey != null && survey.hasJustAdvanced();
  }

  /** A checker that has yet to get the base will have it in a moment. */
  private void begin(Checker checker, Outbox outbox) {
    Request asked = request.get();
    surveyed = checker.bases();
    if (asked != null && asked.terms.base() < surveyed.newest().number()) {
      refuse();
    } else if (asked != null && asked.terms.base() == surveyed.newest().number()) {
      current = asked;
      withdrawals = outbox.withdrawals();
      survey =
          checker.survey(
              asked.terms.lastWatchId(),
              asked.terms.goneAfterMicros(),
              asked.terms.leastForgotten());
      watchIds = new HashMap<>(outbox.watchIds());
      watchIds.values().removeIf(id -> id > asked.terms.lastWatchId());
    }
  }

  /** The checker has ended for good. */
  void refuse() {
    Request asked = request.get();
    if (asked != null) {
      asked.answer.cancel(false);
    }
  }

  /** Forgets the work in hand, as it must when the checker is closed. */
  void reset() {
    current = null;
    survey = null;
    uncommitted = null;
  }
}
