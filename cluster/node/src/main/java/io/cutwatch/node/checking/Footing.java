package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Watch;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which base a run's checker stands on, and what it needs beyond it. Another thread asks, and the
 * checker's own answers between its steps.
 */
public final class Footing {
  /** The needs of these watches, checked from this base. All that they rest on is committed. */
  public record Account(long base, Map<String, Long> watchIds, Needs needs) {}

  private final Runnable wake;
  private final AtomicReference<@Nullable Account> account = new AtomicReference<>();
  private volatile @Nullable StoredBase base;
  private volatile @Nullable StoredBase left;
  private volatile @Nullable Long goneBeforeMicros;

  // For the checker's thread.
  private @Nullable NeedsSurvey survey;
  private Map<String, Long> surveyedIds = Map.of();
  private @Nullable Account uncommitted;
  private BooleanSupplier committed = () -> true;

  Footing(Runnable wake) {
    this.wake = wake;
  }

  /** Whether a checker at this base may check the watch, and miss nothing that is still kept. */
  public static boolean admits(Retention retention, StoredBase base, Watch watch) {
    return base.covers(watch) || base.equals(retention.oldest());
  }

  /** Null if the run has no retention, or the checker has yet to start. */
  public @Nullable StoredBase base() {
    return base;
  }

  long baseNumber() {
    StoredBase current = base;
    return current == null ? 0 : current.number();
  }

  /** Has the checker start again, if it still stands on this base. */
  public void leave(StoredBase old) {
    left = old;
    wake.run();
  }

  /**
   * Takes the checker's account if it has one, or else asks for one.
   *
   * @param goneBefore nothing is kept for a process that ended before this wall time
   */
  public @Nullable Account account(long goneBefore) {
    Account ready = account.getAndSet(null);
    goneBeforeMicros = ready == null ? goneBefore : null;
    if (ready == null) {
      wake.run();
    }
    return ready;
  }

  void standOn(StoredBase next) {
    left = null;
    goneBeforeMicros = null;
    survey = null;
    uncommitted = null;
    account.set(null);
    base = next;
  }

  /** Whether an account is due, so that the checker must not rest. */
  boolean isAsked() {
    return goneBeforeMicros != null && account.get() == null;
  }

  boolean mustLeave() {
    return base != null && base.equals(left);
  }

  /**
   * Call just after a step of the checker.
   *
   * @param mayBegin false while a base would be a step back for the other checkers
   */
  void work(Checker checker, Outbox outbox, boolean mayBegin) {
    Long goneBefore = goneBeforeMicros;
    StoredBase current = base;
    if (uncommitted != null) {
      if (committed.getAsBoolean()) {
        account.set(uncommitted);
        uncommitted = null;
      }
    } else if (survey != null && current != null) {
      Needs needs = survey.step();
      if (needs != null) {
        uncommitted = new Account(current.number(), surveyedIds, needs);
        committed = outbox.mark();
        survey = null;
      }
    } else if (goneBefore != null && mayBegin && account.get() == null) {
      survey = checker.survey(goneBefore);
      surveyedIds = outbox.watchIds();
    }
  }
}
