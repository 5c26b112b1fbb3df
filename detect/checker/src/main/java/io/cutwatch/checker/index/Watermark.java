package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Says which events are <em>ready</em>: those whose causes have been read. Taking only ready
 * events, in Lamport order, lets a key's holders arrive one after the other with nothing unknown,
 * which is the cheap case. So it waits for as long as a cause may yet come. No answer depends on
 * it.
 *
 * <p>A history that keeps it waiting is <em>late</em>, until it has caught up. For what must be on
 * time meanwhile, it also says which events are ready but for those.
 */
public final class Watermark {
  /** After this long, watches without variables stop waiting for a round. */
  private static final long OVERDUE_NANOS = 30_000_000;

  // A history is late after the least, and twice the time that rounds have lately taken, or the
  // longest of the recent hitches.
  private static final long LEAST_PATIENCE_NANOS = 100_000_000;
  private static final long MOST_PATIENCE_NANOS = 400_000_000;

  /** A host that returns from an outage this long may pause for as long while it catches up. */
  private static final long LONG_OUTAGE_NANOS = 5_000_000_000L;

  private final RunIndex run;
  private final Rounds whole;
  private Rounds punctual;

  private final Hitches hitches = new Hitches();
  private final BitSet late = new BitSet();

  /** Their other histories are late as soon as they are overdue. */
  private final Set<List<Long>> lateHosts = new HashSet<>();

  /** By timeline, for the late: how far it had been heard of at the last review. */
  private long[] heardAtReview = {};

  private long usualRoundNanos;
  private long patienceNanos;
  private long reviewNanos;
  private long lateProgress;
  private long lateVersion;
  private long lateMovedNanos;
  private long lateSinceNanos;

  /** The last time at which the backlog was the checker's own. */
  private long heldUpNanos;

  private boolean overdue;
  private boolean stalled;

  Watermark(RunIndex run) {
    this.run = run;
    whole = new Rounds(run, this::mayCome);
    punctual = whole;
  }

  /** Looks again, after reading. */
  void update(Backlog backlog, long nowNanos) {
    boolean moreAtHand = !backlog.isEmpty();
    heldUpNanos = backlog.holdsUpAll() ? nowNanos : heldUpNanos;
    long roundNanos = Math.max(0, Math.min(MOST_PATIENCE_NANOS, whole.ageNanos(nowNanos)));
    whole.update(backlog.inStep(), moreAtHand, nowNanos);
    if (whole.ageNanos(nowNanos) == 0) {
      usualRoundNanos += (roundNanos - usualRoundNanos) / 32;
    }
    hitches.update(whole.ageNanos(nowNanos) == 0 && roundNanos < LEAST_PATIENCE_NANOS, nowNanos);
    patienceNanos =
        LEAST_PATIENCE_NANOS
            + Math.max(
                Math.min(MOST_PATIENCE_NANOS - LEAST_PATIENCE_NANOS, 2 * usualRoundNanos),
                hitches.longestNanos());
    if (!late.isEmpty()) {
      reviewLate(nowNanos);
      punctual.update(backlog.inStep(), moreAtHand, nowNanos);
    }
    boolean noneWasLate = late.isEmpty();
    punctual = noneWasLate ? whole : punctual;
    if (noneWasLate) {
      lateHosts.clear();
      lateSinceNanos = nowNanos;
    }
    if (punctual.ageNanos(nowNanos) >= (noneWasLate ? patienceNanos : OVERDUE_NANOS)) {
      markLate(backlog.inStep(), nowNanos);
      if (noneWasLate && !late.isEmpty()) {
        punctual = whole.waitingFor(timeline -> !late.get(timeline) && mayCome(timeline));
        punctual.update(backlog.inStep(), moreAtHand, nowNanos);
      }
    }
    if (!moreAtHand) {
      punctual.hasten(nowNanos);
    }
    overdue = !backlog.holdsUpAll() && punctual.ageNanos(nowNanos) >= OVERDUE_NANOS;
    long pauseNanos =
        lateMovedNanos - lateSinceNanos >= LONG_OUTAGE_NANOS ? LONG_OUTAGE_NANOS : patienceNanos;
    stalled =
        !late.isEmpty()
            && nowNanos - lateMovedNanos >= pauseNanos
            && !backlog.inStep().intersects(late);
  }

  /** Whether more of the history may yet be read. */
  public boolean mayCome(int timeline) {
    Timeline history = run.numbered(timeline);
    return history.readProgress().unreadBytes() > 0
        || (run.hasEveryList() ? history.isAwaited() : !history.isSpent());
  }

  /** One whose bytes are here is late only if it is among a few that bring a backlog. */
  private void markLate(BitSet backlog, long nowNanos) {
    BitSet returning = nowNanos - heldUpNanos >= patienceNanos ? backlog : new BitSet();
    if (heardAtReview.length < run.all().size()) {
      heardAtReview = Arrays.copyOf(heardAtReview, run.all().size());
    }
    boolean waitedLong = punctual.ageNanos(nowNanos) >= patienceNanos;
    punctual.forEachWanted(
        timeline -> {
          Timeline history = run.numbered(timeline);
          if ((waitedLong || lateHosts.contains(history.host()))
              && (returning.get(timeline) || history.readProgress().unreadBytes() == 0)) {
            lateHosts.add(history.host());
            late.set(timeline);
            lateVersion++;
            heardAtReview[timeline] = run.frontier().lastHeard(timeline);
          }
        });
  }

  private void reviewLate(long nowNanos) {
    Frontier frontier = run.frontier();
    boolean due = nowNanos - reviewNanos >= patienceNanos;
    reviewNanos = due ? nowNanos : reviewNanos;
    long progress = 0;
    for (int timeline = late.nextSetBit(0);
        timeline >= 0;
        timeline = late.nextSetBit(timeline + 1)) {
      if (frontier.known(timeline) >= heardAtReview[timeline] || (due && !mayCome(timeline))) {
        late.clear(timeline);
        lateVersion++;
      } else {
        progress += frontier.known(timeline);
        heardAtReview[timeline] = due ? frontier.lastHeard(timeline) : heardAtReview[timeline];
      }
    }
    if (progress != lateProgress) {
      lateMovedNanos = nowNanos;
      lateProgress = progress;
      lateVersion++;
    }
  }

  public boolean isReady(int timeline, long time) {
    return whole.isReady(timeline, time);
  }

  /** It stays the same while {@link #isReady} does. */
  public long version() {
    return whole.version();
  }

  public boolean isReadyButForLate(int timeline, long time) {
    return punctual.isReady(timeline, time);
  }

  /** Whether all that has been confirmed has been read, and is ready but for late histories. */
  public boolean isAllReady() {
    return punctual.isAllReady();
  }

  /** Whether events that are not ready have waited for longer than history usually takes. */
  public boolean isOverdue() {
    return overdue;
  }

  public boolean isLate(Timeline history) {
    return late.get(history.number());
  }

  public boolean hasLate() {
    return !late.isEmpty();
  }

  /** It changes whenever a history becomes late, or a late one grows or stops being late. */
  public long lateVersion() {
    return lateVersion;
  }

  /** The numbers of the late histories. */
  public IntStream late() {
    return late.stream();
  }

  /** Whether some histories are late, and none of them has grown for a while. */
  public boolean isStalled() {
    return stalled;
  }
}
